package mount

// Even SIGKILL waits for the reply to a request, so in an outage a killed writer would stay in state D until the timeout.
// Its change instead ends early, as after a timeout: it commits entirely or not at all, and the store client settles
// which before its next call on the inode.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// abandonDelay is the time for which the change of a killed caller continues without evidence of an outage. It outlasts a failover.
const abandonDelay = 2 * time.Second

var errChangeAbandoned = fmt.Errorf("%w: %w", errInterrupted, fs.ErrCallAbandoned)

// abandonOnKill returns a context for the change with header that ends once the change only delays the exit of its caller.
// That caller must never see the EINTR, so a signal that it could survive does not suffice.
func (s *server) abandonOnKill(parent context.Context, header *fuse.InHeader) (_ context.Context, stop func()) {
	threadID, nodeID, startTime := header.Pid, header.NodeId, time.Now()
	ctx, stopChecks := cancelWhen(parent, errChangeAbandoned, func() bool {
		isBlocked := s.fileSystem.HasBlockedCall() || time.Since(startTime) > abandonDelay
		return isBlocked && (caller.IsBeingKilled(threadID) || caller.IsExitingBySignal(threadID))
	})
	return ctx, func() {
		if stopChecks(); !errors.Is(context.Cause(ctx), errChangeAbandoned) {
			return
		}
		if target := s.findNode(nodeID); target != nil {
			s.cacheTasks.StartTask(func() { s.refreshAfterOutcome(target.Inode) })
		}
	}
}

// refreshAfterOutcome shows an abandoned change of inode to this mount's own caches, which no node tells of the mount's changes.
func (s *server) refreshAfterOutcome(inode uint64) {
	refreshCaches := func() error {
		for _, cache := range s.fileSystem.ListCaches(inode) {
			attributes, err := s.fileSystem.GetAttributes(s.ctx, inode) // This waits for the outcome.
			if err == nil {
				err = cache.Refresh(s.ctx, attributes.GetContentVersion())
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for refreshCaches() != nil {
		if !clock.Sleep(s.ctx, signalCheckInterval) {
			return
		}
	}
}
