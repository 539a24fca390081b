package mount

// A program finds other users of its shared memory by trying an exclusive lock. If that is granted, it maps and
// initializes the file, and then converts the lock to a shared one. Otherwise it takes the shared lock before it
// maps the file. It may never lock again. In both cases, the shared lock is an attachment (fs/sharedmemory.go).

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// attachmentState recognizes an attachment in the record lock calls of a descriptor.
type attachmentState struct {
	hasFoundConflict, hasHeldExclusive atomic.Bool
	// isSequenceOver reports a shared lock, or the release of an exclusive one.
	isSequenceOver atomic.Bool
}

// isAttachment reports whether lock completes the sequence.
func (a *attachmentState) isAttachment(lock fs.Lock) bool {
	if lock.MappingID == 0 || lock.IsFlock || lock.Type != fs.LockRead || a.isSequenceOver.Load() {
		return false
	}
	if a.hasHeldExclusive.Load() {
		return !lock.IsMappingPending
	}
	return a.hasFoundConflict.Load()
}

// recordLockCall follows a request for lock that has ended with err.
func (a *attachmentState) recordLockCall(lock fs.Lock, err error) {
	switch {
	case lock.IsFlock:
	case lock.Type == fs.LockWrite && fs.GetErrno(err) == unix.EAGAIN:
		a.hasFoundConflict.Store(true)
	case err != nil:
	case lock.Type == fs.LockWrite:
		a.hasHeldExclusive.Store(true)
	case lock.Type == fs.LockRead || a.hasHeldExclusive.Load():
		a.isSequenceOver.Store(true)
	}
}
