package mount

// Even SIGKILL waits for the reply to a request, so in an outage a killed writer would stay in state D until the timeout.
// Its change instead ends early, as after a timeout: it commits entirely or not at all, and the store client settles
// which before its next call on the inode, and before the release of any lock that it holds.

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// abandonDelay is the time for which the change of a killed caller continues without evidence of an outage. It outlasts a failover.
const abandonDelay = 2 * time.Second

var errChangeAbandoned = fmt.Errorf("%w: %w", errInterrupted, fs.ErrCallAbandoned)

// abandonOnKill returns a context for the change with header that ends once the change only delays the exit of its caller.
// That caller must never see the EINTR, so a signal that it could survive does not suffice.
func (s *server) abandonOnKill(parent context.Context, header *fuse.InHeader) (_ context.Context, stop func()) {
	threadID, nodeID, startTime := header.Pid, getChangedNodeID(header), time.Now()
	isLockChange := changesOnlyLocks(header.Opcode)
	ctx, stopChecks := cancelWhen(parent, errChangeAbandoned, func() bool {
		isBlocked := s.fileSystem.HasBlockedCall() || time.Since(startTime) > abandonDelay
		return isBlocked && (caller.IsBeingKilled(threadID) || caller.IsExitingBySignal(threadID))
	})
	return ctx, func() {
		stopChecks()
		target := s.findNode(nodeID)
		if target == nil {
			return
		}
		// A timeout leaves the outcome unknown too.
		if !isLockChange {
			s.fileSystem.RetainLocksUntilSettled(target.Inode)
		}
		if errors.Is(context.Cause(ctx), errChangeAbandoned) {
			s.cacheTasks.StartTask(func() { s.refreshAfterOutcome(target.Inode) })
		}
	}
}

// getChangedNodeID returns a node that the commit of the request with header includes.
func getChangedNodeID(header *fuse.InHeader) uint64 {
	if fusedev.GetOperationName(header.Opcode) == "copy_file_range" {
		return (*fuse.CopyFileRangeIn)(unsafe.Pointer(header)).NodeIdOut // The header names the source.
	}
	return header.NodeId
}

// changesOnlyLocks reports whether no lock can guard the commits of a request of opcode.
func changesOnlyLocks(opcode uint32) bool {
	switch fusedev.GetOperationName(opcode) {
	case "flush", "release", "setlk", "setlkw":
		return true
	default:
		return false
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
