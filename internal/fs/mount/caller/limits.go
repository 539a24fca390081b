package caller

import (
	"iter"
	"os"

	"golang.org/x/sys/unix"
)

// RequestLimits are the bounds at which the kernel splits a read or write call into requests.
type RequestLimits struct {
	// MaxLength is max_read and max_write of the connection.
	MaxLength int
	// MaxPageCount is its max_pages. Each buffer segment takes one slot for each page that it touches.
	MaxPageCount int
}

// segmentPageCount bounds the slots that partial pages add to a call: one at each end of each segment.
const segmentPageCount = 2 * maxSegmentCount

// NewRequestLimits returns the limits with which only maxLength splits a call, whatever its segments.
func NewRequestLimits(maxLength int) RequestLimits {
	return RequestLimits{MaxLength: maxLength, MaxPageCount: maxLength/os.Getpagesize() + segmentPageCount}
}

// MayBeReached reports whether the kernel may have ended a request of length bytes because of the limits.
func (l RequestLimits) MayBeReached(length int) bool {
	mayFillSlots := length >= l.MaxPageCount && length/os.Getpagesize()+segmentPageCount >= l.MaxPageCount
	return length >= l.MaxLength || mayFillSlots
}

// getRequestLength returns the length of the request at position in a call of callLength
// bytes from segments, as fuse_get_user_pages in the kernel fills it.
func (l RequestLimits) getRequestLength(segments []unix.RemoteIovec, position, callLength int64) (length int) {
	pageSize, freePageCount := os.Getpagesize(), l.MaxPageCount
	for _, segment := range sliceSegments(segments, position, int(min(callLength-position, int64(l.MaxLength)))) {
		pageOffset := int(segment.Base % uintptr(pageSize))
		segmentLength := min(segment.Len, freePageCount*pageSize-pageOffset)
		length += segmentLength
		if freePageCount -= (pageOffset + segmentLength + pageSize - 1) / pageSize; freePageCount == 0 {
			break
		}
	}
	return length
}

// splitCall yields the position and the length of each request of a call from segments.
func (l RequestLimits) splitCall(segments []unix.RemoteIovec) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		for position, callLength := int64(0), sumLengths(segments); position < callLength; {
			length := l.getRequestLength(segments, position, callLength)
			if !yield(position, length) {
				return
			}
			position += int64(length)
		}
	}
}
