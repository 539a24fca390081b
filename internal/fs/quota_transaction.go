package fs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
)

// admitCommit decides whether the project of file has space for a transaction. It sends no request for a small one while no project is at its limit.
func (file *File) admitCommit(ctx context.Context, effect content.Effect) error {
	f, isSmall := file.fileSystem, effect.CountWrittenBytes() < minReservedBytes
	projectsAtLimit := f.getQuotaState(ctx).GetProjectsAtByteLimit()
	if isSmall && len(projectsAtLimit) == 0 {
		return nil
	}
	access, _, err := f.readWithAccess(ctx, file.GetInode())
	if err != nil || access.project == 0 || isSmall && !slices.Contains(projectsAtLimit, access.project) {
		return err
	}
	added, err := f.content.MeasureGrowth(ctx, file.GetInode(), effect)
	if err != nil {
		return err
	}
	return f.admitGrowth(ctx, access.project, growth{addsBytes: added.ByteCount > 0 || added.RaisesSize, storedBytes: added.ByteCount})
}

// stagedUsage stops a Transaction that admitCommit would refuse, before it has staged all of its bytes. It is safe for concurrent use.
type stagedUsage struct {
	mutex sync.Mutex
	// Writes can overlap, so the file gets at most the lower of byteCount and endOffset.
	byteCount, endOffset int64
	// maxFileBytes is the allocated size at which the file would have filled its project at readTime.
	maxFileBytes int64
	readTime     time.Time
}

// admitWrite counts a write of [offset, offset+length) to file, or returns EDQUOT.
func (u *stagedUsage) admitWrite(ctx context.Context, file *File, offset, length int64) error {
	if err := file.checkQuota(ctx, offset, length); err != nil || content.ValidateSpan(offset, length) != nil || length == 0 {
		return err
	}
	u.mutex.Lock()
	u.byteCount, u.endOffset = u.byteCount+length, max(u.endOffset, offset+length)
	fileBytes, maxFileBytes, isCurrent := min(u.byteCount, u.endOffset), u.maxFileBytes, time.Since(u.readTime) < quotaRefreshInterval
	u.mutex.Unlock()
	if fileBytes < minReservedBytes || !file.fileSystem.limits.hasProjects() {
		return nil
	}
	if !isCurrent {
		var err error
		if maxFileBytes, err = file.readMaxFileBytes(ctx); err != nil {
			return err
		}
		u.mutex.Lock()
		u.maxFileBytes, u.readTime = maxFileBytes, time.Now()
		u.mutex.Unlock()
	}
	if fileBytes > maxFileBytes {
		return fmt.Errorf("the transaction writes %d bytes to file %#x, and the quota of its project leaves %d: %w", fileBytes, file.GetInode(), maxFileBytes, syscall.EDQUOT)
	}
	return nil
}

func (file *File) readMaxFileBytes(ctx context.Context) (int64, error) {
	quota, err := file.fileSystem.findQuota(ctx, file.GetInode())
	if err != nil || quota.GetMaxByteCount() == 0 {
		return MaxFileSize, err
	}
	attributes, err := file.fileSystem.GetAttributes(ctx, file.GetInode())
	if err != nil {
		return 0, err
	}
	otherBytes := max(quota.ByteCount-attributes.AllocatedBytes, 0)
	return max(quota.MaxByteCount-otherBytes, attributes.AllocatedBytes), nil
}
