package mount

// After the reply to a copy, the kernel discards every page that the copy touches, with the stores
// to the rest of its first and last page (__fuse_copy_file_range). After EOPNOTSUPP it discards none,
// and copies with WRITE requests. So a copy that could lose a store commits as usual, but then
// replies EOPNOTSUPP, and those requests are acknowledged like the later ones of a large write.

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

func (s *server) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, destination := s.files.find(input.FhIn), s.files.find(input.FhOut)
	if source == nil || destination == nil {
		return 0, fuse.EBADF
	}
	if destination.transaction.Load() != nil {
		// The kernel then copies with WRITE requests, which join the transaction.
		return 0, fuse.ENOTSUP
	}
	cache, offset, length := s.getCache(destination.node), int64(input.OffOut), int64(min(input.Len, uint64(caller.MaxCallLength)))
	var call caller.Call
	var isInspectable bool
	if cache.isWritablyOpen() {
		call, isInspectable = s.inspector.FindCopy(input.Pid)
	}
	if !isInspectable && cache.mayDiscardStores(offset, length) {
		return 0, fuse.ENOTSUP
	}
	ctx := s.beginRequest(length)
	ctx.header = &input.InHeader
	defer s.endRequest(ctx, &input.InHeader)
	defer cache.lockedRequests.beginRequest().endRequest()
	s.flushOtherNodes(source)
	s.flushOtherNodes(destination)
	length, err := destination.fenceByProcess(input.Pid).CopyRange(ctx, getCredentials(&input.InHeader), source.file, int64(input.OffIn), offset, length)
	if length > 0 {
		err = cache.completeChange(ctx, input.Pid, offset+length)
	}
	if err == nil && length > 0 && isInspectable && cache.mayDiscardStores(offset, length) && !isInterrupted(interrupt) {
		s.splitCalls.put(input.Pid, &splitCall{call: call, handleID: input.FhOut, nextOffset: offset, endOffset: offset + length})
		return 0, fuse.ENOTSUP
	}
	return uint32(length), s.getRequestStatus(ctx, err)
}

// isInterrupted reports whether the caller has a signal. The kernel would then send no WRITE request, and restart the committed call.
func isInterrupted(interrupt <-chan struct{}) bool {
	select {
	case <-interrupt:
		return true
	default:
		return false
	}
}

// mayDiscardStores reports whether a page that can be dirty has bytes both within and outside a copy of length bytes to offset.
func (c *kernelCache) mayDiscardStores(offset, length int64) bool {
	return c.mayHaveDirtyPages() && (roundUpToPage(offset) != offset || roundUpToPage(offset+length) != offset+length)
}
