package mount

// A lowering of the cached size discards the stores beyond it, and zeroes the rest of its page. So it
// must not pass the bytes that a page read has shown, and no page read may show more until it has ended.

import "github.com/nereidfs/nereid/internal/fs"

// loweringState is the part of kernelCache that orders the lowerings and the page reads.
type loweringState struct {
	// shownSize bounds the bytes of newestPageVersion that page reads have shown to programs.
	shownSize int64
	// answeredStats holds the mount's own stats that have been given a size, and have not returned.
	answeredStats map[*ownCall]answeredStat
}

type answeredStat struct {
	size int64
	// updateCount is that of unappliedReplies at the reply.
	updateCount int
}

// isBelowShownSizeLocked reports whether a page read has shown bytes of a later version beyond the end of version.
// c.version is then at least as late.
func (c *kernelCache) isBelowShownSizeLocked(version fs.ContentVersion) bool {
	if c.shownSize <= version.Length || !c.newestPageVersion.IsAfter(version) {
		return false
	}
	if c.newestPageVersion.IsAfter(c.version) {
		c.version = c.newestPageVersion
	}
	return true
}

// answerSizingStat reports whether the stat of call may get its size. endSizingStat must follow.
func (c *kernelCache) answerSizingStat(call *ownCall) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !call.setsSize.Load() || !c.mayLowerLocked(call.resizeSequence) {
		return false
	}
	if c.answeredStats == nil {
		c.answeredStats = map[*ownCall]answeredStat{}
	}
	c.answeredStats[call] = answeredStat{call.size, c.updateCount}
	return true
}

// endSizingStat follows the return of the stat of call, which loweringCount has counted.
func (c *kernelCache) endSizingStat(call *ownCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.answeredStats, call)
	c.loweringCount.Add(-1)
}

// IsExpiryIncomplete implements fs.BlockableCache. A page read restores the size of an interrupted lowering.
func (c *kernelCache) IsExpiryIncomplete() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getShowableSizeLocked() != noLimit
}

// getShowableSizeLocked returns the highest cached size at which a page read may be answered.
// An expiry resets loweredSize without waiting for a stat, which can be waiting for the page of that read.
func (c *kernelCache) getShowableSizeLocked() int64 {
	size := c.loweredSize
	for _, stat := range c.answeredStats {
		if stat.updateCount == c.updateCount { // No refresh would restore the size of a later truncation.
			size = min(size, stat.size)
		}
	}
	return size
}
