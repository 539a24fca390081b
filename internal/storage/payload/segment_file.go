package payload

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/storage/directio"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// segmentFile is an open segment. The operations that vfs.File lacks apply only
// to a file with a descriptor; an in-memory file needs none of them.
type segmentFile struct {
	vfs.File
	engine        *engine.Engine
	syncDurations *metrics.Histogram
	// userCount is guarded by fileCache.mutex.
	userCount int

	groupMutex sync.Mutex
	// openGroup is the group that a new write joins, or nil.
	openGroup *writeGroup

	// syncLock is held during a sync. After a failed sync it is never released.
	syncLock         chan struct{}
	startedSyncCount atomic.Uint64
	// completedSyncCount is guarded by syncLock.
	completedSyncCount uint64
}

// writeGroup is a set of concurrent writes that share one sync. It accepts
// writes until the first of them finishes, and the last one syncs.
type writeGroup struct {
	// activeCount is guarded by segmentFile.groupMutex.
	activeCount int
	synced      chan struct{}
}

// writeDurably writes data and waits for a sync that starts afterwards.
func (f *segmentFile) writeDurably(data []byte, offset int64) error {
	group := f.joinGroup()
	_, err := f.WriteAt(data, offset)
	if isLast := f.leaveGroup(group); isLast {
		f.syncWrites()
		close(group.synced)
	}
	<-group.synced
	return err
}

func (f *segmentFile) joinGroup() *writeGroup {
	f.groupMutex.Lock()
	defer f.groupMutex.Unlock()
	if f.openGroup == nil {
		f.openGroup = &writeGroup{synced: make(chan struct{})}
	}
	f.openGroup.activeCount++
	return f.openGroup
}

func (f *segmentFile) leaveGroup(group *writeGroup) (isLast bool) {
	f.groupMutex.Lock()
	defer f.groupMutex.Unlock()
	if f.openGroup == group {
		f.openGroup = nil
	}
	group.activeCount--
	return group.activeCount == 0
}

// syncWrites waits for a sync that starts after the call. Calls during one sync share the next.
func (f *segmentFile) syncWrites() {
	requiredSyncCount := f.startedSyncCount.Load() + 1
	f.syncLock <- struct{}{}
	if f.completedSyncCount < requiredSyncCount {
		f.startedSyncCount.Add(1)
		startTime := time.Now()
		if err := f.SyncData(); err != nil {
			f.engine.Fail(fmt.Errorf("sync payload segment: %w", err))
		}
		f.syncDurations.RecordDuration(time.Since(startTime))
		f.completedSyncCount++
	}
	<-f.syncLock
}

// preallocate assigns disk blocks to extents. ext4 runs direct writes to
// assigned blocks in parallel, and others one at a time per file.
func (f *segmentFile) preallocate(extents []extent) error {
	return f.changeBlocks(directio.Preallocate, extents)
}

// punchHoles returns the disk blocks of extents to the filesystem.
func (f *segmentFile) punchHoles(extents []extent) error {
	return f.changeBlocks(directio.PunchHole, extents)
}

func (f *segmentFile) changeBlocks(change func(file vfs.File, offset, length int64) error, extents []extent) error {
	for _, target := range extents {
		if err := change(f.File, target.offset, target.length); err != nil {
			return err
		}
	}
	return nil
}

// getDiskBytes returns the space that a file occupies.
func getDiskBytes(info vfs.FileInfo) int64 {
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return stat.Blocks * 512
	}
	return info.Size()
}
