package caller

import (
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// MaxRequestLength is the kernel's default bound on a READ or WRITE request.
const MaxRequestLength = 1 << 20

// IsFullRequest reports whether a request of length bytes can be followed by another from the same buffer segment.
func IsFullRequest(length int) bool { return length > MaxRequestLength-os.Getpagesize() }

// MayBeginRequest reports whether a request can begin at position in a buffer of one segment.
func MayBeginRequest(position int64) bool {
	return position == 0 || position > 0 && IsFullRequest(int((position-1)%MaxRequestLength+1))
}

// Intent is what a caller's submissions show of a write request for which FindCall has found no call.
type Intent struct {
	// IsPositional reports that the caller chose the offset of the request.
	IsPositional bool
	// IsNoBlockedAppend reports that the caller is not blocked in an append that contains the request.
	IsNoBlockedAppend bool
	// Append is the whole append of which the request is any part, and FirstOffsets are the offsets at which it can begin.
	Append       *Call
	FirstOffsets []int64
	// IsAmbiguous reports that submissions with different effects contain the request.
	IsAmbiguous bool
	// HasAppendFlag reports that a call with RWF_APPEND may be the source of the request.
	HasAppendFlag bool
	// UsesRing reports that the source may be an entry of an io_uring that is no longer readable.
	UsesRing bool
}

// FindIntent searches the submissions of a thread for the source of request. mayBeginAppend
// reports whether the kernel may have chosen an offset for the first byte of an append.
func (i *Inspector) FindIntent(request Request, mayBeginAppend func(offset int64) bool) (Intent, error) {
	intent, err := i.searchSubmissions(request, mayBeginAppend)
	intent.IsAmbiguous = intent.IsAmbiguous || intent.IsPositional && intent.Append != nil
	if err != nil || intent.IsAmbiguous {
		intent.IsPositional, intent.IsNoBlockedAppend, intent.Append = false, false, nil
	}
	return intent, ignoreNotInspectable(err)
}

func (i *Inspector) searchSubmissions(request Request, mayBeginAppend func(offset int64) bool) (intent Intent, _ error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if IsDenied(err) || ignoreNotInspectable(err) != nil {
		return intent, err
	} else if err != nil {
		return Intent{IsNoBlockedAppend: !request.IsAppend}, nil
	}
	switch blockedCall.number {
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return Intent{IsPositional: !request.IsAppend}, nil // These refuse a file with O_APPEND.
	case unix.SYS_PWRITEV2:
		intent.HasAppendFlag = blockedCall.arguments[5]&unix.RWF_APPEND != 0
	}
	submissions, usesRing, err := listSubmissions(request.ThreadID, blockedCall)
	if intent.UsesRing = usesRing; err == nil && len(submissions) > 0 {
		intent, err = i.matchSubmissions(intent, request, submissions, mayBeginAppend)
	}
	// Without a ring, every call that could be appending has been seen.
	intent.IsNoBlockedAppend = !usesRing && !intent.HasAppendFlag && !request.IsAppend
	return intent, err
}

// matchSubmissions adds to intent what every submission that contains request shows.
func (i *Inspector) matchSubmissions(intent Intent, request Request, submissions []submission, mayBeginAppend func(offset int64) bool) (Intent, error) {
	sizeLimit, err := i.readFileSizeLimit(request.ThreadID)
	if err != nil {
		return intent, err
	}
	for _, candidate := range submissions {
		isAppend := isAppendWith(request, candidate.flags)
		calls, err := matchSubmission(request, candidate, isAppend, sizeLimit)
		if err != nil {
			return intent, err
		}
		for firstOffset, call := range calls {
			intent.IsPositional = intent.IsPositional || !isAppend
			intent.HasAppendFlag = intent.HasAppendFlag || candidate.flags&unix.RWF_APPEND != 0
			if !isAppend || !mayBeginAppend(firstOffset) || verifyData(request, call.segments, request.Offset-firstOffset, request.Length) != nil {
				continue
			}
			if intent.Append != nil && !intent.Append.hasSameData(call, request) {
				intent.IsAmbiguous = true
				return intent, nil
			}
			intent.Append, intent.FirstOffsets = call, append(intent.FirstOffsets, firstOffset)
		}
	}
	return intent, nil
}

// hasSameData compares two calls that both contain request. Either buffer may have been freed.
func (c *Call) hasSameData(other *Call, request Request) bool {
	if c.Length != other.Length {
		return false
	}
	if c.Length == int64(request.Length) || slices.Equal(c.segments, other.segments) {
		return true
	}
	// The other requests are recognized by their lengths.
	if !slices.Equal(c.listRequestLengths(), other.listRequestLengths()) {
		return false
	}
	piece := request
	for position, length := range splitIntoRequests(c.segments, c.Length) {
		piece.Data = make([]byte, length)
		if readSegments(c.threadID, sliceSegments(c.segments, position, len(piece.Data)), piece.Data) != nil || verifyData(piece, other.segments, position, len(piece.Data)) != nil {
			return false
		}
	}
	return true
}

func (c *Call) listRequestLengths() (lengths []int64) {
	for _, length := range splitIntoRequests(c.segments, c.Length) {
		lengths = append(lengths, length)
	}
	return lengths
}

// matchSubmission returns the ways in which candidate can contain request, by the offset of its first byte.
func matchSubmission(request Request, candidate submission, isAppend bool, sizeLimit int64) (map[int64]*Call, error) {
	hasOffset := !isAppend && candidate.offset != currentPosition
	if candidate.isRead || candidate.isTruncation || hasOffset && candidate.offset > request.Offset {
		return nil, nil
	}
	segments, err := candidate.listSegments(request.ThreadID)
	if err != nil {
		return nil, err
	}
	calls := map[int64]*Call{}
	for position, length := range splitIntoRequests(segments, math.MaxInt64) {
		firstOffset := request.Offset - position
		if min(length, sizeLimit-request.Offset) != int64(request.Length) || hasOffset && firstOffset != candidate.offset {
			continue
		}
		err := verifyData(request, segments, position, comparedLength)
		if err == nil && !candidate.hasFixedFile {
			err = verifyFile(request, candidate.descriptor)
		}
		if ignoreNotInspectable(err) != nil {
			return nil, err
		} else if err != nil {
			continue
		}
		call := &Call{
			Length: min(sumLengths(segments), sizeLimit-firstOffset), IsAppend: isAppend,
			threadID: request.ThreadID, isWrite: true, segments: segments,
		}
		if call.Length == int64(request.Length) {
			call.firstData = request.Data
		}
		calls[firstOffset] = call
	}
	return calls, nil
}

// Contains reports whether request has the offset and the length of one of those of Intent.Append c.
// It does not read the buffer, which may have changed since the call was committed.
func (c *Call) Contains(request Request, firstOffsets []int64) bool {
	for position, length := range splitIntoRequests(c.segments, c.Length) {
		if length == int64(request.Length) && slices.Contains(firstOffsets, request.Offset-position) {
			return true
		}
	}
	return false
}

// splitIntoRequests yields the position and the length of each request for the first
// maxLength bytes of segments, as fuse_get_user_pages in the kernel fills them.
func splitIntoRequests(segments []unix.RemoteIovec, maxLength int64) func(yield func(position, length int64) bool) {
	return func(yield func(position, length int64) bool) {
		pageSize, endPosition := os.Getpagesize(), min(sumLengths(segments), maxLength)
		for position := int64(0); position < endPosition; {
			length, freePageCount := 0, MaxRequestLength/pageSize
			for _, segment := range sliceSegments(segments, position, int(min(endPosition-position, MaxRequestLength))) {
				pageOffset := int(segment.Base % uintptr(pageSize))
				segmentLength := min(segment.Len, freePageCount*pageSize-pageOffset)
				length += segmentLength
				if freePageCount -= (pageOffset + segmentLength + pageSize - 1) / pageSize; freePageCount == 0 {
					break
				}
			}
			if !yield(position, int64(length)) {
				return
			}
			position += int64(length)
		}
	}
}
