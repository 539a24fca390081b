package buffer

import (
	"math/bits"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	slabBytes     = 4 << 20
	slabCount     = 32
	// Smaller buffers carry most messages, and avoid the arena's mutex.
	minArenaCapacity = 256 << 10
)

// arenaMemory is outside the heap, and occupies memory only where it was used.
var arenaMemory [slabCount*slabBytes + hugePageBytes]byte

var sharedArena = newArena(arenaMemory[:])

// arena holds the large buffers on huge pages. A direct transfer of 1 MiB is
// then one segment of one disk request instead of 256 segments of two, and no
// collection discards the pages. See journal/design/huge-page-buffers.md.
//
// It always assigns the lowest free address, so it uses no more memory than
// the recent peak of the demand.
type arena struct {
	memory []byte

	mutex sync.Mutex
	slabs [slabCount]slab
	// usedSlabCount is the number of slabs that may occupy memory.
	usedSlabCount int
	// recentSlabCount is the number of slabs that allocations have needed since the last shrink.
	recentSlabCount int
}

// slab is divided into equal slots while it holds a buffer.
type slab struct {
	slotBytes int
	// usedSlots has one bit for each slot.
	usedSlots uint64
}

func newArena(memory []byte) *arena {
	memory = alignSlice(memory, hugePageBytes)[:slabCount*slabBytes]
	// Without transparent huge pages the advice fails, and the arena has small pages.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return &arena{memory: memory}
}

// allocateBuffer returns nil if capacity, a power of two, is not the size of a
// slot, or if there is no room.
func (a *arena) allocateBuffer(capacity int) *Buffer {
	if capacity < minArenaCapacity || capacity > slabBytes {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for slabIndex := range a.slabs {
		candidate := &a.slabs[slabIndex]
		slotIndex := bits.TrailingZeros64(^candidate.usedSlots)
		if candidate.usedSlots != 0 && (candidate.slotBytes != capacity || slotIndex == slabBytes/capacity) {
			continue
		}
		candidate.slotBytes = capacity
		candidate.usedSlots |= 1 << slotIndex
		a.usedSlabCount = max(a.usedSlabCount, slabIndex+1)
		a.recentSlabCount = max(a.recentSlabCount, slabIndex+1)
		offset := slabIndex*slabBytes + slotIndex*capacity
		return &Buffer{data: a.memory[offset : offset+capacity : offset+capacity], arena: a, arenaOffset: offset}
	}
	return nil
}

func (a *arena) freeSlot(offset int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	owner := &a.slabs[offset/slabBytes]
	owner.usedSlots &^= 1 << (offset % slabBytes / owner.slotBytes)
}

func (a *arena) shrink() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.usedSlabCount > a.recentSlabCount && a.slabs[a.usedSlabCount-1].usedSlots == 0 {
		a.usedSlabCount--
		_ = unix.Madvise(a.memory[a.usedSlabCount*slabBytes:][:slabBytes], unix.MADV_DONTNEED) // A failure only keeps the pages.
	}
	a.recentSlabCount = 0
}

// ShrinkArena frees the memory that no buffer has needed since its last call.
func ShrinkArena() {
	sharedArena.shrink()
}

// GetArenaBytes returns the memory that buffers occupy outside the Go heap.
func GetArenaBytes() int64 {
	sharedArena.mutex.Lock()
	defer sharedArena.mutex.Unlock()
	return int64(sharedArena.usedSlabCount) * slabBytes
}
