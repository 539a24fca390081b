package mapping

// A writeback has no caller, so its failure is recorded in each handle of the file.

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// SyncPoint is a call that makes the stores durable and visible.
type SyncPoint int

const (
	// AtSync is fsync or msync, which reports a failure once.
	AtSync SyncPoint = iota
	// AtClose fails until a sync has succeeded, because a duplicate of the descriptor can be closed first.
	AtClose
	// AtUnlock reports a failure once.
	AtUnlock
)

// lostStores is a failed writeback, and the calls that have yet to report it.
type lostStores struct {
	cause                              error
	failsClose, failsSync, failsUnlock bool
}

// takeCause returns the failure that point must report, or nil.
func (l *lostStores) takeCause(point SyncPoint) error {
	cause, fails := l.cause, l.failsClose
	switch point {
	case AtClose:
	case AtUnlock:
		fails, l.failsUnlock = l.failsUnlock, false
	case AtSync:
		if fails, l.failsSync = l.failsSync, false; !fails {
			*l = lostStores{}
		}
	}
	if !fails {
		return nil
	}
	return cause
}

// SyncStores returns once all earlier stores to the file are durable and visible, or with a failure that point must report.
// It does nothing on a nil Handle.
func (h *Handle) SyncStores(ctx context.Context, point SyncPoint) error {
	if h == nil {
		return nil
	}
	if err := h.file.flushStores(ctx); err != nil {
		return err
	}
	h.file.waitUntilPublished()
	return h.file.reportFailure(h, point)
}

func (f *mappedFile) recordFailureLocked(cause error) {
	if f.unseenFailure == nil {
		f.server.config.Logger.Warn("writeback of mapped pages failed", "inode", f.inode, "error", cause)
	}
	f.unseenFailure = cause
	f.server.failureCount.Add(1)
	f.server.failedInodes.Store(f.inode, nil)
	for _, handle := range f.handles {
		handle.failure = lostStores{cause: cause, failsClose: handle.getAccessMode() == unix.O_RDWR, failsSync: true, failsUnlock: true}
	}
}

// reportFailure returns the error of a call at point through handle, which may be nil.
func (f *mappedFile) reportFailure(handle *Handle, point SyncPoint) error {
	f.detectLostReads()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var cause error
	if handle != nil {
		cause = handle.failure.takeCause(point)
	}
	if cause == nil && point == AtSync {
		cause = f.unseenFailure
	}
	if cause == nil {
		return nil
	}
	// Nobody gets the result of the close at an exit, and most programs ignore that of an unlock.
	if point == AtSync {
		f.forgetFailureLocked()
	}
	return f.describeFailure(cause)
}

func (f *mappedFile) forgetFailureLocked() {
	f.unseenFailure = nil
	f.server.failedInodes.Delete(f.inode)
}

// ForgetFailure follows a truncation of inode to 0 bytes, or its deletion. PublishStores then succeeds again.
func (s *Server) ForgetFailure(inode uint64) {
	if file := s.findFile(inode); file != nil {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.forgetFailureLocked()
		file.forgetRetainedPagesLocked(pagereads.NewSuffix(0))
	}
}

func (f *mappedFile) describeFailure(cause error) error {
	errno := unix.EIO
	if fs.GetErrno(cause) == unix.ENOSPC {
		errno = unix.ENOSPC
	}
	return fmt.Errorf("%w: the writeback of mapped pages of inode %#x failed: %v", errno, f.inode, cause) //nolint:errorlint // Its errno must not reach the caller.
}
