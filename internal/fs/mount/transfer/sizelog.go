package transfer

import (
	"cmp"
	"slices"
	"sync"
)

// maxIntervalCount bounds the memory of a SizeLog.
const maxIntervalCount = 64

// SizeLog holds every size that an outstanding call can have read from one kernel inode. The zero value is empty.
//
// An append and a rollback read the cached size under the inode lock, and then send a request. The mount changes that
// size without the lock, so no size is dropped until a holder of the lock proves that no such request is outstanding.
type SizeLog struct {
	mutex sync.Mutex
	// intervals holds the sizes in the order in which they were recorded. The oldest are merged into one interval.
	intervals        []sizeInterval
	lastEvent        sizeEvent
	hasUnknownWriter bool
}

type sizeInterval struct{ minSize, maxSize int64 }

func (i sizeInterval) hasSize(size int64) bool { return i.minSize <= size && size <= i.maxSize }

// sizeEvent is a request that tells the origin of the truncation that follows it.
type sizeEvent int

const (
	eventNone sizeEvent = iota
	eventFailedWrite
	eventTruncationProbe
)

// RecordSize must precede each reply or notification after which the kernel can cache size.
func (h *SizeLog) RecordSize(size int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addSizeLocked(size)
}

func (h *SizeLog) addSizeLocked(size int64) {
	added := sizeInterval{size, size}
	h.intervals = append(slices.DeleteFunc(h.intervals, func(interval sizeInterval) bool { return interval == added }), added)
	if len(h.intervals) > maxIntervalCount {
		first, second := h.intervals[0], h.intervals[1]
		h.intervals = slices.Replace(h.intervals, 0, 2, sizeInterval{min(first.minSize, second.minSize), max(first.maxSize, second.maxSize)})
	}
}

// RecordUpdate must precede the successful reply to a SETATTR, whose caller holds the inode lock and then caches size.
func (h *SizeLog) RecordUpdate(size int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastEvent = eventNone
	h.settleLocked(size)
}

// Settle drops the sizes that precede cachedSize, which has been read from the kernel
// while the inode lock was held by the mount, or for a request that it has yet to answer.
func (h *SizeLog) Settle(cachedSize int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.settleLocked(cachedSize)
}

// settleLocked keeps the sizes that were recorded after size, because the kernel may have yet to apply them.
func (h *SizeLog) settleLocked(size int64) {
	index := slices.Index(h.intervals, sizeInterval{size, size})
	if index < 0 {
		index = max(0, len(h.intervals)-1)
		h.intervals = slices.Insert(h.intervals, index, sizeInterval{size, size})
	}
	h.intervals = slices.Delete(h.intervals, 0, index)
}

// RecordGrowth must precede the successful reply to an allocation or a copy, whose caller holds the inode lock and then raises the cached size to endOffset.
func (h *SizeLog) RecordGrowth(endOffset int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastEvent = eventNone
	if !slices.ContainsFunc(h.intervals, func(interval sizeInterval) bool { return interval.minSize < endOffset }) {
		return
	}
	h.intervals = slices.DeleteFunc(h.intervals, func(interval sizeInterval) bool { return interval.maxSize <= endOffset })
	for index := range h.intervals {
		h.intervals[index].minSize = max(h.intervals[index].minSize, endOffset)
	}
	h.intervals = slices.Insert(h.intervals, 0, sizeInterval{endOffset, endOffset})
}

func (h *SizeLog) hasSize(size int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.intervals, func(interval sizeInterval) bool { return interval.hasSize(size) })
}

// getMinSize returns 0 for an empty history.
func (h *SizeLog) getMinSize() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.intervals) == 0 {
		return 0
	}
	return slices.MinFunc(h.intervals, func(a, b sizeInterval) int { return cmp.Compare(a.minSize, b.minSize) }).minSize
}

// RecordUnknownWriter records that the inode can get writes whose flags are unreadable.
func (h *SizeLog) RecordUnknownWriter() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasUnknownWriter = true
}

// NeedsSettling reports whether a call of Settle can spare such a write an ErrAmbiguousSize.
func (h *SizeLog) NeedsSettling() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hasUnknownWriter && len(h.intervals) > 1
}

// RecordTruncationProbe records a read of security.capability, which the kernel makes before a program's truncation but not before a rollback.
func (h *SizeLog) RecordTruncationProbe() { h.recordEvent(eventTruncationProbe) }

func (h *SizeLog) recordEvent(event sizeEvent) (previous sizeEvent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, h.lastEvent = h.lastEvent, event
	return previous
}
