package caller

import (
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// PositionUse tells whether a request is part of an io_uring call at the file position.
type PositionUse int

// The uses of the file position.
const (
	// PositionUnused also stands for a request that another call explains, or none.
	PositionUnused PositionUse = iota
	// PositionUsedOrUnrelated is PositionUsedOnce for a thread whose own system call can have made the request instead.
	PositionUsedOrUnrelated
	// PositionUsedOnce is a call of one request that is not full.
	PositionUsedOnce
	// PositionUsedByLongCall is a call that can have several requests.
	PositionUsedByLongCall
	// PositionUsedAgain is a call that follows one at the same offset, which may have used the position too.
	PositionUsedAgain
)

var (
	aioCalls = []int64{unix.SYS_IO_SUBMIT, unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS}
	// otherTransferCalls make or await requests for which FindCall finds no call.
	otherTransferCalls = append([]int64{unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_EXECVE, unix.SYS_EXECVEAT}, aioCalls...)
)

// FindPositionUse searches the rings of a thread for the source of request. fileFlags and history are those of its open file.
func (i *Inspector) FindPositionUse(request Request, fileFlags uint32, history *RingHistory) (use PositionUse, _ error) {
	if request.ThreadID == 0 || !request.IsWrite && request.Length < MinFragmentLength && i.isBlockedInRead(request) {
		return PositionUnused, nil
	}
	submissions, ringInodes, err := listRingSubmissions(request.ThreadID)
	if err != nil || len(ringInodes) == 0 {
		return PositionUnused, ignoreNotInspectable(err)
	}
	hasUsedPosition := i.recordPositionRings(request, submissions, ringInodes)
	readCall := sync.OnceValues(func() (systemCall, error) { return i.readSystemCall(request.ThreadID) })
	isInRing := func() bool {
		blockedCall, err := readCall()
		return err == nil && (blockedCall.isRingWorker || blockedCall.number == unix.SYS_IO_URING_ENTER)
	}
	var others, matches []submission
	for _, candidate := range submissions {
		switch {
		case candidate.isTruncation || candidate.isRead == request.IsWrite:
		case candidate.offset != currentPosition || isAppendWith(request, candidate.flags):
			others = append(others, candidate)
		case candidate.isRead && candidate.hasFixedFile && !isInRing():
			// Only its length is evidence for such an entry, which may be of any file.
		default:
			candidateUse := candidate.findUse(request)
			if candidateUse == PositionUnused && candidate.mayHaveUnknownBuffer(request) && !i.isBlockedInAIO(request.ThreadID) {
				candidateUse = PositionUsedOnce
			}
			if use = max(use, candidateUse); candidateUse != PositionUnused {
				matches = append(matches, candidate)
			}
		}
	}
	explainsRequest := func(other submission) bool { return other.findUse(request) != PositionUnused }
	if use == PositionUnused {
		// With O_DIRECT, a local filesystem does not advance the position either, so no program relies on that.
		if request.IsAppend || !hasUsedPosition && (fileFlags&unix.O_DIRECT != 0 || !hasPolledRing(request.ThreadID)) || slices.ContainsFunc(others, explainsRequest) {
			return use, nil
		}
		// A thread that does not block has submitted its request too.
		if _, err := readCall(); (isInRing() || err != nil) && isAtFilePosition(request) {
			return PositionUsedOnce, nil
		}
		return use, nil
	}
	others = slices.DeleteFunc(others, func(other submission) bool { return !explainsRequest(other) })
	if slices.ContainsFunc(others, func(other submission) bool { return isAppendWith(request, other.flags) }) {
		return PositionUnused, nil
	}
	// Their positions fit. An earlier entry with an explicit offset that fits too may have completed.
	verifiedMatches := slices.DeleteFunc(slices.Clone(matches), func(match submission) bool { return match.hasFixedFile })
	if request.IsWrite || len(verifiedMatches) > 0 {
		hasNewMatch, hasNewOther := history.recordMatches(matches, request.Offset), history.recordMatches(others, request.Offset)
		if hasNewOther && !hasNewMatch {
			return PositionUnused, nil
		} else if len(others) > 0 && !hasNewOther {
			use = PositionUsedAgain
		}
	}
	if use != PositionUsedAgain && slices.ContainsFunc(others, func(other submission) bool { return !slices.ContainsFunc(verifiedMatches, other.mayPrecede) }) {
		return PositionUnused, nil
	}
	if blockedCall, err := readCall(); use == PositionUsedOnce && err == nil && slices.Contains(otherTransferCalls, blockedCall.number) {
		return PositionUsedOrUnrelated, nil
	}
	return use, nil
}

// mayPrecede reports false if s has been submitted after other.
func (s submission) mayPrecede(other submission) bool {
	return s.ringInode != other.ringInode || s.laterEntryCount >= other.laterEntryCount
}

func (i *Inspector) isBlockedInAIO(threadID uint32) bool {
	blockedCall, err := i.readSystemCall(threadID)
	return err == nil && slices.Contains(aioCalls, blockedCall.number)
}

// isBlockedInRead applies the test of FindCall, which does not inspect a short read.
func (i *Inspector) isBlockedInRead(request Request) bool {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return false
	}
	arguments, err := decodeTransfer(request.ThreadID, blockedCall)
	return blockedCall.number == unix.SYS_EXECVE || err == nil && !arguments.isWrite && sumLengths(arguments.segments) == int64(request.Length)
}

// mayHaveUnknownBuffer reports whether s, which uses the file position, begins at request, and its entry may not show its buffer.
// The program can reuse a vector after the submission, and IOSQE_BUFFER_SELECT needs no length.
func (s submission) mayHaveUnknownBuffer(request Request) bool {
	return !s.hasFixedFile && (s.isVector || s.isRead && s.length == 0) && isAtPositionOf(request, s.descriptor)
}

// findUse returns PositionUnused unless s can contain request. The length and the bytes are the only
// evidence for a registered file, whose inode and position /proc does not show.
func (s submission) findUse(request Request) PositionUse {
	firstOffset, hasOffset := s.offset, s.offset != currentPosition && !isAppendWith(request, s.flags)
	if hasOffset && firstOffset > request.Offset || !s.hasFixedFile && verifyFile(request, s.descriptor) != nil {
		return PositionUnused
	}
	if !hasOffset && !s.hasFixedFile && !isAppendWith(request, s.flags) {
		position, err := transfer{descriptor: s.descriptor, offset: currentPosition}.readOffset(request.ThreadID)
		if firstOffset, hasOffset = position, true; err != nil {
			return PositionUnused
		}
	}
	segments, _ := s.listSegments(request.ThreadID)
	if len(segments) == 0 && hasOffset && firstOffset == request.Offset {
		return PositionUsedOnce // The program has freed the vector.
	}
	for position, length := range splitIntoRequests(segments, math.MaxInt64) {
		// The kernel shortens a read at the end of the file.
		hasLength := length == int64(request.Length) || s.isRead && length > int64(request.Length) && hasOffset
		if !hasLength || hasOffset && firstOffset+position != request.Offset || verifyData(request, segments, position, comparedLength) != nil {
			continue
		}
		if length < sumLengths(segments) || IsFullRequest(int(length)) {
			return PositionUsedByLongCall
		}
		return PositionUsedOnce
	}
	return PositionUnused
}
