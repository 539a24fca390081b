package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// signalCheckInterval is the period in which a waiting request examines its caller. The kernel
// sends one INTERRUPT for a request, so it does not announce a fatal signal after a handled one.
const signalCheckInterval = 100 * time.Millisecond

// isAbandonable reports whether a request of opcode changes nothing, and so may end with its caller.
func isAbandonable(opcode uint32) bool {
	switch fusedev.GetOperationName(opcode) {
	case "lookup", "getattr", "readlink", "open", "read", "statfs", "getxattr", "listxattr", "opendir", "readdir", "getlk", "lseek", "statx":
		return true
	default:
		return false
	}
}

// cancelOnFatalSignal returns a context that ends, with the cause errInterrupted, once threadID has a fatal signal.
func cancelOnFatalSignal(parent context.Context, threadID uint32) (_ context.Context, stop func()) {
	return cancelWhen(parent, errInterrupted, func() bool { return caller.HasFatalSignal(threadID) })
}

// cancelWhen returns a context that ends with cause once condition is true.
func cancelWhen(parent context.Context, cause error, condition func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	// Most requests end before the timer, and so start no goroutine.
	timer := time.AfterFunc(signalCheckInterval, func() {
		for !condition() {
			if !clock.Sleep(ctx, signalCheckInterval) {
				return
			}
		}
		cancel(cause)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// getRequestStatus is getStatus for the result of a handler that ran under ctx.
func (s *server) getRequestStatus(ctx *requestContext, err error) fuse.Status {
	err = ctx.explainError(err)
	s.recordResult(ctx, err)
	return s.getStatus(ctx.header, err)
}

// explainError closes c, and returns errInterrupted if a fatal signal has caused err.
func (c *requestContext) explainError(err error) error {
	if err != nil && c.close() && errors.Is(context.Cause(c), errInterrupted) {
		return errInterrupted
	}
	return err
}
