package fusedev

// The kernel copies a request into the buffer of a read page by page. After SIGKILL it refuses a page fault,
// and ends the request with EIO. A populated buffer needs none, so the request is left for the guard.

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// PopulateBuffers makes each later WRITE of up to dataLength bytes to the regular file nodeID survive a kill of this process, until release.
func (c *Connection) PopulateBuffers(nodeID uint64, dataLength int64) (release func()) {
	pool := &c.buffers.large
	pool.mutex.Lock()
	pool.populatorCount++
	pool.populatedLength.Store(max(pool.populatedLength.Load(), min(dataLength+messageOverhead, int64(pool.bufferLength))))
	pool.mutex.Unlock()
	for _, buffer := range pool.listBuffers() {
		if buffer.isReading.Load() {
			buffer.populate()
		}
	}
	return func() {
		if !pool.removePopulator() {
			return
		}
		// Only its next request frees the buffer of a waiting reader. The kernel wakes them in turn.
		for range 2 * maxReaderCount {
			if slices.ContainsFunc(pool.listBuffers(), func(b *messageBuffer) bool { return b.isReading.Load() && b.isPopulated.Load() }) {
				c.RetrievePages(nodeID, 0, 0)
			}
		}
	}
}

// removePopulator reports whether that was the last one, and then frees the pages of the idle buffers.
func (p *bufferPool) removePopulator() (wasLast bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.populatorCount--; p.populatorCount > 0 {
		return false
	}
	p.populatedLength.Store(0)
	for _, buffer := range p.idleBuffers {
		buffer.depopulate()
	}
	return true
}

func (p *bufferPool) listBuffers() []*messageBuffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.buffers))
}

// beginRead precedes the read of a request into b, and endRead follows it.
func (b *messageBuffer) beginRead() {
	if b.isReading.Store(true); b.pool.populatedLength.Load() > 0 {
		b.populate()
	}
}

func (b *messageBuffer) endRead() { b.isReading.Store(false) }

// populate keeps the content of b.
func (b *messageBuffer) populate() {
	b.mappingMutex.Lock()
	defer b.mappingMutex.Unlock()
	if !b.isUnmapped {
		b.isPopulated.Store(true)
		_ = unix.Madvise(b.memory[:b.pool.populatedLength.Load()], unix.MADV_POPULATE_WRITE) // A failure affects only a later kill.
	}
}

// depopulate requires that b has no request, and is not being read into.
func (b *messageBuffer) depopulate() {
	if b.isPopulated.Load() {
		b.isPopulated.Store(false)
		DiscardPages(b.memory[minResidentBytes+b.residentBytes:])
	}
}
