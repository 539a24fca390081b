package mount

// The kernel does not advance the file position after an asynchronous FUSE transfer.
// io_uring calls at offset -1 would then overwrite each other, or read the same bytes
// forever. No reply can move the position, so the call that would repeat one fails.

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
// position. The requests of a longer call arrive in any order, so such a call fails without a repetition.
func (s *server) claimPosition(handle *fileHandle, request caller.Request, fileFlags uint32) (usesPosition bool, _ error) {
	if !isAsynchronous(fileFlags) {
		return false, nil
	}
	use, err := s.inspector.FindPositionUse(request, &handle.position.ringHistory)
	if err != nil || use == caller.PositionUnused {
		return false, err
	}
	if use == caller.PositionUsedOnce && handle.position.usedPosition.Swap(request.Offset+1) != request.Offset+1 {
		return true, nil
	}
	err = fmt.Errorf("the kernel would not advance the file position past offset %d: %w", request.Offset, getRingRefusal())
	s.countAndLog(&s.refusedRequestCount, "refused an io_uring call at offset -1", err)
	return false, err
}
