package sizecache

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	noLimit = pagereads.NoLimit
	// kernelTimeout bounds a wait for a step of the kernel that may in turn be waiting for the waiter.
	kernelTimeout = time.Second
	// pollInterval separates the checks of a condition that no event announces.
	pollInterval = 200 * time.Microsecond
)

// Inode reaches the kernel inode of a Cache by system calls of the mount's own.
type Inode interface {
	// ReadCachedSize reports false if the kernel has no inode.
	ReadCachedSize() (size int64, isKnown bool)
	// Stat makes a stat whose GETATTR gets the size that getSize returns, or is discarded if getSize reports false.
	Stat(getSize func() (size int64, isValid bool))
	// RunWithLock runs function while the inode lock is held exclusively, unless the kernel has no inode.
	RunWithLock(function func())
	// RecordSize is called before a correction can set the cached size to size.
	RecordSize(size int64)
	// RecordRefresh is called at the end of each Refresh.
	RecordRefresh()
}

// Cache is what the mount knows of the state that the kernel caches for one node of a regular file. It implements fs.Cache.
type Cache struct {
	table         *Table
	nodeID, inode uint64
	kernelInode   Inode
	reads         pagereads.Table
	guardEntry    *pageguard.Entry

	// mutex guards the other fields, and changed announces each change of them.
	mutex                                   sync.Mutex
	changed                                 concurrent.Cond
	handleCount, readerCount, appenderCount int
	// hasLimitedAppender is set by WatchSizeLimit, until handleCount is 0.
	hasLimitedAppender bool
	// set is nil unless the node has a reader or a limited appender.
	set *fs.CacheSet
	// version is the newest that the node has seen.
	version fs.ContentVersion
	// hasSize is set by the first reply, from which the kernel creates its inode.
	hasSize bool
	// minSize and maxSize bound the cached size, now and after every reply and step that has been prepared.
	minSize, maxSize int64
	// raiseWatches holds bounds that rise with maxSize. Each collects the raises since some event.
	raiseWatches map[*int64]struct{}
	correctionState
	loweringState
	changeState
	pageState
	gateState
	bufferedReadState
}

// AddHandle records an open with flags. Refresh or, for a node without a kernel inode, InitializeSize must follow.
func (c *Cache) AddHandle(flags uint32) { c.countHandles(flags, 1) }

// RemoveHandle undoes AddHandle.
func (c *Cache) RemoveHandle(flags uint32) { c.countHandles(flags, -1) }

func (c *Cache) countHandles(flags uint32, count int) {
	c.changeUsers(func() {
		c.handleCount += count
		if flags&unix.O_ACCMODE != unix.O_WRONLY {
			c.readerCount += count
		}
		if flags&unix.O_APPEND != 0 {
			c.appenderCount += count
		}
		c.hasLimitedAppender = c.hasLimitedAppender && c.handleCount > 0
	})
}

// WatchSizeLimit precedes an append by threadID, or its open with O_APPEND. The kernel applies RLIMIT_FSIZE to an
// append at its cached size, without a request. So under such a limit, the node follows truncations even without a reader.
func (c *Cache) WatchSizeLimit(threadID uint32) {
	c.mutex.Lock()
	isWatched := c.hasLimitedAppender
	c.mutex.Unlock()
	if !isWatched && c.table.config.Inspector.HasFileSizeLimit(threadID) {
		c.changeUsers(func() { c.hasLimitedAppender = true })
	}
}

// changeUsers runs change under the mutex, and then starts or ends the subscription.
func (c *Cache) changeUsers(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	switch needsSubscription := c.readerCount > 0 || c.hasLimitedAppender; {
	case needsSubscription && c.set == nil:
		c.set = c.table.config.FileSystem.AddCache(c.inode, c)
		c.table.subscribed.Store(c.nodeID, c)
		c.guardEntry.Subscribe(c.set)
	case !needsSubscription && c.set != nil:
		c.table.subscribed.Delete(c.nodeID)
		c.guardEntry.Unsubscribe()
		c.set.RemoveCache(c)
		c.set, c.refreshedPeriod, c.isOutdated = nil, fs.CachePeriod{}, false
		c.expiryCount++
	}
}

// IsOpen reports whether the node has a handle.
func (c *Cache) IsOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handleCount > 0
}

// GetVersion returns the newest version that the node has seen.
func (c *Cache) GetVersion() fs.ContentVersion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.version
}

// confirmVersionLocked raises c.version to at least observed. If the node is subscribed, the writer of any later
// version then waits for Refresh, throughout the returned period. The mutex is released meanwhile.
func (c *Cache) confirmVersionLocked(ctx context.Context, observed fs.ContentVersion) (period fs.CachePeriod, err error) {
	if set, needsEveryChange := c.set, c.hasPages || c.hasLimitedAppender || c.appenderCount > 0; set != nil {
		c.mutex.Unlock()
		observed, period, err = set.ConfirmPeriod(ctx, observed, needsEveryChange)
		c.mutex.Lock()
	}
	c.observeVersionLocked(observed)
	return period, err
}

func (c *Cache) observeVersionLocked(version fs.ContentVersion) {
	if version.IsAfter(c.version) {
		c.version = version
		c.hasShrunk = c.hasShrunk || version.Length < c.maxSize
		c.changed.Broadcast()
	}
}

// allowSizeLocked records that the cached size can rise to size.
func (c *Cache) allowSizeLocked(size int64) {
	c.maxSize = max(c.maxSize, size)
	c.unappliedRaise.isObservable = c.unappliedRaise.isObservable && size < c.unappliedRaise.size
	for watch := range c.raiseWatches {
		*watch = max(*watch, size)
	}
}

// watchRaisesLocked returns a bound of size, and of each raise that is outstanding or that follows. limitSizeLocked ends the watch.
func (c *Cache) watchRaisesLocked(size int64) *int64 {
	size = max(size, c.raisingSize, c.unappliedRaise.size)
	for stat := range c.answeredStats {
		if !stat.isRevoked {
			size = max(size, stat.size)
		}
	}
	if c.raiseWatches == nil {
		c.raiseWatches = map[*int64]struct{}{}
	}
	c.raiseWatches[&size] = struct{}{}
	return &size
}

// limitSizeLocked records that the cached size has been at most size at some time during watch.
func (c *Cache) limitSizeLocked(watch *int64, size int64) {
	delete(c.raiseWatches, watch)
	c.maxSize = min(c.maxSize, max(*watch, size))
	c.minSize = min(c.minSize, c.maxSize)
	c.changed.Broadcast()
}

// startStepLocked runs step in the background, and then onEnd under the mutex. After the end of the mount, it runs only onEnd.
func (c *Cache) startStepLocked(step, onEnd func()) {
	isStarted := c.table.config.Tasks.StartTask(func() {
		step()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		onEnd()
		c.changed.Broadcast()
	})
	if !isStarted {
		onEnd()
	}
}
