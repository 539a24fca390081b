package mount

// Without the caller's system call, the WRITE request of a deferred copy is identical to a write of another thread.
// So the mount can neither replace its data nor end the call. It permits only a copy of one request, and checks
// that the kernel has spliced one version of the source. After EINVAL, programs copy with read and write.

import (
	"fmt"
	"syscall"
)

// copyDestination is the key of such a copy in kernelCache.deferredCopies.
type copyDestination struct {
	threadID         uint32
	handleID, offset uint64
}

// deferUninspectedCopy reports whether deferred is left to a WRITE request.
func (c nodeCache) deferUninspectedCopy(deferred *deferredCopy, threadID uint32) (bool, error) {
	if !c.mayHaveDirtyPages() {
		return false, nil
	}
	if !fitsInPipe(int64(deferred.remainingLength)) {
		return false, fmt.Errorf("an uninspectable copy of %d bytes into a part of a mapped page of inode %#x would not be atomic: %w", deferred.remainingLength, c.node.inode, syscall.EINVAL)
	}
	c.deferredCopies.Store(copyDestination{threadID, deferred.input.FhOut, deferred.input.OffOut}, *deferred)
	return true, nil
}

// checkUninspectedCopy fails if w may be such a copy with bytes of several versions.
func (w *directWrite) checkUninspectedCopy() error {
	s := w.server
	value, hasCopy := w.cache.deferredCopies.LoadAndDelete(copyDestination{w.input.Pid, w.input.Fh, w.input.Offset})
	deferred, _ := value.(deferredCopy)
	if !hasCopy || uint64(w.request.Length) > deferred.remainingLength {
		return nil
	}
	source := s.files.find(deferred.input.FhIn)
	if source == nil {
		return nil
	}
	ctx := s.beginRequest(int64(w.request.Length))
	ctx.header = &w.input.InHeader
	defer s.endRequest(ctx, ctx.header)
	isEqual, hasChanged, err := w.compareWithSource(ctx, &deferred, source.file)
	if err == nil && !isEqual && hasChanged {
		return fmt.Errorf("inode %#x has changed during an uninspectable copy into a mapped page: %w", source.node.inode, syscall.EINVAL)
	}
	return err
}
