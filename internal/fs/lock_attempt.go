package fs

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// outageCheckInterval is the period in which an interrupted attempt looks for an outage.
const outageCheckInterval = 100 * time.Millisecond

var errLockInterrupted = fmt.Errorf("the request for a lock was interrupted in an outage: %w", syscall.EINTR)

func isLockInterrupted(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), errLockInterrupted)
}

// attemptLock runs trySetLock. The end of ctx must not leave the outcome unknown, so it ends the attempt only in two cases:
//
//   - With ErrCallAbandoned, nobody needs the outcome. The close of the file releases the lock, as after a timeout.
//   - In an outage, a request that waits gives EINTR if its owner has no lock yet. The release of all its locks then undoes the request.
func (file *File) attemptLock(ctx context.Context, lock Lock, waits bool) (tableTimestamp int64, err error) {
	f := file.fileSystem
	detached, cancel := detachUnlessAbandoned(ctx)
	defer cancel()
	detached, cancelTimeout := clock.WithCallTimeout(detached, f.GetCallTimeout())
	defer cancelTimeout()
	attemptContext, interrupt := context.WithCancelCause(detached)
	defer interrupt(nil)
	if interruptible := attemptContext; waits && lock.Type != LockUnlock {
		defer context.AfterFunc(ctx, func() {
			for !f.HasBlockedCall() && clock.Sleep(interruptible, outageCheckInterval) {
			}
			interrupt(errLockInterrupted)
		})()
	}
	err = file.open.runExclusively(attemptContext, func(ctx context.Context) (err error) {
		if f.openTable.hasOwner(file.open, lock.makeRequest(f.session.id.Load()).Owner) {
			ctx, attemptContext = detached, detached
		}
		tableTimestamp, err = file.trySetLock(ctx, lock)
		return err
	})
	if errors.Is(err, context.Canceled) && isLockInterrupted(attemptContext) {
		return 0, errLockInterrupted
	}
	if lock.Type != LockUnlock && (err == nil || isUnavailable(err)) {
		file.open.lockWaiters.bypassQueues(lock.Owner)
	}
	return tableTimestamp, err
}
