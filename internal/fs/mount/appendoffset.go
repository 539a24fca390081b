package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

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
	// lowest is a lower bound of the offsets.
	lowest int64
	// latest is the cached size once the calls in progress have succeeded, unless the kernel has discarded a reply.
	latest int64
	// retainedSize is the size that the kernel still caches if a short page read has not lowered it, or 0.
	retainedSize int64
	// replaced holds the last values of latest that the mount has replaced, oldest first. Its elements never change.
	replaced []replacedSize
	// ambiguous holds the sizes that were replaced while an append may have been using them. Its elements never change.
	ambiguous []*ambiguousSize
}

type replacedSize struct {
	size int64
	time time.Time
}

// ambiguousSize is a former cached size at which an append may have begun of which a request has yet to arrive.
type ambiguousSize struct {
	size int64
	// newSize has replaced size. It is unknown if mayNotBlock.
	newSize int64
	// mayNotBlock reports that the submitter of that append may have continued. See appendrace.go.
	mayNotBlock bool
	// expiryTime is zero while the append may still hold the inode lock. appendState.mutex guards it.
	expiryTime time.Time
	// barrierID, unless it is 0, exceeds the ID of every request of that append. See appendbarrier.go.
	barrierID atomic.Uint64
	// delaysStats reports that waitForAppendBarriers waits for the barrier or the expiry.
	delaysStats atomic.Bool
	// followsTimeout reports that the raise has waited for the inode lock in vain.
	followsTimeout atomic.Bool
}

// selectForRequest omits the ambiguous sizes that cannot be those of the request with requestID.
func (o appendOffsets) selectForRequest(requestID uint64) appendOffsets {
	o.ambiguous = slices.DeleteFunc(slices.Clone(o.ambiguous), func(a *ambiguousSize) bool {
		barrierID := a.barrierID.Load()
		return barrierID != 0 && requestID > barrierID
	})
	return o
}

func (o appendOffsets) listAmbiguousSizes() (sizes []int64) {
	for _, ambiguous := range o.ambiguous {
		sizes = append(sizes, ambiguous.size)
	}
	return sizes
}

// selectSince omits the sizes that were replaced until startTime.
func (o appendOffsets) selectSince(startTime time.Time) appendOffsets {
	for len(o.replaced) > 0 && !o.replaced[0].time.After(startTime) {
		o.replaced = o.replaced[1:]
	}
	return o
}

func (o appendOffsets) listRecentSizes() (sizes []int64) {
	for _, replaced := range o.replaced {
		if replaced.size >= o.lowest {
			sizes = append(sizes, replaced.size)
		}
	}
	return sizes
}

// precedesEveryAppend reports whether no outstanding append can have a request at offset.
func (o appendOffsets) precedesEveryAppend(offset int64) bool {
	return offset < o.lowest && !slices.ContainsFunc(o.ambiguous, func(a *ambiguousSize) bool { return a.size <= offset })
}

// mayBeUnblockedAppend reports whether a request at offset can be part of an append whose submitter has continued.
func (o appendOffsets) mayBeUnblockedAppend(offset int64) bool {
	return slices.ContainsFunc(o.ambiguous, func(a *ambiguousSize) bool { return a.mayNotBlock && caller.MayBeginRequest(offset-a.size) })
}

// appendState follows the appendOffsets of one node.
type appendState struct {
	// unknownWriteLock serializes the writes of unknown intent, from their check of the offsets to recordExtension.
	unknownWriteLock sync.Mutex
	// hasUnknownWriter reports such a write, or an open for writing from outside the PID namespace.
	hasUnknownWriter atomic.Bool

	mutex   sync.Mutex
	hasSize bool
	offsets appendOffsets
	// undecidedCount counts the requests in service that may be one of several of an append, and whose call is not known.
	undecidedCount int
	extension      extension
	lastProbe      capabilityProbe
	lastUpdateTime time.Time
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
	s.removeAmbiguousSizesLocked(func(a *ambiguousSize) bool { return !a.expiryTime.IsZero() && time.Now().After(a.expiryTime) })
}

func (s *appendState) removeAmbiguousSizesLocked(isRemoved func(*ambiguousSize) bool) {
	if slices.ContainsFunc(s.offsets.ambiguous, isRemoved) {
		s.offsets.ambiguous = slices.DeleteFunc(slices.Clone(s.offsets.ambiguous), isRemoved)
	}
}

// recordSize must be called before the kernel can set its cached size to size.
func (s *appendState) recordSize(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offsets.retainedSize = 0
	s.replaceSizeLocked(size)
}

// recordFirstSize is recordSize for a reply whose size the kernel discards, unless it creates its inode or that size has been recorded.
func (s *appendState) recordFirstSize(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasSize {
		s.replaceSizeLocked(size)
	}
}

// recordLowering must precede a short page read, after which the kernel can lower its cached size to size.
func (s *appendState) recordLowering(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size < s.offsets.latest {
		s.offsets.retainedSize = max(s.offsets.retainedSize, s.offsets.latest)
		s.replaceSizeLocked(size)
	}
}

// recordRaise must be called before the mount raises the cached size to at least size.
func (s *appendState) recordRaise(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOwnGrowth := size <= s.extension.size && time.Since(s.extension.time) < recentSizeDuration
	if s.undecidedCount > 0 && size > s.offsets.latest && !isOwnGrowth {
		s.offsets.ambiguous = append(s.offsets.ambiguous,
			&ambiguousSize{size: s.offsets.latest, newSize: size, expiryTime: time.Now().Add(recentSizeDuration)})
	}
	s.replaceSizeLocked(max(size, s.offsets.latest))
}

// recordUnlockedRaise precedes a raise without the inode lock. recordUnlock must follow.
func (s *appendState) recordUnlockedRaise(expectsBarrier bool) *ambiguousSize {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ambiguous := &ambiguousSize{size: s.offsets.latest, mayNotBlock: true}
	ambiguous.delaysStats.Store(expectsBarrier)
	s.offsets.ambiguous = append(s.offsets.ambiguous, ambiguous)
	return ambiguous
}

// recordUnlock follows the end of the call that held the inode lock during the raise from ambiguous.
func (s *appendState) recordUnlock(ambiguous *ambiguousSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ambiguous.expiryTime = time.Now().Add(recentSizeDuration)
}

func (s *appendState) replaceSizeLocked(size int64) {
	if offsets := &s.offsets; !s.hasSize {
		s.hasSize, *offsets = true, appendOffsets{lowest: size, latest: size}
	} else if size != offsets.latest {
		if size < min(offsets.latest, s.extension.size) && s.undecidedCount == 0 {
			s.extension = extension{} // A truncation has removed its bytes.
		}
		offsets.replaced = append(offsets.replaced, replacedSize{offsets.latest, time.Now()})
		offsets.lowest, offsets.latest = min(offsets.lowest, size), size
		s.expireSizesLocked()
	}
}

// recordGrowth precedes a reply after which the kernel raises its cached size to size.
func (s *appendState) recordGrowth(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offsets.latest = max(s.offsets.latest, size)
}

// revertGrowth records that the successful requests of a failed call have left the cached size
// at size, unless the mount has changed that since it was estimated as formerSize.
func (s *appendState) revertGrowth(formerSize, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.offsets.latest == formerSize && size < formerSize {
		s.replaceSizeLocked(size)
	}
}

// recordLowerBound records that every later append begins at size or above, unless the mount lowers the cached size.
// A successful request of an asynchronous call proves no such bound: the kernel keeps its size if another one fails.
func (s *appendState) recordLowerBound(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offsets.lowest = max(s.offsets.lowest, min(size, s.offsets.latest))
}

// recordKnownCall follows a known call that holds the inode lock, and so excludes every append that blocks.
func (s *appendState) recordKnownCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeAmbiguousSizesLocked(func(a *ambiguousSize) bool { return !a.mayNotBlock })
}

func (s *appendState) addUndecidedCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.undecidedCount += delta
}

// readCachedSize returns the kernel's cached size, or estimate if the mount cannot open the node.
func (c nodeCache) readCachedSize(estimate int64) (size int64, isExact bool) {
	var status unix.Statx_t
	if !c.callOwnMount(&ownCall{}, unix.O_PATH, func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	}) {
		return estimate, false
	}
	return int64(status.Size), true
}
