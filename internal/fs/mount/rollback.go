package mount

// After a failed asynchronous write past its cached size, the kernel truncates the file to that size,
// which would discard what others have appended. The request equals that of ftruncate, and the
// kernel ignores its result. See journal/bugs/k3-rollback-truncates-appends.md.

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// capabilityName is the attribute whose length the kernel reads before ftruncate, but not before a rollback.
const capabilityName = "security.capability"

// probeTimeout allows for a caller that is descheduled between its probe and its truncation.
const probeTimeout = 10 * time.Second

// capabilityProbe is such a read, which lockedRequestNumber requests with the inode lock have preceded.
type capabilityProbe struct {
	userID              uint32
	lockedRequestNumber uint64
	time                time.Time
}

// updateRollbackSize raises the cached size before the probe of threadID ends, if its truncation would be of unknown
// origin. No later rollback then names the former size, so a truncation to that is a call of the program.
func (c nodeCache) updateRollbackSize(ctx context.Context, threadID uint32) {
	if !c.node.isRegular || !c.mayHideAppend(noLimit) {
		return
	}
	if source, err := c.server.inspector.FindTruncationSource(threadID, -1); err != nil || source == caller.TruncatedByCaller {
		return
	}
	attributes, err := c.server.fileSystem.GetAttributes(ctx, c.node.inode)
	if err != nil || c.confirmVersion(ctx, attributes.GetContentVersion()) != nil {
		return // The truncation then counts as a rollback.
	}
	if cachedSize, isExact := c.readCachedSize(0); isExact && cachedSize == attributes.Size {
		return // A refresh can wait for the inode lock, which the caller can hold.
	}
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.raiseSize(c.correctCache(0).Length)
}

func (c *kernelCache) recordCapabilityProbe(userID uint32) {
	c.appends.mutex.Lock()
	defer c.appends.mutex.Unlock()
	c.appends.lastProbe = capabilityProbe{userID, c.lockedRequests.lastNumber.Load(), time.Now()}
}

// updateArrival is the state of a node before a SETATTR request can change it.
type updateArrival struct {
	offsets appendOffsets
	// followsProbe reports that no other change has come between a capabilityProbe of the same user and the request.
	followsProbe bool
	// laterSizes holds the cached sizes since that probe.
	laterSizes []int64
	// lastUpdateTime is that of the previous reply to a SETATTR. A rollback reads its size under the inode lock, and so later.
	lastUpdateTime time.Time
}

func (s *appendState) recordUpdateReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastUpdateTime = time.Now()
}

func (s *appendState) getLastUpdateTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastUpdateTime
}

func (c *kernelCache) recordUpdateArrival(userID uint32, requestID uint64) updateArrival {
	arrival := updateArrival{offsets: c.appends.getOffsets().selectForRequest(requestID)}
	c.appends.mutex.Lock()
	defer c.appends.mutex.Unlock()
	probe := c.appends.lastProbe
	arrival.followsProbe = probe.userID == userID && probe.lockedRequestNumber == c.lockedRequests.lastNumber.Load() && time.Since(probe.time) < probeTimeout
	arrival.laterSizes, arrival.lastUpdateTime = []int64{arrival.offsets.latest}, c.appends.lastUpdateTime
	for _, replaced := range arrival.offsets.selectSince(probe.time).replaced {
		arrival.laterSizes = append(arrival.laterSizes, replaced.size)
	}
	return arrival
}

// checkTruncation fails the truncation of threadID if that is a rollback, and reports whether it may be one.
func (s *server) checkTruncation(threadID uint32, handle *fileHandle, size int64, arrival updateArrival) (mayBeRollback bool, _ error) {
	cache, offsets, followsFailure := s.getCache(handle.node), arrival.offsets, handle.async.hasFailedWrite.Swap(false)
	// The inode lock excludes an append, so the kernel has abandoned this one.
	handle.async.splitAppend.Store(nil)
	handle.async.failedThreadID.Store(0)
	cache.appends.endExtension()
	source, err := s.inspector.FindTruncationSource(threadID, size)
	if err != nil || source == caller.TruncatedByCaller {
		return false, err
	}
	cachedSize, isExact := cache.readCachedSize(offsets.latest)
	mayBeCached := size == cachedSize || slices.Contains(arrival.laterSizes, size) || slices.Contains(offsets.listAmbiguousSizes(), size)
	if source == caller.TruncatedByEither && arrival.followsProbe && !followsFailure && !mayBeCached {
		return false, nil
	}
	if size == cachedSize || source == caller.TruncatedByKernel {
		cache.appends.revertGrowth(offsets.latest, size)
	}
	if source == caller.TruncatedByKernel && arrival.followsProbe && !followsFailure && handle.transaction.getCurrent() == nil {
		return true, nil // The kernel also truncates a new core dump, in any state of the thread.
	} else if source == caller.TruncatedByKernel {
		return true, fmt.Errorf("truncation to %d bytes is the rollback of an asynchronous write: %w", size, syscall.ESTALE)
	}
	// The mount may have changed the cached size since the kernel read it, so every size that it has had counts.
	current := cache.appends.getOffsets()
	formerSizes := slices.Concat([]int64{cachedSize, offsets.latest}, offsets.listAmbiguousSizes(),
		offsets.selectSince(arrival.lastUpdateTime).listRecentSizes(), current.selectSince(arrival.lastUpdateTime).listRecentSizes())
	if !isExact && offsets.retainedSize > 0 {
		formerSizes = append(formerSizes, offsets.retainedSize)
	}
	return slices.Contains(formerSizes, size) || followsFailure && offsets.lowest <= size && size <= slices.Max(formerSizes), nil
}

// keepSize serves a truncation that may be a rollback, which is right only if the file has that size.
func (s *server) keepSize(ctx context.Context, credentials fs.Credentials, handle *fileHandle, size int64) (*fs.Attributes, error) {
	attributes, err := s.fileSystem.GetAttributes(ctx, handle.node.inode)
	if err != nil {
		return nil, err
	}
	if attributes.Size != size {
		err = fmt.Errorf("truncation from %d to the cached size of %d bytes may be the rollback of an asynchronous write: %w", attributes.Size, size, syscall.ESTALE)
		s.countAndLog(&s.refusedRequestCount, "a truncation failed whose arguments the mount cannot read", err)
		return nil, err
	}
	// This has the other effects of a truncation, on the times and the privilege bits, and spares a concurrent append.
	if err := handle.file.Allocate(ctx, credentials, unix.FALLOC_FL_KEEP_SIZE, 0, 1); err != nil {
		return nil, err
	}
	return s.fileSystem.GetAttributes(ctx, handle.node.inode)
}
