package mount

// A node's own writeback outdates none of its pages. Dropping them all the same would lose the
// bytes of any direct read, of any filesystem, that has pinned one as its buffer.

import "maps"

// ownVersionState is the part of kernelCache that describes the versions that the node's writebacks have made.
type ownVersionState struct {
	// ownTimestamps maps the timestamp of a version to that of the next, if a writeback has made that. It holds none below pageTimestamp.
	ownTimestamps map[int64]int64
	// startedCommitCount and endedCommitCount count the commits of writebacks.
	startedCommitCount, endedCommitCount int
}

// ObserveWriteback implements fs.WritebackObserver.
func (c *kernelCache) ObserveWriteback(previousTimestamp, timestamp int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ownTimestamps == nil {
		c.ownTimestamps = map[int64]int64{}
	}
	c.ownTimestamps[previousTimestamp] = timestamp
	c.skipOwnVersionsLocked()
}

// skipOwnVersionsLocked follows a change of pageTimestamp or ownTimestamps.
func (c *kernelCache) skipOwnVersionsLocked() {
	for c.ownTimestamps[c.pageTimestamp] > c.pageTimestamp {
		c.pageTimestamp = c.ownTimestamps[c.pageTimestamp]
	}
	maps.DeleteFunc(c.ownTimestamps, func(previousTimestamp, _ int64) bool { return previousTimestamp < c.pageTimestamp })
}

func (c *kernelCache) recordCommitEnd() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endedCommitCount++
}

// waitForOwnVersions returns once the running commits have shown whether they have made the versions up to timestamp.
// A drop would wait for them too. After kernelTimeout, the pages count as outdated.
func (c nodeCache) waitForOwnVersions(timestamp int64) {
	c.mutex.Lock()
	commitCount := c.startedCommitCount
	c.mutex.Unlock()
	pollKernel(c.server.ctx, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.pageTimestamp >= timestamp || c.endedCommitCount >= commitCount
	})
}
