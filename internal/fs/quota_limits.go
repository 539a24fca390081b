package fs

// A client enforces quotas before a call has any effect. Checkpoints, revocations,
// writebacks and maintenance store acknowledged bytes, and pass through none of these checks.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// quotaRefreshInterval is how long a writer relies on the project of its file, and a transaction on the usage of that project.
	quotaRefreshInterval = time.Second
	// minCheckedTransactionBytes is the growth from which a transaction reads the usage of its project.
	minCheckedTransactionBytes = 1 << 20
)

// quotaLimits is what the last heartbeat has read of the quotas. It is safe for concurrent use.
type quotaLimits struct {
	// state is nil while the filesystem has no project.
	state atomic.Pointer[wire.QuotaState]
	// conversionEnds has an element after each change of the state's ConversionDigest. Its capacity is 1.
	conversionEnds chan struct{}
}

// storeState takes the value of schema.QuotaStateKey.
func (l *quotaLimits) storeState(value *wire.Value) error {
	var state *wire.QuotaState
	if value != nil {
		state = &wire.QuotaState{}
		if err := state.UnmarshalVT(value.Data); err != nil {
			return fmt.Errorf("decode the state of the quotas: %w", err)
		}
	}
	if l.state.Swap(state).GetConversionDigest() != state.GetConversionDigest() {
		select {
		case l.conversionEnds <- struct{}{}:
		default:
		}
	}
	return nil
}

func (l *quotaLimits) hasProjects() bool { return l.state.Load() != nil }

func (l *quotaLimits) checkByteLimit(project uint64) error {
	if slices.Contains(l.state.Load().GetProjectsAtByteLimit(), project) {
		return fmt.Errorf("project %#x has reached its limit of bytes: %w", project, syscall.EDQUOT)
	}
	return nil
}

func (l *quotaLimits) checkInodeLimit(project uint64) error {
	if slices.Contains(l.state.Load().GetProjectsAtInodeLimit(), project) {
		return fmt.Errorf("project %#x has reached its limit of inodes: %w", project, syscall.EDQUOT)
	}
	return nil
}

// knownProject is the project that an open inode had at readTime.
type knownProject struct {
	project  uint64
	readTime time.Time
}

// checkQuota refuses a write of [offset, offset+length) that may add bytes to a project at its limit. offset is MaxFileSize for an append.
// It sends no request while no project is at its limit, and leaves invalid calls to the checks of the write.
func (file *File) checkQuota(ctx context.Context, offset, length int64) error {
	f := file.fileSystem
	if len(f.limits.state.Load().GetProjectsAtByteLimit()) == 0 || length <= 0 || offset < 0 || file.checkWritable() != nil {
		return nil
	}
	if known := file.open.project.Load(); known != nil && time.Since(known.readTime) < quotaRefreshInterval && f.limits.checkByteLimit(known.project) == nil {
		return nil
	}
	readTime := time.Now()
	access, _, err := f.readWithAccess(ctx, file.GetInode())
	if err != nil {
		return err
	}
	file.open.project.Store(&knownProject{access.project, readTime})
	refusal := f.limits.checkByteLimit(access.project)
	if refusal == nil {
		return nil
	}
	attributes, err := f.GetAttributes(ctx, file.GetInode())
	if err != nil {
		return err
	}
	if isOverwrite := attributes.AllocatedBytes == attributes.Size && length <= attributes.Size-offset; isOverwrite {
		return nil
	}
	return refusal
}

// checkGrowth refuses a truncation that raises the size of a file whose project is at its limit.
func (a *attempt) checkGrowth(access accessRecord, size int64) error {
	refusal := a.limits.checkByteLimit(access.project)
	if refusal == nil || size == 0 {
		return nil
	}
	if isShrinking, err := a.isStatFieldWithin(access.inode, wire.ExtentFieldLength, size, MaxFileSize); err != nil || isShrinking {
		return err
	}
	return refusal
}

// findQuota returns the quota of the project of inode, with a usage that is about a second old, or nil.
// It sends no request while the filesystem has no project.
func (f *FileSystem) findQuota(ctx context.Context, inode uint64) (*wire.Quota, error) {
	if !f.limits.hasProjects() {
		return nil, nil
	}
	access, _, err := f.readWithAccess(ctx, inode)
	if err != nil || access.project == 0 {
		return nil, err
	}
	quota, err := f.readQuota(ctx, access.project)
	return quota.Quota, err
}

// stagedUsage limits the bytes of one Transaction, which no counter includes before its commit. It is safe for concurrent use.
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
	if fileBytes < minCheckedTransactionBytes || !file.fileSystem.limits.hasProjects() {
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
