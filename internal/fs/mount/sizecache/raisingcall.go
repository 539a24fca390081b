package sizecache

// After a truncation, a page read needs evidence that the earlier writes have raised the cached size. The inode lock
// cannot provide that while another write holds it and waits for the page of that read. The writers' threads can.

import (
	"maps"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// maxRaisingCallCount bounds changeState.raisingCalls.
	maxRaisingCallCount = 1024
	// unknownThreadID is the key of the replies whose calls are not recorded.
	unknownThreadID = 0
)

// raisingCall is the last call of a thread whose reply can raise the cached size to size.
type raisingCall struct {
	call caller.ChangeCall
	size int64
}

// findRaisingCall returns the call of threadID if its reply raises the cached size to endOffset, and the node has a reader.
func (c *Cache) findRaisingCall(threadID uint32, endOffset int64) caller.ChangeCall {
	c.mutex.Lock()
	hasReader := c.readerCount > 0
	if c.mutex.Unlock(); !hasReader || endOffset == 0 {
		return caller.ChangeCall{}
	}
	return c.table.config.Inspector.FindChangeCall(threadID)
}

// recordRaisingCallLocked replaces the entry of threadID, whose earlier raises have been applied or are lower.
func (c *Cache) recordRaisingCallLocked(threadID uint32, added raisingCall) {
	if c.raisingCalls == nil {
		c.raisingCalls = map[uint32]raisingCall{}
	}
	if threadID == unknownThreadID || len(c.raisingCalls) >= maxRaisingCallCount {
		threadID, added = unknownThreadID, raisingCall{size: max(added.size, c.raisingCalls[unknownThreadID].size)}
	}
	c.raisingCalls[threadID] = added
}

// removeReturnedRaisesLocked removes the raises above size whose calls have returned from c.unappliedRaise. The mutex is released meanwhile.
func (c *Cache) removeReturnedRaisesLocked(size int64) {
	if c.unappliedRaise.size <= size {
		return
	}
	returned := maps.Clone(c.raisingCalls)
	c.mutex.Unlock()
	maps.DeleteFunc(returned, func(_ uint32, entry raisingCall) bool {
		return entry.size <= size || !c.table.config.Inspector.HasReturned(entry.call)
	})
	c.mutex.Lock()
	maps.DeleteFunc(c.raisingCalls, func(threadID uint32, entry raisingCall) bool { return returned[threadID] == entry })
	var remainingSize int64
	for _, entry := range c.raisingCalls {
		remainingSize = max(remainingSize, entry.size)
	}
	if remainingSize < c.unappliedRaise.size {
		c.unappliedRaise.size, c.unappliedRaise.isObservable = remainingSize, false
		c.changed.Broadcast()
	}
}
