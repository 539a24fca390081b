package fs

// A client enforces quotas before a call has any effect: each call that adds to a project passes admitGrowth.
// Checkpoints, revocations, writebacks and maintenance store acknowledged bytes, and do not.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// quotaRefreshInterval is how long a writer relies on the project of its file, and a transaction on the usage of that project.
	quotaRefreshInterval = time.Second
	// maxQuotaStateAge is the age from which a call reads the state itself, as after a pause of the process.
	maxQuotaStateAge = heartbeatInterval + time.Second
	// quotaStateReadTimeout bounds that read, so that an outage of the system range stops no write.
	quotaStateReadTimeout = time.Second
)

// quotaLimits is what the last heartbeat has read of the quotas. It is safe for concurrent use.
type quotaLimits struct {
	// state is nil while the filesystem has no project.
	state atomic.Pointer[wire.QuotaState]
	// conversionEnds has an element after each change of the state's ConversionDigest. Its capacity is 1.
	conversionEnds chan struct{}
	// refreshMutex is held during a read of getQuotaState.
	refreshMutex *clock.CallMutex

	// mutex guards readTime, and the changes of state.
	mutex sync.Mutex
	// readTime is the start of the read that returned state.
	readTime clock.Instant
	// refreshTime is the time from which getQuotaState reads the state. It is nil after that has failed.
	refreshTime atomic.Pointer[clock.Instant]
}

// storeState takes the value of schema.QuotaStateKey, from a read that started at readTime.
func (l *quotaLimits) storeState(value *wire.Value, readTime clock.Instant) error {
	var state *wire.QuotaState
	if value != nil {
		state = &wire.QuotaState{}
		if err := state.UnmarshalVT(value.Data); err != nil {
			return fmt.Errorf("decode the state of the quotas: %w", err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if readTime.Before(l.readTime) {
		return nil
	}
	l.readTime = readTime
	l.refreshTime.Store(new(readTime.Add(maxQuotaStateAge)))
	if l.state.Swap(state).GetConversionDigest() != state.GetConversionDigest() {
		select {
		case l.conversionEnds <- struct{}{}:
		default:
		}
	}
	return nil
}

func (l *quotaLimits) hasProjects() bool { return l.state.Load() != nil }

// findDueRefresh returns refreshTime if that has passed, and otherwise nil.
func (l *quotaLimits) findDueRefresh() *clock.Instant {
	if refreshTime := l.refreshTime.Load(); refreshTime != nil && l.hasProjects() && !clock.Now().Before(*refreshTime) {
		return refreshTime
	}
	return nil
}

// getQuotaState sends no request while the heartbeats are on time. If its own read fails, the former state applies until the next heartbeat.
func (t *transactor) getQuotaState(ctx context.Context) *wire.QuotaState {
	l := t.limits
	if l.findDueRefresh() != nil && l.refreshMutex.Lock(ctx) == nil {
		defer l.refreshMutex.Unlock()
		if readTime, refreshTime := clock.Now(), l.findDueRefresh(); refreshTime != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quotaStateReadTimeout)
			defer cancel()
			if value, err := t.kv.Get(ctx, schema.EpochGroup, schema.QuotaStateKey()); err != nil || l.storeState(value, readTime) != nil {
				l.refreshTime.CompareAndSwap(refreshTime, nil)
			}
		}
	}
	return l.state.Load()
}

// growth is what a call adds to a project.
type growth struct {
	addsInode, addsBytes bool
	// storedBytes is the number of bytes that the call adds without sending them, as a commit or a rename does.
	storedBytes int64
}

// admitGrowth returns EDQUOT if project has no space for added.
func (t *transactor) admitGrowth(ctx context.Context, project uint64, added growth) error {
	if project == 0 || added == (growth{}) {
		return nil
	}
	switch state := t.getQuotaState(ctx); {
	case added.addsInode && slices.Contains(state.GetProjectsAtInodeLimit(), project):
		return fmt.Errorf("project %#x has reached its limit of inodes: %w", project, syscall.EDQUOT)
	case added.addsBytes && slices.Contains(state.GetProjectsAtByteLimit(), project):
		return fmt.Errorf("project %#x has reached its limit of bytes: %w", project, syscall.EDQUOT)
	case added.storedBytes >= minReservedBytes:
		return t.reserveBytes(ctx, project, added.storedBytes)
	default:
		return nil
	}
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
	if len(f.getQuotaState(ctx).GetProjectsAtByteLimit()) == 0 || length <= 0 || offset < 0 || file.checkWritable() != nil {
		return nil
	}
	if known := file.open.project.Load(); known != nil && time.Since(known.readTime) < quotaRefreshInterval && f.admitGrowth(ctx, known.project, growth{addsBytes: true}) == nil {
		return nil
	}
	readTime := time.Now()
	access, _, err := f.readWithAccess(ctx, file.GetInode())
	if err != nil {
		return err
	}
	file.open.project.Store(&knownProject{access.project, readTime})
	refusal := f.admitGrowth(ctx, access.project, growth{addsBytes: true})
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
	refusal := a.admitGrowth(a.ctx, access.project, growth{addsBytes: size > 0})
	if refusal == nil {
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
