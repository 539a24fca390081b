package mount

// An flock or OFD lock ends at the RELEASE of its description, which nobody waits for. Each FLUSH therefore
// announces that a RELEASE may follow (fs/lock_close.go), and withdraws that once the kernel must have sent it.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// closePollInterval separates the inspections of a thread that closes a descriptor.
	closePollInterval = 10 * time.Millisecond
	// releaseTimeout is how long a RELEASE that the kernel has queued may take to reach its handler.
	releaseTimeout = 100 * time.Millisecond
)

// descriptionLocks is the part of a fileHandle that concerns its own locks.
type descriptionLocks struct {
	// mayExist stays set after the first request for one.
	mayExist atomic.Bool
	// extraReleaseTimeout is 0 except in tests.
	extraReleaseTimeout atomic.Int64
}

// recordLockRequest precedes the request of threadID for lock.
func (s *server) recordLockRequest(threadID uint32, handle *fileHandle, lock fs.Lock) {
	if locks := &handle.descriptionLocks; !locks.mayExist.Load() && (lock.IsFlock || s.inspector.MayBeSettingDescriptionLock(threadID)) {
		locks.mayExist.Store(true)
	}
}

// announceClose precedes the reply to a FLUSH of threadID.
func (s *server) announceClose(ctx context.Context, threadID uint32, handle *fileHandle) {
	if !handle.descriptionLocks.mayExist.Load() {
		return
	}
	endClose := handle.file.AnnounceClose(ctx)
	if endClose == nil {
		return
	}
	// The kernel queues a RELEASE at the end of the call, which for an exit follows the FLUSH of every file.
	hasCallEnded := caller.WatchClose(threadID)
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, fs.CloseMarkTimeout)
		defer cancel()
		for clock.Sleep(ctx, closePollInterval) && !handle.file.IsClosed() && !hasCallEnded() {
		}
		if clock.Sleep(s.ctx, releaseTimeout+time.Duration(handle.descriptionLocks.extraReleaseTimeout.Load())) {
			endClose()
		}
	}()
}
