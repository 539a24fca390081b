package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// A replaced size stays recent for recentSizeDuration, which far exceeds the time that a request waits in the kernel.
	recentSizeDuration = time.Second
	maxRecentSizeCount = 256
)

// appendOffsets describes the offsets that the kernel may have chosen for an outstanding append.
// It chooses its cached size, and then holds the inode lock, so only the mount changes that size.
type appendOffsets struct {
	// lowest and highest bound the offsets.
	lowest, highest int64
	// latest is the cached size, unless the kernel has discarded a reply.
	latest int64
	// writtenSize is latest after the last write.
	writtenSize int64
	// replaced holds the last values of latest that the mount has replaced, oldest first. Its elements never change.
	replaced []replacedSize
}

type replacedSize struct {
	size int64
	time time.Time
}

func (o appendOffsets) isPossible(offset int64) bool {
	return o.lowest <= offset && offset <= o.highest
}

func (o appendOffsets) isRecent(offset int64) bool {
	return offset == o.latest || offset >= o.lowest && slices.ContainsFunc(o.replaced, func(replaced replacedSize) bool { return replaced.size == offset })
}

// isLikely is isPossible without the offsets that have been within the file for a while.
func (o appendOffsets) isLikely(offset int64) bool {
	return o.isRecent(offset) || o.latest < offset && offset <= o.highest
}

// mayFollowLatest reports whether a request of an append that begins at o.latest, and at no other recent size, can have offset.
func (o appendOffsets) mayFollowLatest(offset int64) bool {
	return offset == o.latest || caller.IsFullRequest(int(offset-o.latest)) &&
		!slices.ContainsFunc(o.replaced, func(replaced replacedSize) bool { return replaced.size >= o.lowest && replaced.size != o.latest })
}

// appendState follows the appendOffsets of one node.
type appendState struct {
	// unknownWriteLock serializes the writes of unknown intent, from their check of the offsets to recordWrite.
	unknownWriteLock sync.Mutex

	mutex   sync.Mutex
	hasSize bool
	offsets appendOffsets
}

func (s *appendState) getOffsets() appendOffsets {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expireSizesLocked()
	return s.offsets
}

func (s *appendState) expireSizesLocked() {
	replaced := s.offsets.replaced
	for len(replaced) > maxRecentSizeCount || len(replaced) > 0 && time.Since(replaced[0].time) > recentSizeDuration {
		replaced = replaced[1:]
	}
	s.offsets.replaced = replaced
}

// recordSize must be called before the kernel can set its cached size to size.
func (s *appendState) recordSize(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceSizeLocked(size)
}

// recordRaise must be called before the mount raises the cached size to at least size.
func (s *appendState) recordRaise(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceSizeLocked(max(size, s.offsets.latest))
}

func (s *appendState) replaceSizeLocked(size int64) {
	if offsets := &s.offsets; !s.hasSize {
		s.hasSize, *offsets = true, appendOffsets{lowest: size, highest: size, latest: size}
	} else if size != offsets.latest {
		offsets.replaced = append(offsets.replaced, replacedSize{offsets.latest, time.Now()})
		offsets.lowest, offsets.highest, offsets.latest = min(offsets.lowest, size), max(offsets.highest, size), size
		s.expireSizesLocked()
	}
}

// recordGrowth precedes a reply after which the kernel raises its cached size to size.
func (s *appendState) recordGrowth(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offsets.latest, s.offsets.highest = max(s.offsets.latest, size), max(s.offsets.highest, size)
}

// recordWrite follows a request that has written up to endOffset, and that arrived when the offsets were initial.
func (s *appendState) recordWrite(endOffset int64, initial appendOffsets) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offsets := &s.offsets
	// An asynchronous write within the cached size does not raise a size that was lowered meanwhile.
	if endOffset > initial.latest {
		offsets.latest = max(offsets.latest, endOffset)
	}
	offsets.writtenSize = offsets.latest
	offsets.lowest, offsets.highest = max(offsets.lowest, min(endOffset, offsets.latest)), max(offsets.highest, endOffset)
}
