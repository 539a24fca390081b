package mount

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxGapCount exceeds the number of requests that the kernel has outstanding.
const maxGapCount = 256

// extension describes the last requests that one handle has stored past the cached size without a known call.
// The kernel raises that size only when a call ends, and the requests of an asynchronous call arrive in any order.
type extension struct {
	handle *fileHandle
	time   time.Time
	// timeout is that of the requests that can follow.
	timeout time.Duration
	// size is the end of the highest request, which another of its call can follow only if mayContinue.
	size        int64
	mayContinue bool
	// gaps holds the holes that the requests have left, which the earlier requests of their calls will fill.
	gaps []gap
}

type span struct{ offset, endOffset int64 }

// gap is the hole before the request with requestID. The kernel numbers the requests of a call in order, and those of a later call higher.
type gap struct {
	span
	requestID uint64
}

// findExtensionLocked returns the extension of handle, or nil.
func (s *appendState) findExtensionLocked(handle *fileHandle) *extension {
	if s.extension.handle != handle || time.Since(s.extension.time) > s.extension.timeout {
		return nil
	}
	return &s.extension
}

// getExtension returns the extension of handle without its gaps, or the zero value.
func (s *appendState) getExtension(handle *fileHandle) extension {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.findExtensionLocked(handle); found != nil {
		return extension{size: found.size, mayContinue: found.mayContinue}
	}
	return extension{}
}

// recordExtension follows the commit of w. formerSize is the size that the file had, or the offset of w if that is unknown.
func (s *appendState) recordExtension(w *directWrite, formerSize int64, isConditional bool) {
	handle, stored := w.handle, w.getSpan()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &s.extension
	if s.findExtensionLocked(handle) == nil || isConditional && formerSize != current.size {
		*current = extension{handle: handle, timeout: w.server.getRequestTimeout(0)}
	}
	if current.time = time.Now(); stored.endOffset > current.size {
		current.size, current.mayContinue = stored.endOffset, stored.endOffset-stored.offset >= caller.MinFragmentLength
	}
	if stored.offset-formerSize >= caller.MinFragmentLength {
		current.gaps = append(current.gaps[max(0, len(current.gaps)-maxGapCount):], gap{span{formerSize, stored.offset}, w.input.Unique})
	}
	if isConditional {
		s.removeAmbiguousSizesLocked(func(a *ambiguousSize) bool { return !a.mayNotBlock && a.newSize == stored.endOffset })
	}
}

// fillsGap reports whether w is within a gap that a later request has left.
func (s *appendState) fillsGap(w *directWrite) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, filled := s.findExtensionLocked(w.handle), w.getSpan()
	return current != nil && slices.ContainsFunc(current.gaps, func(hole gap) bool {
		return w.input.Unique < hole.requestID && hole.offset <= filled.offset && filled.endOffset <= hole.endOffset
	})
}

// endExtension follows a failure or a truncation, after which an append can begin within the extension.
func (s *appendState) endExtension() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.extension = extension{}
}
