package caller

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// match is one way in which a submission can contain a request.
type match struct {
	submission
	segments []unix.RemoteIovec
	// position is the position of the request in segments, and callLength the number of bytes that the kernel requests in total.
	position, callLength int64
	isAppend             bool
	// isPrefix reports that an unreadable page follows the request, which would otherwise be too short for the submission.
	isPrefix bool
}

// findSubmittedWrite completes single, an asynchronous write, from the one submission that explains request.
// Otherwise it leaves IsIntentKnown false.
func (i *Inspector) findSubmittedWrite(request Request, blockedCall systemCall, single Call) (Call, error) {
	matches, err := i.listMatches(request, blockedCall)
	if slices.ContainsFunc(matches, func(m match) bool { return !m.isPrefix }) {
		matches = slices.DeleteFunc(matches, func(m match) bool { return m.isPrefix })
	}
	if err != nil || len(matches) == 0 {
		return single, err
	}
	found, call := matches[0], single
	if slices.ContainsFunc(matches[1:], func(other match) bool { return !i.hasSameEffect(request, found, other) }) {
		return single, nil
	}
	call.IsIntentKnown, call.IsAppend = true, found.isAppend
	if found.isAppend {
		call.Length, call.segments = found.callLength, found.segments
	}
	if call.Length > single.Length {
		call.completedCallCount, err = i.readCompletedCallCount(&call)
	}
	// A ring entry can be that of a completed call, whose buffer the program may change.
	if request.DropsData && call.Source == SourceAIO && len(matches) == 1 {
		call.segments, call.firstData = sliceSegments(found.segments, found.position, int(call.Length)), nil
	}
	return call, err
}

// listMatches returns the ways in which the submissions of a thread in blockedCall can contain request.
func (i *Inspector) listMatches(request Request, blockedCall systemCall) (matches []match, _ error) {
	submissions, err := listSubmissions(request.ThreadID, blockedCall)
	for _, candidate := range submissions {
		if err == nil && candidate.isWrite == request.IsWrite {
			matches, err = i.appendMatches(matches, request, candidate)
			err = ignoreNotInspectable(err)
		}
	}
	return matches, ignoreNotInspectable(err)
}

// appendMatches adds the ways in which candidate can contain request. Only the first request of an append matches.
func (i *Inspector) appendMatches(matches []match, request Request, candidate submission) ([]match, error) {
	isAppend := isAppendWith(request, candidate.flags)
	hasOffset := !isAppend && candidate.offset != currentPosition
	if hasOffset && candidate.offset > request.Offset || isAppend && !request.MayAppend {
		return matches, nil
	}
	segments, err := candidate.listSegments(request.ThreadID)
	if err != nil {
		return matches, err
	}
	for position, length := range i.limits.splitCall(segments) {
		isLaterPartOfAppend := isAppend && position > 0
		hasOtherOffset := hasOffset && candidate.offset+position != request.Offset
		if length < request.Length || isLaterPartOfAppend || hasOtherOffset {
			continue
		}
		found := match{submission: candidate, segments: segments, position: position, isAppend: isAppend}
		if err := i.verifyMatch(request, &found); err == nil {
			matches = append(matches, found)
		} else if !errors.Is(err, ErrNotInspectable) {
			return matches, err
		}
	}
	return matches, nil
}

// verifyMatch compares the file, the data and the length, and sets callLength and isPrefix.
func (i *Inspector) verifyMatch(request Request, found *match) (err error) {
	if !found.hasFixedFile {
		if err := verifyFile(request, found.descriptor); err != nil {
			return err
		}
	}
	data := request.Data
	if !found.isAppend {
		data = data[:min(len(data), comparedLength)]
	}
	if err := verifyData(request.ThreadID, found.segments, found.position, data); err != nil {
		return err
	}
	if found.callLength, err = i.limitCallLength(request, request.Offset-found.position, sumLengths(found.segments)); err != nil {
		return err
	}
	found.isPrefix = i.limits.getRequestLength(found.segments, found.position, found.callLength) != request.Length
	if found.isPrefix && isReadable(request.ThreadID, found.segments, found.position+int64(request.Length)) {
		return newUnrelatedCallError(request.ThreadID, "length")
	}
	return nil
}

// hasSameEffect reports whether it does not matter which of two matches is the source of request.
func (i *Inspector) hasSameEffect(request Request, first, second match) bool {
	if !first.isAppend || !second.isAppend {
		return first.isAppend == second.isAppend
	}
	if first.callLength != second.callLength {
		return false
	}
	if slices.Equal(first.segments, second.segments) {
		return true
	}
	for position := int64(request.Length); position < first.callLength; position += pieceLength {
		piece := make([]byte, min(pieceLength, first.callLength-position))
		err := readSegments(request.ThreadID, sliceSegments(first.segments, position, len(piece)), piece)
		if err != nil || verifyData(request.ThreadID, second.segments, position, piece) != nil {
			return false
		}
	}
	return true
}
