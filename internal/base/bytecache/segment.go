package bytecache

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
)

const (
	// SegmentBytes is the unit of allocation and eviction, and the length of the longest interval.
	SegmentBytes = 4 << 20
	// maxSpareCount evicted segments await their reuse, which saves the kernel from zeroing new pages.
	maxSpareCount = 2
)

// segment is guarded by Cache.mutex.
type segment[Key comparable] struct {
	// memory is nil after the eviction.
	memory       *buffer.Buffer
	filledLength int
	entries      []*entry[Key]
	// hitBytes is what the segment has served. Each of its turns for eviction halves it.
	hitBytes int
}

// hasRoom accepts nil.
func (s *segment[Key]) hasRoom(length int) bool {
	return s != nil && s.memory != nil && s.filledLength+length <= SegmentBytes
}

// entry is the interval [offset, endOffset) of a stream, at segmentOffset in segment.
type entry[Key comparable] struct {
	key               Key
	offset, endOffset int64
	segment           *segment[Key]
	segmentOffset     int
}

// segmentAllocator maps the memory of segments.
type segmentAllocator struct {
	spares chan []byte
	tasks  *concurrent.Group
	// isPreparing is set during prepareSpare.
	isPreparing atomic.Bool
}

// allocateMemory returns nil if the kernel refuses the mapping.
func (a *segmentAllocator) allocateMemory() *buffer.Buffer {
	var memory []byte
	select {
	case memory = <-a.spares:
	default:
		if memory = mapSegment(); memory == nil {
			return nil
		}
	}
	if len(a.spares) == 0 && !a.isPreparing.Swap(true) {
		a.tasks.StartTask(a.prepareSpare)
	}
	return buffer.Wrap(memory, a.freeMemory)
}

// mapSegment returns nil after a failure.
func mapSegment() []byte {
	memory, err := unix.Mmap(-1, 0, SegmentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // It fails only if the kernel has no huge pages.
	return memory
}

// prepareSpare populates the next segment. A reader would otherwise wait
// for those page faults, which take milliseconds on some virtual machines.
func (a *segmentAllocator) prepareSpare() {
	defer a.isPreparing.Store(false)
	if memory := mapSegment(); memory != nil {
		_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) // After a failure, the first use takes the faults.
		a.freeMemory(memory)
	}
}

func (a *segmentAllocator) freeMemory(memory []byte) {
	select {
	case a.spares <- memory:
	default:
		_ = unix.Munmap(memory) // Only a wrong address fails.
	}
}

// freeSpares must not run during an allocation.
func (a *segmentAllocator) freeSpares() {
	for len(a.spares) > 0 {
		_ = unix.Munmap(<-a.spares) // Only a wrong address fails.
	}
}
