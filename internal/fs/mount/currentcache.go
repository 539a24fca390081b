package mount

// A refresh waits for the page reads and writebacks in progress, which can take seconds. The writer of its change
// waits too, so a lookup, a stat or an open need not: the subscription keeps the invariants of kernelcache.go for them.

// currentCacheState is the part of kernelCache that shows whether it does.
type currentCacheState struct {
	// subscriptionNumber counts the node's subscriptions. refreshedNumber is that of the last in which a refresh has begun and ended.
	subscriptionNumber, refreshedNumber int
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
	return c.set != nil && !c.set.HasExpired() && c.refreshedNumber == c.subscriptionNumber && c.hasPages && c.pageTimestamp > 0
}

// hasSettledSizeLocked reports whether a program that is told size can use all bytes below it through a mapping.
func (c *kernelCache) hasSettledSizeLocked(size int64) bool {
	isResizing := c.resizeSequence%2 == 1 || c.update != nil && c.update.mayZeroPages() || c.storedSize != 0 && c.storedSize != size
	return !isResizing && c.unstableOffset == noLimit && c.admittedVersion.Length == size && min(c.minSize, c.stableSize, c.shortReadEnd) >= size
}
