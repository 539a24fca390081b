// Package buffer provides reused, reference-counted byte buffers that are
// aligned for direct I/O. One buffer carries a payload from the socket to the
// disk, or from a caller to three sockets, without a copy.
package buffer

import (
	"math/bits"
	"sync/atomic"
	"unsafe"
)

// Alignment divides the address and the capacity of every buffer.
const Alignment = 4096

// Buffer is a byte slice with a reference count. A large buffer that is never
// released keeps its slot in the arena, and later ones use the heap instead.
type Buffer struct {
	data           []byte
	referenceCount atomic.Int32
	// arena is nil if data is on the heap.
	arena       *arena
	arenaOffset int
	// parent owns data if the buffer is a slice.
	parent *Buffer
	// freeMemory is nil unless the buffer is from Wrap.
	freeMemory func([]byte)
}

// Allocate returns a buffer of length bytes with one reference. Its content is arbitrary.
func Allocate(length int) *Buffer {
	if buffer := sharedArena.allocateBuffer(GetCapacity(length)); buffer != nil {
		return buffer.resetState(length)
	}
	return AllocateOnHeap(length)
}

// AllocateOnHeap is Allocate for a buffer that may be dropped without a Release.
func AllocateOnHeap(length int) *Buffer {
	buffer := pools[getPoolIndex(length)].takeBuffer()
	if buffer == nil {
		capacity := GetCapacity(length)
		buffer = &Buffer{data: alignSlice(make([]byte, capacity+Alignment), Alignment)[:capacity:capacity]}
	}
	return buffer.resetState(length)
}

// Wrap returns a buffer with one reference for memory, which must be aligned. Its last Release calls freeMemory.
func Wrap(memory []byte, freeMemory func([]byte)) *Buffer {
	return (&Buffer{data: memory, freeMemory: freeMemory}).resetState(len(memory))
}

func (b *Buffer) resetState(length int) *Buffer {
	b.data = b.data[:length]
	b.referenceCount.Store(1)
	return b
}

// GetCapacity returns the capacity of a buffer of length bytes.
func GetCapacity(length int) int {
	return Alignment << getPoolIndex(length)
}

func getPoolIndex(length int) int {
	return bits.Len(uint(max(length, 1)-1) / Alignment)
}

// alignSlice returns memory from its first address that is a multiple of alignment.
func alignSlice(memory []byte, alignment uintptr) []byte {
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%alignment:]
}

// Bytes returns the content, which is valid until the last Release. A nil buffer has none.
func (b *Buffer) Bytes() []byte {
	if b == nil {
		return nil
	}
	return b.data
}

// Resize sets the length, which must not exceed the capacity.
func (b *Buffer) Resize(length int) {
	b.data = b.data[:length]
}

// Slice returns a buffer with one reference that shares [offset, offset+length) of b, and
// retains b until its release. Direct I/O needs both numbers to be multiples of Alignment.
func (b *Buffer) Slice(offset, length int) *Buffer {
	slice := &Buffer{data: b.data[offset:][:length:length], parent: b.Retain()}
	slice.referenceCount.Store(1)
	return slice
}

// Trim reduces the content to its bytes [offset, offset+length).
func (b *Buffer) Trim(offset, length int) {
	if offset > 0 {
		copy(b.data, b.data[offset:offset+length])
	}
	b.Resize(length)
}

// Retain adds a reference and returns b. It accepts nil.
func (b *Buffer) Retain() *Buffer {
	if b != nil {
		b.referenceCount.Add(1)
	}
	return b
}

// Release removes a reference, and recycles the buffer after the last. It accepts nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch referenceCount := b.referenceCount.Add(-1); {
	case referenceCount == 0 && b.parent != nil:
		b.parent.Release()
	case referenceCount == 0 && b.freeMemory != nil:
		b.freeMemory(b.data[:cap(b.data)])
	case referenceCount == 0 && b.arena != nil:
		b.arena.freeSlot(b.arenaOffset)
	case referenceCount == 0:
		pools[getPoolIndex(cap(b.data))].addBuffer(b)
	case referenceCount < 0:
		panic("buffer: Release without a reference")
	}
}
