package mount

// A refresh waits for the page reads and writebacks in progress, which can take seconds. The writer of its change
// waits too, so a lookup, a stat or an open need not: the subscription keeps the invariants of kernelcache.go for them.

import (
	"context"

	"github.com/nereidfs/nereid/internal/fs"
)

// currentCacheState is the part of kernelCache that shows whether it does.
type currentCacheState struct {
	// subscriptionNumber counts the node's subscriptions.
	subscriptionNumber int
	// refreshedPeriod is that in which the last refresh has begun.
	refreshedPeriod subscriptionPeriod
}

// subscriptionPeriod identifies a time throughout which the writers have waited for the node.
type subscriptionPeriod struct{ subscriptionNumber, lapseCount int }

func (c *kernelCache) getPeriodLocked() subscriptionPeriod {
	if c.set == nil {
		return subscriptionPeriod{}
	}
	return subscriptionPeriod{c.subscriptionNumber, c.set.CountLapses()}
}

// confirmPeriod is confirmVersion, and returns a period at whose start no version was later than c.version.
func (c nodeCache) confirmPeriod(ctx context.Context, observed fs.ContentVersion) (subscriptionPeriod, error) {
	if err := c.confirmVersion(ctx, observed); err != nil {
		return subscriptionPeriod{}, err
	}
	c.mutex.Lock()
	period := c.getPeriodLocked()
	c.mutex.Unlock()
	return period, c.confirmVersion(ctx, observed)
}

// refreshInPeriod follows confirmPeriod.
func (c nodeCache) refreshInPeriod(period subscriptionPeriod) {
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.correctCache(0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshedPeriod = period
}

// admitUnchangedSize reports whether a reply can do without correctCache, which might have to wait. It then returns the size for that reply.
// confirmVersion must precede it.
func (c nodeCache) admitUnchangedSize() (size int64, isAdmitted bool) {
	c.mutex.Lock()
	size, isInflated := c.version.Length, c.isInflated
	isAdmitted = c.isCoveredLocked() && c.hasSettledSizeLocked(size)
	if isInflated {
		// A slow page read causes expiries. The invalidation below would defeat the lowering for a short one.
		isAdmitted = isAdmitted && len(c.readCounts) > 0 && c.shortReadEnd == noLimit
	} else {
		isAdmitted = isAdmitted && c.maxSize == size && c.runningExpiryCount == 0 && (len(c.readCounts) > 0 || c.refreshLock.isHeldLongerThan(blockedRefreshDelay))
	}
	c.mutex.Unlock()
	if isAdmitted && isInflated {
		c.server.connection.invalidateAttributes(c.node.id)
	}
	return size, isAdmitted
}

// isCoveredLocked reports whether the node has pages, and the writer of each change that they lack is waiting.
func (c *kernelCache) isCoveredLocked() bool {
	return c.set != nil && !c.set.HasExpired() && c.refreshedPeriod == c.getPeriodLocked() && c.hasPages && c.pageTimestamp > 0
}

// hasSettledSizeLocked reports whether a program that is told size can use all bytes below it through a mapping.
func (c *kernelCache) hasSettledSizeLocked(size int64) bool {
	isResizing := c.resizeSequence%2 == 1 || c.mayZeroPagesLocked() || c.storedSize != 0 && c.storedSize != size
	return !isResizing && c.unstableOffset == noLimit && c.admittedVersion.Length == size && min(c.minSize, c.stableSize, c.shortReadEnd) >= size
}
