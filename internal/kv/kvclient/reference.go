package kvclient

import (
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// invalidationLog does for referenced results what a cacheEntry does for the others. Their group is unknown
// when the read is sent, so no entry exists that a recall or a write could delete. leaseCache.mutex guards it.
type invalidationLog struct {
	count uint64
	// lastCounts holds count as of the last invalidation of any group with that remainder.
	lastCounts [1021]uint64
}

// recordInvalidation notes a recall of a key of group, or the end of a write of one. Until that end, the key gets no entry.
func (l *invalidationLog) recordInvalidation(group uint64) {
	l.count++
	l.lastCounts[group%uint64(len(l.lastCounts))] = l.count
}

func (l *invalidationLog) mayHaveInvalidated(group, sinceCount uint64) bool {
	return l.lastCounts[group%uint64(len(l.lastCounts))] > sinceCount
}

// countInvalidations must precede the request whose result goes to fillReferenced.
func (c *leaseCache) countInvalidations() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.invalidations.count
}

// fillReferenced stores the referenced results of result, whose read was sent after sendTime and invalidationCount.
func (c *leaseCache) fillReferenced(reference *wire.Reference, result *wire.ReadResult, sendTime clock.Instant, invalidationCount uint64) {
	reads := reference.ListReads(reference.GetGroup(result.Value))
	if len(result.ReferencedResults) != len(reads) {
		return
	}
	for index, read := range reads {
		if entry := c.getReferencedEntry(read, invalidationCount); entry != nil {
			c.fillEntry(entry, read, result.ReferencedResults[index], sendTime)
		}
	}
}

// getReferencedEntry returns nil if the result of read may have been overtaken.
func (c *leaseCache) getReferencedEntry(read *wire.Read, invalidationCount uint64) *cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.invalidations.mayHaveInvalidated(read.Group, invalidationCount) {
		return nil
	}
	return c.getEntry(read)
}
