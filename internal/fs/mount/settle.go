package mount

// A request whose arguments are unreadable is refused if it names an outdated size in the transfer.SizeLog
// of its node. These functions shorten that history, which needs the inode lock. If one fails, a refusal is the only effect.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

// capabilityName is the attribute whose length the kernel reads before a program's truncation.
const capabilityName = "security.capability"

// settleSizes follows a change of the cached size of target by the mount.
func (s *server) settleSizes(target *node) {
	// The holder of the inode lock may be waiting for that change. A request in service settles the sizes itself.
	if !target.sizes.NeedsSettling() || target.lockedRequests.runDuringRequest(func() { s.settleLockedSizes(target) }) {
		return
	}
	settled := make(chan struct{})
	s.cacheTasks.StartTask(func() {
		defer close(settled)
		kernelInode{s, target}.RunWithLock(func() { s.settleLockedSizes(target) })
	})
	select {
	case <-settled:
	case <-time.After(inodeLockTimeout):
	}
}

// settleLockedSizes is settleSizes while the inode lock is held.
func (s *server) settleLockedSizes(target *node) {
	if size, isExact := (kernelInode{s, target}).ReadCachedSize(); isExact {
		target.sizes.Settle(size)
	}
}

// settleAfterRefusal returns err, the result of a request whose caller holds the inode lock of target.
func (s *server) settleAfterRefusal(target *node, err error) error {
	if errors.Is(err, transfer.ErrAmbiguousSize) {
		s.settleLockedSizes(target)
	}
	return err
}

// prepareTruncation serves the probe of capabilityName by threadID. If its truncation would be of unknown
// origin, it makes the cached size current. No later rollback then names the former size.
func (s *server) prepareTruncation(ctx context.Context, threadID uint32, target *node) {
	if !target.IsRegular || !s.getCache(target).IsOpen() {
		return
	}
	sizes := &target.sizes
	if sizes.RecordTruncationProbe(); !caller.MayHideTruncation(threadID) {
		return
	}
	sizes.RecordUnknownWriter()
	cachedSize, _ := (kernelInode{s, target}).ReadCachedSize()
	if attributes, err := s.fileSystem.GetAttributes(ctx, target.Inode); err == nil && attributes.Size != cachedSize {
		_ = fusedev.RunIsolated(func() error { // This is a stat like that of a program.
			descriptor, err := s.connection.OpenNode(target.ID, unix.O_PATH)
			if err != nil {
				return err
			}
			return errors.Join(unix.Fstat(descriptor, new(unix.Stat_t)), unix.Close(descriptor))
		})
	}
	s.settleSizes(target)
}
