package mount

// A writable shared mapping is shared memory only within one kernel inode. A program
// that guards such a mapping with file locks therefore needs two rules. An unlock first
// writes the dirty pages back, so holders that take turns see each other's stores. And two
// kernel inodes cannot hold record locks at the same time, as SQLite's WAL mode would.

import (
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

func (c *kernelCache) recordSharedMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSharedMemory = true
}

// isUsedAsSharedMemory reports whether the node has had a writable shared mapping, such as one of threadID.
func (c nodeCache) isUsedAsSharedMemory(threadID uint32) bool {
	c.mutex.Lock()
	isKnown, isPossible := c.isSharedMemory, c.mayBeDirty && c.hasPages
	c.mutex.Unlock()
	if isKnown || !isPossible {
		return isKnown
	}
	if isMapped, err := caller.HasWritableSharedMapping(threadID, c.server.connection.device, c.node.inode); err == nil && !isMapped {
		return false
	}
	c.recordSharedMemory()
	return true
}

// prepareLock applies those rules to a request of threadID to set lock.
func (c nodeCache) prepareLock(threadID uint32, lock fs.Lock) fs.Lock {
	if c.isUsedAsSharedMemory(threadID) {
		c.lastCallerID.Store(threadID)
		if lock.MappingID = c.node.id; lock.Type != fs.LockWrite {
			c.flushPages()
		}
	}
	return lock
}
