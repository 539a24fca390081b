package mount

// The kernel does not advance the file position after an asynchronous FUSE transfer.
// io_uring calls at offset -1 would then overwrite each other, or read the same bytes
// forever. No reply can move the position, so the call that would repeat one fails.

import (
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// positionState is the part of a fileHandle that detects a repeated transfer.
type positionState struct {
	// lastOffset is one more than the offset of the last request without a known call that moved any byte, or 0.
	lastOffset atomic.Int64
}

func (p *positionState) recordTransfer(offset int64, length int) {
	if length > 0 {
		p.lastOffset.Store(offset + 1)
	}
}

// checkPosition takes a request without a known call, and the flags of its file. The requests
// of a longer call arrive in any order, so such a call is checked without a repetition.
func (s *server) checkPosition(handle *fileHandle, request caller.Request, fileFlags uint32) error {
	isRepeated := handle.position.lastOffset.Load() == request.Offset+1
	if !isRepeated && !caller.IsFullRequest(request.Length) || !isAsynchronous(fileFlags) {
		return nil
	}
	usesPosition, err := s.inspector.UsesRingAtPosition(request)
	if usesPosition {
		err = fmt.Errorf("the kernel would not advance the file position from %d: %w", request.Offset, syscall.EOPNOTSUPP)
		s.countAndLog(&s.refusedRequestCount, "refused an io_uring call at offset -1", err)
	}
	return err
}
