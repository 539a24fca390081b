package caller

// These functions serve only kernels that do not advance the offset of an io_uring call. See package transfer.

import (
	"slices"

	"golang.org/x/sys/unix"
)

// MayUseFilePosition reports whether request, whose source is a ring, may be of an entry with offset -1.
func (i *Inspector) MayUseFilePosition(request Request) (bool, error) {
	submissions, err := listRingSubmissions(request.ThreadID)
	if err != nil {
		return false, ignoreNotInspectable(err)
	}
	// The program may have reused the vector of such an entry, so its length and its data are no evidence.
	hasPositionEntry := slices.ContainsFunc(submissions, func(s submission) bool {
		return s.isWrite == request.IsWrite && s.offset == currentPosition && (s.hasFixedFile || verifyFile(request, s.descriptor) == nil)
	})
	hasOffsetEntry := slices.ContainsFunc(submissions, func(s submission) bool { return s.isWrite == request.IsWrite && s.offset == request.Offset })
	// With O_DIRECT, a local filesystem does not advance the position either, so a reused entry is presumed to have had an offset.
	mayBeReusedEntry := !hasOffsetEntry && request.FileFlags&unix.O_DIRECT == 0
	return (hasPositionEntry || mayBeReusedEntry) && mayBeAtFilePosition(request), nil
}

// mayBeAtFilePosition reports whether request begins at the position of a descriptor that its
// thread has of its file. It is also true if there is none, because a ring can hold the file alone.
func mayBeAtFilePosition(request Request) bool {
	descriptors := listDescriptors(request)
	return len(descriptors) == 0 || slices.ContainsFunc(descriptors, func(descriptor uint32) bool {
		position, err := transfer{descriptor: int32(descriptor), offset: currentPosition}.readOffset(request.ThreadID)
		return err == nil && position == request.Offset
	})
}

// Repetition describes the request with which a ring resumes a partly transferred call at its initial offset.
type Repetition struct {
	IsWrite              bool
	Offset               int64
	MinLength, MaxLength int
}

// Matches reports whether request has the direction, the offset and the length of r.
func (r Repetition) Matches(request Request) bool {
	return request.IsWrite == r.IsWrite && request.Offset == r.Offset && r.MinLength <= request.Length && request.Length <= r.MaxLength
}

// ListRepetitions returns the requests that can follow if request, whose source is a ring, transfers only transferredLength bytes.
func (i *Inspector) ListRepetitions(request Request, transferredLength int) (repetitions []Repetition, _ error) {
	matches, err := i.listMatches(request, systemCall{})
	if len(matches) == 0 && transferredLength > 0 {
		repetition := Repetition{request.IsWrite, request.Offset, request.Length - transferredLength, request.Length - transferredLength}
		if request.Length > i.limits.MaxLength-unix.Getpagesize() {
			repetition.MaxLength = i.limits.MaxLength
		}
		return []Repetition{repetition}, err
	}
	for _, found := range matches {
		if endPosition := found.position + int64(transferredLength); endPosition > 0 && !found.isAppend {
			length := i.limits.getRequestLength(found.segments, endPosition, found.callLength)
			repetitions = append(repetitions, Repetition{request.IsWrite, request.Offset - found.position, length, length})
		}
	}
	return repetitions, err
}
