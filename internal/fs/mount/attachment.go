package mount

// A program finds other users of its shared memory by trying an exclusive lock. It then takes a shared
// lock and maps the file, and may never lock again. mmap sends no request, so its first fault claims the mapping.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// mappingInspectionTimeout ends an inspection that waits for an mmap_lock which the fault itself holds.
const mappingInspectionTimeout = time.Second

// attachmentState recognizes that sequence in the record lock calls of a descriptor.
type attachmentState struct {
	hasFoundConflict, hasLocked atomic.Bool
	// sharedLock is set from the grant of the shared lock until the claim.
	sharedLock atomic.Pointer[fs.Lock]
}

// recordLockCall reports whether the call has completed the sequence.
func (a *attachmentState) recordLockCall(lock fs.Lock, err error) bool {
	switch {
	case lock.IsFlock:
	case err == nil:
		if !a.hasLocked.Swap(true) && a.hasFoundConflict.Load() && lock.Type == fs.LockRead && lock.IsMappingPending {
			a.sharedLock.Store(&lock)
			return true
		}
	case lock.Type == fs.LockWrite && fs.GetErrno(err) == unix.EAGAIN:
		a.hasFoundConflict.Store(true)
	}
	return false
}

// claimAttachedMapping precedes a page read of threadID. It fails if another mapping has become the shared memory since the lock.
func (s *server) claimAttachedMapping(ctx context.Context, threadID uint32, handle *fileHandle) error {
	lock := handle.attachment.sharedLock.Load()
	if lock == nil {
		return nil
	}
	mayBeMapped := make(chan bool, 1)
	go func() {
		isMapped, err := caller.HasWritableSharedMapping(threadID, s.connection.GetDevice(), handle.node.Inode)
		mayBeMapped <- isMapped || err != nil
	}()
	select {
	case needsClaim := <-mayBeMapped:
		if !needsClaim {
			return nil
		}
	case <-time.After(mappingInspectionTimeout):
	}
	err := handle.file.ClaimMapping(ctx, *lock)
	if err == nil {
		handle.attachment.sharedLock.Store(nil)
	}
	return err
}
