// Package buffer provides reused, reference-counted byte buffers that are
// aligned for direct I/O. One buffer carries a payload from the socket to the
// disk, or from a caller to three sockets, without a copy.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment divides the address and the capacity of every buffer.
const Alignment = 4096

// pools[n] holds buffers with a capacity of Alignment<<n bytes.
var pools [32]sync.Pool

// Buffer is a byte slice with a reference count. A buffer that is never
// released is collected like any other memory.
type Buffer struct {
	data           []byte
	referenceCount atomic.Int32
}

// Allocate returns a buffer of length bytes with one reference. Its content is arbitrary.
func Allocate(length int) *Buffer {
	poolIndex := getPoolIndex(length)
	buffer, _ := pools[poolIndex].Get().(*Buffer)
	if buffer == nil {
		buffer = &Buffer{data: allocateAligned(Alignment << poolIndex)}
	}
	buffer.data = buffer.data[:length]
	buffer.referenceCount.Store(1)
	return buffer
}

func getPoolIndex(length int) int {
	return bits.Len(uint(max(length, 1)-1) / Alignment)
}

func allocateAligned(capacity int) []byte {
	memory := make([]byte, capacity+Alignment)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % Alignment)
	return memory[padding : padding+capacity : padding+capacity]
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
	case referenceCount == 0:
		pools[getPoolIndex(cap(b.data))].Put(b)
	case referenceCount < 0:
		panic("buffer: Release without a reference")
	}
}
