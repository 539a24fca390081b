package mount

// The kernel does not advance the file position after an asynchronous FUSE transfer.
// io_uring calls at offset -1 would then overwrite each other, or read the same bytes
// forever. No reply can move the position, so such a call fails. Only a write that extends the
// file is awaited by the kernel, which can then advance the position, and fails only if it repeats one.

import (
	"fmt"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// positionState is the part of a fileHandle that detects a repeated transfer.
type positionState struct {
	// usedPosition is one more than the offset of the last io_uring call at the file position, or 0.
	usedPosition atomic.Int64
	ringHistory  caller.RingHistory
}

// releasePosition follows a call at position that has moved no byte.
func (p *positionState) releasePosition(position int64) {
	p.usedPosition.CompareAndSwap(position+1, 0)
}

// claimPosition takes a request without a known call, and the flags of its file, and reports whether it uses the file
// position. The requests of a longer call arrive in any order, so such a call always fails.
func (s *server) claimPosition(handle *fileHandle, request caller.Request, fileFlags uint32, isExtension func() bool) (usesPosition bool, _ error) {
	if !isAsynchronous(fileFlags) {
		return false, nil
	}
	use, err := s.inspector.FindPositionUse(request, fileFlags, &handle.position.ringHistory)
	if err != nil || use == caller.PositionUnused {
		return false, err
	}
	mayBeCorrect := use == caller.PositionUsedOrUnrelated || use == caller.PositionUsedOnce && isAlwaysAsynchronous() && isExtension()
	if mayBeCorrect && handle.position.usedPosition.Swap(request.Offset+1) != request.Offset+1 {
		return true, nil
	}
	err = fmt.Errorf("the kernel would not advance the file position past offset %d: %w", request.Offset, getRingRefusal())
	s.countAndLog(&s.refusedRequestCount, "refused an io_uring call at offset -1", err)
	return false, err
}
