package mount

// With a pending signal, the kernel sends no WRITE request after EOPNOTSUPP, and restarts the call or returns
// EINTR. So a copy that is expected to need that reply commits only in its WRITE request. See copyrange.go.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// pipePageCount is the capacity of the pipe through which the kernel copies.
	pipePageCount = 16
	// maxCopyAttemptCount bounds the restarts of a call whose signals leave no time for a WRITE request.
	maxCopyAttemptCount = 64
)

// deferredCopy is a thread's last COPY_FILE_RANGE request that was answered without a commit.
type deferredCopy struct {
	input fuse.CopyFileRangeIn
	call  caller.Call
	// At the request, the kernel had the pages of sourceVersion or later.
	sourceVersion fs.ContentVersion
	// remainingLength bounds the WRITE requests that the kernel can still send for the call. input.Len can be less.
	remainingLength uint64
	// attemptCount counts the consecutive requests with these arguments. It is 0 once the copy has committed.
	attemptCount int
}

// recordCommit makes d describe the rest of the call after a WRITE request of length bytes.
func (d *deferredCopy) recordCommit(length int64) {
	d.attemptCount, d.remainingLength = 0, d.remainingLength-uint64(length)
	d.input.OffIn, d.input.OffOut = d.input.OffIn+uint64(length), d.input.OffOut+uint64(length)
}

func (c *kernelCache) takeDeferredCopy(threadID uint32) deferredCopy {
	value, _ := c.deferredCopies.LoadAndDelete(threadID)
	deferred, _ := value.(deferredCopy)
	return deferred
}

// expectsStores reports whether the ordinary reply to a copy is worth avoiding. The first page fault can come at any time.
func (c nodeCache) expectsStores(threadID uint32, offset, length int64) bool {
	if !c.isWritablyOpen() || !hasPartialPage(offset, length) {
		return false
	}
	if c.mayHaveDirtyPages() {
		return true
	}
	if !c.server.kernel.MapsDirectFiles || roundUpToPage(offset) == offset && offset+length >= c.sizes.GetLastSize() {
		return false
	}
	if fitsInPipe(length) {
		return true // It needs no short count.
	}
	isMapped, _ := caller.HasWritableSharedMapping(threadID, c.server.connection.device, c.node.inode)
	return isMapped
}

func fitsInPipe(length int64) bool { return length <= int64((pipePageCount-1)*os.Getpagesize()) }

// shortenCopy returns the part of a copy that either has only whole pages, or takes one WRITE request.
// The kernel can end the call after any of those, so a longer part could be committed beyond the count that it returns.
func shortenCopy(offset, length int64) int64 {
	if fitsInPipe(length) {
		return length
	}
	if headLength := roundUpToPage(offset) - offset; headLength > 0 {
		return headLength
	}
	return length - length%int64(os.Getpagesize())
}

// planCopy returns how many of length bytes to copy for input, and whether that is left to a WRITE request.
func (c nodeCache) planCopy(ctx context.Context, input *fuse.CopyFileRangeIn, source *node, length int64) (_ int64, isDeferred bool, _ error) {
	s, previous := c.server, c.takeDeferredCopy(input.Pid)
	c.deferredCopies.Delete(copyDestination{input.Pid, input.FhOut, input.OffOut})
	offset := int64(input.OffOut)
	if !c.expectsStores(input.Pid, offset, length) {
		return length, false, nil
	}
	if !fitsInPipe(length) {
		// The kernel has limited length by a cached size, which can be too high.
		attributes, err := s.fileSystem.GetAttributes(ctx, source.inode)
		if err != nil {
			return 0, false, err
		}
		length = min(length, max(1, attributes.Size-int64(input.OffIn)))
	}
	if length = shortenCopy(offset, length); !hasPartialPage(offset, length) {
		return length, false, nil
	}
	call, isInspectable := s.inspector.FindCopy(input.Pid)
	deferred := deferredCopy{input: *input, call: call, sourceVersion: source.cache.getAdmittedVersion(), remainingLength: input.Len, attemptCount: 1}
	deferred.input.InHeader, deferred.input.Len = fuse.InHeader{}, uint64(length)
	if !isInspectable {
		return length, c.deferUninspectedCopy(&deferred, input.Pid), nil
	}
	if previous.input == deferred.input && previous.attemptCount > 0 {
		if deferred.attemptCount += previous.attemptCount; deferred.attemptCount > maxCopyAttemptCount {
			if c.mayHaveDirtyPages() {
				// After this error, programs copy with read and write.
				return 0, false, fmt.Errorf("signals have restarted a copy into a mapped page of inode %#x %d times: %w", c.node.inode, maxCopyAttemptCount, syscall.EINVAL)
			}
			return length, false, nil
		}
		// The next attempt then finds no page to write back first.
		s.connection.invalidateInterval(c.node.id, pageInterval{offset, offset + length})
	}
	c.deferredCopies.Store(input.Pid, deferred)
	return length, true, nil
}

// compareWithSource reports whether w has the current bytes of the source of deferred, and returns their version.
func (w *directWrite) compareWithSource(ctx context.Context, deferred *deferredCopy, source *fs.File) (isEqual bool, _ fs.ContentVersion, _ error) {
	data := make([]byte, w.request.Length)
	view, err := source.OpenViewWithoutReadahead(ctx, int64(deferred.input.OffIn), int64(len(data)))
	if err != nil {
		return false, fs.ContentVersion{}, err
	}
	defer view.Close()
	length, err := view.ReadAt(ctx, data, int64(deferred.input.OffIn))
	return bytes.Equal(data[:length], w.request.Data), view.GetContentVersion(), err
}

// serveDeferredCopy reports false unless w is a request of a deferred copy. The first commits it, and any other ends the call.
func (w *directWrite) serveDeferredCopy() (isCopy bool, _ error) {
	s, threadID, offset := w.server, w.request.ThreadID, w.request.Offset
	value, hasCopy := w.cache.deferredCopies.Load(threadID)
	deferred, _ := value.(deferredCopy)
	if !hasCopy || deferred.input.FhOut != w.input.Fh || int64(deferred.input.OffOut) != offset || uint64(w.request.Length) > deferred.remainingLength {
		err := w.checkUninspectedCopy()
		return err != nil, err
	}
	source := s.files.find(deferred.input.FhIn)
	if source == nil || !s.inspector.IsCopyInProgress(&deferred.call) {
		return false, nil
	}
	length := min(int64(deferred.input.Len), int64(w.request.Length))
	ctx := s.beginRequest(length)
	ctx.header = &w.input.InHeader
	defer s.endRequest(ctx, ctx.header)
	if deferred.attemptCount == 0 {
		w.request.Length = 0
		return true, nil
	}
	s.flushOtherNodes(w.handle)
	length, err := w.handle.fenceByProcess(threadID).CopyRange(ctx, getWriteCredentials(w.input), source.file, int64(deferred.input.OffIn), offset, length)
	deferred.recordCommit(length)
	w.cache.deferredCopies.Store(threadID, deferred)
	// The source can have shrunk since the kernel read it.
	if w.request.Length = int(length); err != nil || length == 0 {
		return true, err
	}
	return true, w.completeChange()
}
