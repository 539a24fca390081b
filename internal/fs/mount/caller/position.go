package caller

import (
	"golang.org/x/sys/unix"
)

// UsesRingAtPosition reports whether request is the first of an io_uring call at the file position, and of no other.
func (i *Inspector) UsesRingAtPosition(request Request) (usesPosition bool, _ error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err == nil && !blockedCall.isRingWorker && blockedCall.number != unix.SYS_IO_URING_ENTER {
		// A read can outlast io_uring_enter, so only a transfer on this file excludes the ring.
		if arguments, err := decodeTransfer(request.ThreadID, blockedCall); err == nil && verifyFile(request, arguments.descriptor) == nil {
			return false, nil
		}
	} else if IsDenied(err) {
		return false, nil
	}
	submissions, _, err := listRingSubmissions(request.ThreadID)
	for _, candidate := range submissions {
		isRelevant := !candidate.isTruncation && candidate.isRead != request.IsWrite &&
			(candidate.offset == request.Offset || candidate.offset == currentPosition)
		if !isRelevant || !candidate.hasFixedFile && verifyFile(request, candidate.descriptor) != nil {
			continue
		}
		if candidate.offset == request.Offset || isAppendWith(request, candidate.flags) {
			return false, nil
		}
		position, err := transfer{descriptor: candidate.descriptor, offset: currentPosition}.readOffset(request.ThreadID)
		usesPosition = usesPosition || !candidate.hasFixedFile && err == nil && position == request.Offset
	}
	return usesPosition, ignoreNotInspectable(err)
}
