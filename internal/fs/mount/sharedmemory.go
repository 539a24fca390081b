package mount

// A writable shared mapping is shared memory only within one kernel inode. A program
// that guards such a mapping with file locks therefore needs two rules. An unlock first
// writes the dirty pages back, so holders that take turns see each other's stores. And two
// kernel inodes cannot hold record locks at the same time, as SQLite's WAL mode would.

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// isUsedAsSharedMemory reports whether the node has had a writable shared mapping, such as one of threadID.
func (c nodeCache) isUsedAsSharedMemory(threadID uint32) bool {
	c.mutex.Lock()
	isKnown, isPossible := c.isSharedMemory, c.mayBeDirty && c.hasPages
	c.mutex.Unlock()
	if isKnown || !isPossible {
		return isKnown
	}
	// The mapping of a caller that is not inspectable counts from its first writeback.
	if isMapped, _ := caller.HasWritableSharedMapping(threadID, c.server.connection.device, c.node.inode); !isMapped {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSharedMemory = true
	return true
}

// setLock applies those rules to a request of threadID to set lock.
func (s *server) setLock(ctx context.Context, threadID uint32, handle *fileHandle, lock fs.Lock, waits bool) error {
	cache := s.getCache(handle.node)
	var storeError error
	// A read lock can replace a write lock.
	if lock.Type != fs.LockWrite {
		if cache.mayHaveDirtyPages() {
			cache.lastCallerID.Store(threadID)
			cache.flushPages()
		}
		if storeError = s.syncStores(handle, reportToUnlock); storeError != nil && lock.Type != fs.LockUnlock {
			return storeError
		}
	}
	if cache.isUsedAsSharedMemory(threadID) {
		lock.MappingID = handle.node.id
	} else if handle.flags&unix.O_ACCMODE == unix.O_RDWR && s.kernel.MapsDirectFiles {
		// mmap sends no request, and a page fault can only fail with SIGBUS.
		lock.MappingID, lock.IsMappingPending = handle.node.id, true
	}
	err := handle.file.SetLock(ctx, lock, waits)
	handle.attachment.recordLockCall(lock, err)
	// The stores are lost whether or not the lock stays, and most programs ignore the result of an unlock.
	return errors.Join(storeError, err)
}

// fenceByProcess returns the file for a change by threadID whose request names no lock owner.
func (h *fileHandle) fenceByProcess(threadID uint32) *fs.File {
	return h.file.FenceByProcess(func() uint32 { return caller.FindProcessID(threadID) })
}
