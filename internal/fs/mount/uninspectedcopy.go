package mount

// Without the caller's system call, only its data tells the WRITE request of a deferred copy from a write of another
// thread. So the mount neither replaces nor shortens it: each request is stored whole, or fails without effect.
// The first must have one version of the source. The second fails, and the call then returns the length of the first.

import (
	"fmt"
	"os"
	"syscall"
)

// errCopyEnded fails that second request. If a signal has ended the copy before it, a write of the same bytes can get it instead.
var errCopyEnded = fmt.Errorf("an uninspectable copy ends after one request: %w", errInterrupted)

// copyDestination is the key of such a copy in kernelCache.deferredCopies.
type copyDestination struct {
	threadID         uint32
	handleID, offset uint64
}

// deferUninspectedCopy reports whether deferred is left to a WRITE request.
func (c nodeCache) deferUninspectedCopy(deferred *deferredCopy, threadID uint32) bool {
	if !c.mayHaveDirtyPages() {
		return false
	}
	c.deferredCopies.Store(deferred.getDestination(threadID), *deferred)
	return true
}

func (d *deferredCopy) getDestination(threadID uint32) copyDestination {
	return copyDestination{threadID, d.input.FhOut, d.input.OffOut}
}

// checkUninspectedCopy fails if w may be the second request of such a copy, or the first with bytes of several versions.
func (w *directWrite) checkUninspectedCopy() error {
	s, destination := w.server, copyDestination{w.input.Pid, w.input.Fh, w.input.Offset}
	value, hasCopy := w.cache.deferredCopies.Load(destination)
	deferred, _ := value.(deferredCopy)
	if !hasCopy || uint64(w.request.Length) > min(deferred.remainingLength, uint64(pipePageCount*os.Getpagesize())) {
		return nil
	}
	source := s.files.find(deferred.input.FhIn)
	if source == nil || w.handle.transfers.HasTransaction() {
		return nil
	}
	ctx := s.beginRequest(int64(w.request.Length))
	ctx.header = &w.input.InHeader
	defer s.endRequest(ctx, ctx.header)
	isEqual, version, err := w.compareWithSource(ctx, &deferred, source.file)
	// The kernel also splices the stores to a mapping of the source that have no version yet.
	if err == nil && !isEqual && version == deferred.sourceVersion && !source.node.cache.mayHaveDirtyPages() {
		return nil
	}
	w.cache.deferredCopies.Delete(destination)
	switch {
	case err != nil:
		return err
	case deferred.attemptCount == 0:
		return errCopyEnded
	case !isEqual:
		// After this error, programs copy with read and write.
		return fmt.Errorf("inode %#x has changed during an uninspectable copy into a mapped page: %w", source.node.inode, syscall.EINVAL)
	}
	if deferred.recordCommit(int64(w.request.Length)); int64(deferred.input.OffIn) == version.Length {
		deferred.sourceVersion = version // Only a later version has more bytes.
	}
	if deferred.remainingLength > 0 {
		w.copyRemainder = new(deferred)
	}
	return nil
}

// recordCopyRemainder precedes the reply to a successful request.
func (w *directWrite) recordCopyRemainder() {
	if w.copyRemainder != nil {
		w.cache.deferredCopies.Store(w.copyRemainder.getDestination(w.input.Pid), *w.copyRemainder)
	}
}
