package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetUnappliedRaise returns the highest size that the mount expects a reply to give to inode, or 0.
func (m *Mount) GetUnappliedRaise(inode uint64) (size int64) {
	for _, cache := range m.server.fileSystem.ListCaches(inode) {
		c := cache.(nodeCache)
		c.mutex.Lock()
		size = max(size, c.getRaisedSizeLocked())
		c.mutex.Unlock()
	}
	return size
}

// HasLockedPage reports whether an expiry has left an invalidation at a page of cache.
func HasLockedPage(cache any) bool { return cache.(nodeCache).countLockedPages(0) > 0 }

// DelayRefresh runs delay, waits for the subscription, corrects the cache of inode and runs check, all within one refresh.
func (m *Mount) DelayRefresh(t *testing.T, inode uint64, delay, check func()) {
	c := m.server.fileSystem.ListCaches(inode)[0].(nodeCache)
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	// The refresh of the next renewal then waits for the lock, and no later one confirms a version.
	time.Sleep(wire.SubscriptionDuration)
	delay()
	_, err := c.subscribe().Confirm(t.Context(), fs.ContentVersion{}, false)
	require.NoError(t, err)
	c.correctCache(0)
	check()
}

// DisableSpliceBarriers makes the mount work as it does without CAP_SYS_ADMIN.
func (m *Mount) DisableSpliceBarriers() { m.server.hasSpliceBarriers.Store(false) }

// HasHeldWriteback reports whether cache has one.
func HasHeldWriteback(cache any) bool { return cache.(nodeCache).getHeldWriteback() != nil }

// DropUnstablePages runs the step that precedes a raise, with all pages of cache unstable.
func DropUnstablePages(cache any) {
	c := cache.(nodeCache)
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.mutex.Lock()
	c.unstableOffset = 0
	c.mutex.Unlock()
	c.beginRaise(0)
}

// BlockRefreshes delays those of cache until release is called.
func BlockRefreshes(cache any) (release func()) {
	cache.(nodeCache).refreshLock.lock()
	return cache.(nodeCache).refreshLock.unlock
}

// InterruptSubscription runs change while cache has no subscription, and returns a new one that is not confirmed.
func InterruptSubscription(cache any, change func()) *fs.CacheSet {
	c := cache.(nodeCache)
	c.mutex.Lock()
	c.unsubscribeLocked()
	c.mutex.Unlock()
	change()
	return c.subscribe()
}

// IsLowering reports whether a stat is lowering the cached size of cache.
func IsLowering(cache any) bool { return cache.(nodeCache).loweringCount.Load() > 0 }

// AddBlockedRead makes cache count a page read as blocked, until remove is called.
func AddBlockedRead(cache any) (remove func()) {
	c := cache.(nodeCache)
	remove = c.watchPageRead()
	for isCounted := false; !isCounted; time.Sleep(retryInterval) {
		c.mutex.Lock()
		isCounted = c.blockedReadCount > 0
		c.mutex.Unlock()
	}
	return remove
}

// DisableSpliceBarriersOf is Mount.DisableSpliceBarriers for the handler that StartIntercepted passes on.
func DisableSpliceBarriersOf(handler fuse.RawFileSystem) {
	handler.(*server).hasSpliceBarriers.Store(false)
}

// GetSubscription returns that of cache.
func GetSubscription(cache any) *fs.CacheSet { return cache.(nodeCache).subscribe() }

// CountExpiries returns the number of those that have begun for cache.
func CountExpiries(cache any) int { return cache.(nodeCache).getExpiryCount() }

// ForgetUsers hides from an expiry which processes use the file of cache.
func ForgetUsers(cache any) {
	c := cache.(nodeCache)
	c.lastCallerID.Store(0)
	state := c.server.inodes.findState(c.node.inode)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for handle := range state.handles {
		handle.openerID = 0
	}
}

// PrepareLowering returns the step that gives the kernel the present size of cache, and a function that reports whether it has begun.
// The caller must have called BlockRefreshes.
func PrepareLowering(cache any) (lowerSize func(), hasBegun func() bool) {
	c := cache.(nodeCache)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version, resizeSequence := c.version, c.resizeSequence
	return func() { c.setExactSize(version, resizeSequence) }, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.loweredSize == version.Length
	}
}

// ExpireLowerings makes the stats that are lowering the cached size of cache overdue.
func ExpireLowerings(cache any) {
	c := cache.(nodeCache)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for call, stat := range c.answeredStats {
		stat.replyTime = stat.replyTime.Add(-blockedLoweringTimeout)
		c.answeredStats[call] = stat
	}
}
