package sizecache

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
)

const (
	// maxEventDelay bounds the time from a copy's use of the cached size until its event, if a refresh comes in between.
	maxEventDelay = 5 * time.Second
	// storeFollowingDuration is how long the gate stays closed after a splice of a file that may have stores.
	storeFollowingDuration = 250 * time.Millisecond
	// blockedFlushDelay is the duration after which a flush may be waiting for another mount.
	blockedFlushDelay = 50 * time.Millisecond
)

// gateState is the part of Cache that decides whether a read needs the gate.
type gateState struct {
	// refreshedPeriod is the period of the last refresh. It is zero until the first readable handle has been prepared.
	refreshedPeriod fs.CachePeriod
	// isOutdated is set until a refresh has ended that began after the last rise of expiryCount.
	isOutdated  bool
	expiryCount int
	// isSizeOutdated is set with isOutdated if the cached size may be too low, and was last cleared at refreshTime.
	isSizeOutdated bool
	// The cached size was then at least outdatedSize, and the refresh found refreshedSize.
	outdatedSize, refreshedSize int64
	refreshTime                 time.Time
	// minSizesByThread has the threads that have had an event since then, and a bound of the cached size for their next call.
	minSizesByThread map[uint32]int64
	lastRaise        threadRaise
	// storeFollowerCount is positive while the cached pages may lack the stores to a mapping. isFollowingStores lasts until their drop begins.
	storeFollowerCount int
	isFollowingStores  bool
}

// threadRaise bounds the cached size that the calls of threadID see after its own change, while the cache has loweringCount.
type threadRaise struct {
	threadID      uint32
	size          int64
	loweringCount int
}

// getRaisedSizeLocked returns the size to which the changes of threadID have certainly raised the cached size, or 0.
func (c *Cache) getRaisedSizeLocked(threadID uint32) int64 {
	if c.lastRaise.threadID != threadID || c.lastRaise.loweringCount != c.loweringCount {
		return 0
	}
	return c.lastRaise.size
}

// recordThreadRaiseLocked precedes a reply to threadID that raises the cached size to endOffset.
func (c *Cache) recordThreadRaiseLocked(threadID uint32, endOffset int64) {
	if threadID != 0 && len(c.answeredStats) == 0 {
		c.lastRaise = threadRaise{threadID, max(endOffset, c.getRaisedSizeLocked(threadID)), c.loweringCount}
	}
}

// isCurrentLocked reports whether the invariants hold without the gate.
func (c *Cache) isCurrentLocked() bool { return !c.isOutdated && c.refreshedPeriod.IsCurrent() }

// recordLapseLocked outdates the cache, and reports true, if writers may have stopped waiting without a call of Expire.
func (c *Cache) recordLapseLocked() bool {
	hasLapsed := !c.isOutdated && c.refreshedPeriod != (fs.CachePeriod{}) && !c.refreshedPeriod.IsCurrent()
	if hasLapsed {
		c.outdateLocked(true)
	}
	return hasLapsed
}

func (c *Cache) outdateLocked(includesSize bool) {
	c.isOutdated = true
	c.expiryCount++
	if !includesSize {
		return
	}
	if !c.isSizeOutdated && (time.Since(c.refreshTime) > maxEventDelay || c.outdatedSize >= c.refreshedSize) {
		c.outdatedSize, c.refreshedSize, c.minSizesByThread = noLimit, 0, map[uint32]int64{}
	}
	for threadID, size := range c.minSizesByThread {
		c.minSizesByThread[threadID] = min(size, c.minSize)
	}
	c.isSizeOutdated, c.outdatedSize = true, min(c.outdatedSize, c.minSize)
}

func (c *Cache) recordRefreshLocked(period fs.CachePeriod) {
	if c.refreshedPeriod, c.isOutdated = period, false; c.isSizeOutdated {
		c.isSizeOutdated, c.refreshTime = false, time.Now()
		c.refreshedSize = max(c.refreshedSize, c.version.Length)
	}
}

// closeGate makes each later read of the node wait for a refresh. It reports false if the node has no reader.
func (c *Cache) closeGate(includesSize bool) bool {
	c.mutex.Lock()
	isSubscribed := c.set != nil
	if isSubscribed {
		c.outdateLocked(includesSize)
	}
	if c.mutex.Unlock(); isSubscribed {
		c.table.config.Gate.Close()
	}
	return isSubscribed
}

// startRefresh refreshes the cache in the background. The refresh fails only in an outage, after which the subscription repeats it.
func (c *Cache) startRefresh() {
	c.table.config.Tasks.StartTask(func() { _ = c.refresh(c.table.config.Lifetime, fs.ContentVersion{}) })
}

// Expire implements fs.Cache.
func (c *Cache) Expire() {
	if tasks := c.table.config.Tasks; tasks.BeginTask() {
		defer tasks.EndTask()
		defer c.guardEntry.RecordDrop(clock.Now())
		if c.closeGate(true) && c.table.config.HasMappedPages {
			c.invalidatePages(0, pagereads.SkipAll)
		}
	}
}

// IsBlocked implements fs.Cache. An expiry loses nothing here, so it can replace any slow refresh.
func (c *Cache) IsBlocked() bool { return true }

// gateReasons lists what a splice of a node needs first. The zero value needs no gate.
type gateReasons struct {
	isOutdated, mayLackStores, mayHaveOutdatedWrite bool
}

// findGateReasons also starts the steps that end those reasons.
func (c *Cache) findGateReasons() gateReasons {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recordLapseLocked() {
		c.startRefresh()
	}
	reasons := gateReasons{isOutdated: c.isOutdated, mayLackStores: c.storeFollowerCount > 0, mayHaveOutdatedWrite: c.mayHaveOutdatedWriteLocked()}
	if reasons.mayHaveOutdatedWrite {
		c.startLockBarrierLocked()
	}
	return reasons
}

// IsCurrent implements readgate.Policy.
func (t *Table) IsCurrent() bool {
	for _, cache := range t.subscribed.Range {
		if cache.(*Cache).findGateReasons() != (gateReasons{}) {
			return false
		}
	}
	return true
}

// AdmitRead implements readgate.Policy.
func (t *Table) AdmitRead(event readgate.Event) error {
	value, isSubscribed := t.subscribed.Load(event.NodeID)
	if !isSubscribed {
		return nil
	}
	c := value.(*Cache)
	reasons := c.findGateReasons()
	// A plain read sends a request in any case, which has its own timeout and error.
	if reasons != (gateReasons{}) && t.config.Inspector.IsReading(event.ThreadID, t.config.Connection.GetDevice(), c.inode) {
		return nil
	}
	if reasons.isOutdated || reasons.mayHaveOutdatedWrite {
		if err := c.prepareSplice(event.ThreadID); err != nil {
			return err
		}
	}
	if reasons.mayLackStores {
		c.invalidatePages(0, pagereads.SkipSuspended)
	}
	return c.checkCopy(event.ThreadID)
}

// prepareSplice refreshes the cache for a call of threadID. That call holds no lock at the gate, so it can wait for any write.
func (c *Cache) prepareSplice(threadID uint32) error {
	ctx, cancel := c.table.config.NewReadContext(threadID)
	defer cancel()
	if err := c.refresh(ctx, fs.ContentVersion{}); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.waitForOutdatedWritesLocked(ctx)
}

// checkCopy fails a copy_file_range of threadID that an outdated size may have reduced to 0 bytes, which programs
// take for the end of the file. The kernel does that before the gate. Any other copy is at worst short.
func (c *Cache) checkCopy(threadID uint32) error {
	c.mutex.Lock()
	mayBeOutdated := c.isSizeOutdated || time.Since(c.refreshTime) <= maxEventDelay
	outdatedSize, size := max(c.outdatedSize, c.minSizesByThread[threadID], c.getRaisedSizeLocked(threadID)), c.version.Length
	if mayBeOutdated && threadID != 0 {
		c.minSizesByThread[threadID] = c.minSize
	}
	if !c.isSizeOutdated {
		size = min(size, c.refreshedSize)
	}
	c.mutex.Unlock()
	if !mayBeOutdated || outdatedSize >= size {
		return nil
	}
	if c.table.config.Inspector.MayCopyFrom(threadID, outdatedSize, size) {
		return fmt.Errorf("a copy from inode %#x may have ended at the outdated size %d, and the file has %d bytes", c.inode, outdatedSize, size)
	}
	return nil
}

// DropPages drops the pages of all nodes of inode without waiting for the cluster. It must precede the first store to a mapping of inode.
func (t *Table) DropPages(inode uint64) {
	for _, cache := range t.listCaches(inode) {
		cache.invalidatePages(0, pagereads.SkipAll)
	}
}

// followStores precedes an attempt of read. No request announces a store to a mapping, or a splice of a cached page.
// So while the file may have stores and the node has pages, the gate stays closed, and each splice drops those first.
func (c *Cache) followStores(ctx context.Context, read *pagereads.Read) error {
	config := &c.table.config
	if !config.Mappings.MayHaveStores(c.inode) {
		return nil
	}
	c.mutex.Lock()
	if !c.isFollowingStores {
		c.isFollowingStores, c.storeFollowerCount = true, c.storeFollowerCount+1
		c.startStepLocked(c.stopFollowingStores, func() { c.storeFollowerCount-- })
	}
	c.mutex.Unlock()
	config.Gate.Close()
	// The flush can wait for an msync, and so for the refresh of another mount, whose page read can be doing the same.
	// Suspending every read at once would let concurrent splices starve each other.
	defer time.AfterFunc(blockedFlushDelay, read.Suspend).Stop()
	defer read.Resume()
	return config.Mappings.FlushStores(ctx, c.inode)
}

func (c *Cache) stopFollowingStores() {
	clock.Sleep(c.table.config.Lifetime, storeFollowingDuration)
	c.mutex.Lock()
	c.isFollowingStores = false
	c.mutex.Unlock()
	c.invalidatePages(0, pagereads.SkipSuspended)
}
