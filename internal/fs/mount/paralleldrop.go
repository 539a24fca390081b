package mount

// An invalidation visits its pages in order, and waits for a commit at each dirty one. A writeback beforehand
// does not prevent that: meanwhile programs dirty the later pages again, and add new ones. So a drop first
// invalidates the gaps between the blocks that have been read, and then short intervals of those concurrently.

import (
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// dropBlockLength is the kernel's default readahead.
	dropBlockLength = 128 << 10
	// maxInvalidationCount bounds the concurrent invalidations of one drop. More would wait for a background slot.
	maxInvalidationCount = maxBackgroundRequestCount
)

// dropSlots bounds the additional threads of all drops of the process.
var dropSlots = semaphore.NewWeighted(2 * maxInvalidationCount)

// recordDirtiableLocked follows a page read. It adds the adjacent blocks, whose read may not have reached the mount when a drop begins.
func (c *kernelCache) recordDirtiableLocked(read pageInterval) {
	if c.dirtiableBlocks == nil {
		c.dirtiableBlocks = map[int64]struct{}{}
	}
	for offset := max(0, read.offset/dropBlockLength-1) * dropBlockLength; offset < read.endOffset+dropBlockLength; offset += dropBlockLength {
		c.dirtiableBlocks[offset] = struct{}{}
	}
}

// takeDirtiableIntervals returns sorted intervals that hold the pages from offset that can be dirty or are being read.
func (c *kernelCache) takeDirtiableIntervals(offset int64) (intervals []pageInterval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for read := range c.readCounts {
		c.recordDirtiableLocked(read)
	}
	blocks := slices.DeleteFunc(slices.Collect(maps.Keys(c.dirtiableBlocks)), func(block int64) bool { return block+dropBlockLength <= offset })
	maps.DeleteFunc(c.dirtiableBlocks, func(block int64, _ struct{}) bool { return block >= offset })
	slices.Sort(blocks)
	length := roundUpToPage(int64(len(blocks)) * dropBlockLength / maxInvalidationCount)
	for _, block := range blocks {
		endOffset := min(block+dropBlockLength, roundUpToPage(c.maxSize))
		for start := max(block, offset-offset%int64(os.Getpagesize())); start < endOffset; start += length {
			intervals = append(intervals, pageInterval{start, min(start+length, endOffset)})
		}
	}
	return intervals
}

// invalidateConcurrently is connection.invalidatePages for pages that may be dirty.
func (c nodeCache) invalidateConcurrently(offset int64) {
	connection, intervals := c.server.connection, c.takeDirtiableIntervals(offset)
	for _, interval := range intervals {
		if offset < interval.offset {
			connection.invalidateInterval(c.node.id, pageInterval{offset, interval.offset})
		}
		offset = interval.endOffset
	}
	connection.invalidatePages(c.node.id, offset)
	var takenCount atomic.Int64
	invalidateRemaining := func() {
		for count := takenCount.Add(1); count <= int64(len(intervals)); count = takenCount.Add(1) {
			connection.invalidateInterval(c.node.id, intervals[count-1])
		}
	}
	var workers sync.WaitGroup
	for count := 1; count < min(len(intervals), maxInvalidationCount) && dropSlots.TryAcquire(1); count++ {
		workers.Go(func() {
			defer dropSlots.Release(1)
			invalidateRemaining()
		})
	}
	invalidateRemaining()
	workers.Wait()
}
