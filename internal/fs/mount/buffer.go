package mount

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxResidentBytes bounds the pages that the buffers of all workers keep between requests.
	maxResidentBytes = 16 << 20
	// minResidentBytes of each buffer are always kept, so that small messages cause no page fault.
	minResidentBytes = 4 << 10
)

// messageBuffer is the mapping of one worker.
type messageBuffer struct {
	memory []byte
	// residentBytes is the buffer's part of totalResidentBytes, and follows its first minResidentBytes.
	residentBytes      int64
	totalResidentBytes *atomic.Int64
}

// recordUse follows a request and a reply of length bytes in all. It frees their pages if they exceed the limit.
func (b *messageBuffer) recordUse(length int) {
	growth := int64(length) - minResidentBytes - b.residentBytes
	if growth <= 0 {
		return
	}
	if b.totalResidentBytes.Add(growth) <= maxResidentBytes {
		b.residentBytes += growth
		return
	}
	b.totalResidentBytes.Add(-growth)
	discardPages(b.memory[minResidentBytes+b.residentBytes:])
}

// close counts the pages until they are unmapped, for which hundreds of workers may be waiting.
func (b *messageBuffer) close() {
	_ = unix.Munmap(b.memory) // Only a wrong address fails.
	b.totalResidentBytes.Add(-b.residentBytes)
}

// discardPages frees the pages that lie wholly within memory, which then read as zeros.
func discardPages(memory []byte) {
	pageSize := os.Getpagesize()
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % uintptr(pageSize))
	if length := (len(memory) - start) / pageSize * pageSize; length > 0 {
		_ = unix.Madvise(memory[start:start+length], unix.MADV_DONTNEED) // A failure only keeps the pages.
	}
}
