package sizecache

// Only an attribute reply lowers the cached size reliably, so the mount makes a stat of its own. The kernel discards
// that reply after any concurrent change of the inode, and during a truncation, an allocation or a copy. So the
// mount reads the result back. Having set the size, the stat waits for the locks of the pages beyond it.

import (
	"context"
	"time"
)

const (
	// maxLoweringCount allows for replies that the kernel discards because of a concurrent write.
	maxLoweringCount = 3
	// blockedStatDelay is the time after which a stat may be waiting for a page.
	blockedStatDelay = time.Millisecond
)

// loweringState is the part of Cache that describes those stats.
type loweringState struct {
	isLowering bool
	// loweringCount counts the replies that can lower the cached size.
	loweringCount int
	// answeredStats holds the stats that have been given a size, and have not returned.
	answeredStats map[*sizingStat]struct{}
}

type sizingStat struct {
	size int64
	// expiryCount is the count of the cache at the reply.
	expiryCount int
	// isRevoked reports that the stat can no longer set the size, although it may have done so.
	isRevoked bool
}

// getMinStatSizeLocked returns the lowest offset from which a running stat may still zero the cached bytes.
func (c *Cache) getMinStatSizeLocked() int64 {
	size := int64(noLimit)
	for stat := range c.answeredStats {
		size = min(size, stat.size)
	}
	return size
}

// mayLowerLocked reports whether a stat may set the cached size to size, and that can have an effect.
func (c *Cache) mayLowerLocked(size int64) bool {
	// Without a subscription, the version lacks the node's own changes.
	isNewest := c.version.Length == size && (c.set != nil || c.versionChangeCount == c.changeCount)
	// The cached size can already be lower, so the stat can also raise it.
	mayRaise := c.getValidSizeLocked() >= size
	// A later raise by a write would expose the bytes that the stat has yet to zero.
	isFinal := c.unappliedRaise.size <= size || c.readerCount == 0
	return c.maxSize > size && isFinal && c.resizeCount == 0 && isNewest && mayRaise && !c.isAwaitedByBufferedReadLocked(size)
}

// tryLoweringLocked makes the cached size the size of c.version unless concurrent calls prevent that. The mutex is released meanwhile.
func (c *Cache) tryLoweringLocked(ctx context.Context) {
	if c.unappliedRaise.isObservable && c.unappliedRaise.size > c.version.Length {
		c.readCachedSizeLocked()
	}
	for range maxLoweringCount {
		for c.isLowering && c.changed.Wait(ctx, &c.mutex) == nil {
		}
		if c.isLowering || !c.mayLowerLocked(c.version.Length) || c.lowerSizeLocked(ctx, c.version.Length) {
			return
		}
	}
}

// lowerSizeLocked makes one stat, and reports whether another is pointless. It waits for no page. The mutex is released meanwhile.
func (c *Cache) lowerSizeLocked(ctx context.Context, size int64) bool {
	c.isLowering = true
	defer func() { c.isLowering = false }()
	stat, hasReturned := &sizingStat{size: size}, false
	c.startStepLocked(func() { c.kernelInode.Stat(func() (int64, bool) { return size, c.answerStat(stat) }) }, func() {
		if _, isAnswered := c.answeredStats[stat]; isAnswered && c.hasPages {
			c.shortPageEnd = min(c.shortPageEnd, size)
		}
		delete(c.answeredStats, stat)
		hasReturned = true
	})
	for !hasReturned && c.changed.WaitAtMost(ctx, &c.mutex, blockedStatDelay) == nil {
		if _, isAnswered := c.answeredStats[stat]; isAnswered && (!c.mayLowerLocked(size) || c.readCachedSizeLocked() <= size) {
			break
		}
	}
	if !hasReturned {
		c.revokeStatLocked(stat)
	}
	cachedSize := c.measureSizeLocked()
	return cachedSize <= size || cachedSize == noLimit
}

// measureSizeLocked is readCachedSizeLocked, and lowers maxSize accordingly.
func (c *Cache) measureSizeLocked() int64 {
	watch := c.watchRaisesLocked(c.getUnappliedSizeLocked())
	cachedSize := c.readCachedSizeLocked()
	c.limitSizeLocked(watch, cachedSize)
	return cachedSize
}

// answerStat reports whether the GETATTR of stat may get its size.
func (c *Cache) answerStat(stat *sizingStat) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stat.isRevoked || !c.mayLowerLocked(stat.size) {
		return false
	}
	if c.answeredStats == nil {
		c.answeredStats = map[*sizingStat]struct{}{}
	}
	c.answeredStats[stat], stat.expiryCount = struct{}{}, c.expiryCount
	c.recordLoweringLocked(stat.size)
	c.allowSizeLocked(stat.size)
	c.kernelInode.RecordSize(stat.size)
	return true
}

// recordLoweringLocked precedes a reply that can lower the cached size to size.
func (c *Cache) recordLoweringLocked(size int64) {
	c.minSize = min(c.minSize, size)
	c.loweringCount++
}

// revokeStatLocked keeps the mutex, because an invalidation of the attributes does not block.
func (c *Cache) revokeStatLocked(stat *sizingStat) {
	c.invalidateAttributes()
	stat.isRevoked = true
}

func (c *Cache) invalidateAttributes() {
	if config := &c.table.config; config.Tasks.BeginTask() {
		defer config.Tasks.EndTask()
		config.Connection.InvalidateAttributes(c.nodeID)
	}
}

// readCachedSizeLocked returns noLimit if the size is unknown. The mutex is released meanwhile.
func (c *Cache) readCachedSizeLocked() int64 {
	raise := c.unappliedRaise
	c.mutex.Unlock()
	size, isKnown := c.kernelInode.ReadCachedSize()
	if c.mutex.Lock(); !isKnown {
		return noLimit
	}
	// The writer may not send another request, or release the inode lock, before a page read that depends on this has ended.
	if raise.isObservable && raise == c.unappliedRaise && size >= raise.size {
		c.applyRaiseLocked()
	}
	return size
}
