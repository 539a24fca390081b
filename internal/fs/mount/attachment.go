package mount

// A program finds other users of its shared memory by trying an exclusive lock. It then takes a shared
// lock and maps the file, and may never lock again. That shared lock is an attachment (fs/sharedmemory.go).

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// attachmentState recognizes an attachment in the record lock calls of a descriptor.
type attachmentState struct {
	hasFoundConflict, hasLocked atomic.Bool
}

// isAttachment reports whether lock completes the sequence.
func (a *attachmentState) isAttachment(lock fs.Lock) bool {
	return !lock.IsFlock && lock.Type == fs.LockRead && a.hasFoundConflict.Load() && !a.hasLocked.Load()
}

// recordLockCall follows a request for lock that has ended with err.
func (a *attachmentState) recordLockCall(lock fs.Lock, err error) {
	switch {
	case lock.IsFlock || lock.Type == fs.LockUnlock:
	case err == nil:
		a.hasLocked.Store(true)
	case lock.Type == fs.LockWrite && fs.GetErrno(err) == unix.EAGAIN:
		a.hasFoundConflict.Store(true)
	}
}
