package mount

// A writable shared mapping is shared memory only within one mount. A program
// that guards such a mapping with file locks therefore needs two rules. An unlock first
// writes the dirty pages back, so holders that take turns see each other's stores. And two
// mounts cannot hold record locks at the same time, as SQLite's WAL mode would.

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
)

// isUsedAsSharedMemory reports whether the file of handle has had a writable shared mapping, such as one of threadID.
func (s *server) isUsedAsSharedMemory(threadID uint32, handle *fileHandle) bool {
	return handle.mapping != nil && handle.mapping.IsSharedMemory(func() bool {
		// The mapping of a caller that is not inspectable counts from its first writeback.
		isMapped, _ := caller.HasWritableSharedMapping(threadID, s.connection.GetDevice(), handle.node.Inode)
		return isMapped
	})
}

// setLock applies those rules to a request of threadID to set lock.
func (s *server) setLock(ctx context.Context, threadID uint32, handle *fileHandle, lock fs.Lock, waits bool) error {
	var storeError error
	// A read lock can replace a write lock.
	if lock.Type != fs.LockWrite {
		// A signal must not turn the flush into a failure.
		flushContext, cancel := s.withRequestTimeout(s.ctx, smallRequestLength)
		defer cancel()
		if storeError = handle.mapping.SyncStores(flushContext, mapping.AtUnlock); storeError != nil && lock.Type != fs.LockUnlock {
			return storeError
		}
	}
	if s.isUsedAsSharedMemory(threadID, handle) {
		lock.MappingID = handle.node.Inode
	} else if accessMode := handle.flags & unix.O_ACCMODE; accessMode == unix.O_RDONLY || accessMode == unix.O_RDWR && handle.mapping != nil {
		// mmap sends no request, and a page fault can only fail with SIGBUS. Even a reader would see the stores out of order.
		lock.MappingID, lock.IsMappingPending = handle.node.Inode, true
	}
	lock.IsAttachment = handle.attachment.isAttachment(lock)
	s.recordLockRequest(threadID, handle, lock)
	err := handle.file.SetLock(ctx, lock, waits)
	handle.attachment.recordLockCall(lock, err)
	// The stores are lost whether or not the lock stays, and most programs ignore the result of an unlock.
	return errors.Join(storeError, err)
}

// fenceByProcess returns the file for a change by threadID whose request names no lock owner.
func (h *fileHandle) fenceByProcess(threadID uint32) *fs.File {
	return h.file.FenceByProcess(func() uint32 { return caller.FindProcessID(threadID) })
}
