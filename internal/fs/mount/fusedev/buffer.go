package fusedev

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// messageOverhead is the room in a buffer for the headers of a request and its reply.
	messageOverhead = 16 << 10
	// maxResidentBytes bounds, with the length of one buffer, the pages that the buffers of a pool keep between requests.
	maxResidentBytes = 15 << 20
	// minResidentBytes of each buffer are always kept, so that small messages cause no page fault.
	minResidentBytes   = 4 << 10
	maxIdleBufferCount = maxReaderCount + maxSpareCount
)

// bufferPool supplies buffers of one length. They are mappings, which unlike the Go heap cost only the pages that messages have touched.
type bufferPool struct {
	bufferLength  int
	residentBytes atomic.Int64
	// usedCount is the number of buffers that have been acquired and not released.
	usedCount atomic.Int32

	// populatedLength is 0 unless populatorCount calls of Connection.PopulateBuffers are in effect.
	populatedLength atomic.Int64

	mutex       sync.Mutex
	idleBuffers []*messageBuffer
	// buffers is the set of all buffers.
	buffers        map[*messageBuffer]struct{}
	populatorCount int
}

// messageBuffer holds a request and then its reply, of which at most one is large.
type messageBuffer struct {
	pool   *bufferPool
	memory []byte
	// residentBytes is the buffer's part of pool.residentBytes, and follows its first minResidentBytes.
	residentBytes int64
	// isPopulated reports that it can have more pages than that.
	isReading, isPopulated atomic.Bool
	// mappingMutex guards isUnmapped.
	mappingMutex sync.Mutex
	isUnmapped   bool
}

func (p *bufferPool) acquireBuffer() (*messageBuffer, error) {
	buffer := p.takeIdleBuffer()
	if buffer == nil {
		memory, err := unix.Mmap(-1, 0, p.bufferLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
		if err != nil {
			return nil, fmt.Errorf("map a buffer of %d bytes: %w", p.bufferLength, err)
		}
		// A header would otherwise take 2 MiB. The call fails only if the kernel has no huge pages.
		_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
		buffer = &messageBuffer{pool: p, memory: memory}
		p.addBuffer(buffer)
	}
	p.usedCount.Add(1)
	return buffer, nil
}

func (p *bufferPool) addBuffer(buffer *messageBuffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.buffers == nil {
		p.buffers = map[*messageBuffer]struct{}{}
	}
	p.buffers[buffer] = struct{}{}
}

// takeIdleBuffer returns nil if there is none.
func (p *bufferPool) takeIdleBuffer() (buffer *messageBuffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.idleBuffers) - 1; lastIndex >= 0 {
		buffer, p.idleBuffers = p.idleBuffers[lastIndex], p.idleBuffers[:lastIndex]
	}
	return buffer
}

// addIdleBuffer reports false if the pool has enough.
func (p *bufferPool) addIdleBuffer(buffer *messageBuffer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleBuffers) == maxIdleBufferCount {
		return false
	}
	if p.populatorCount == 0 || len(p.idleBuffers) >= maxReaderCount {
		buffer.depopulate()
	}
	p.idleBuffers = append(p.idleBuffers, buffer)
	return true
}

// close follows the release of every buffer.
func (p *bufferPool) close() {
	for buffer := p.takeIdleBuffer(); buffer != nil; buffer = p.takeIdleBuffer() {
		buffer.unmap()
	}
}

// release follows messages of usedLength bytes in all. It frees their pages if they exceed the limit of the pool.
func (b *messageBuffer) release(usedLength int) {
	p := b.pool
	if growth := int64(usedLength) - minResidentBytes - b.residentBytes; growth > 0 {
		if p.residentBytes.Add(growth) <= maxResidentBytes+int64(p.bufferLength) {
			b.residentBytes += growth
		} else {
			// addIdleBuffer frees the pages of a populated buffer.
			if p.residentBytes.Add(-growth); !b.isPopulated.Load() {
				DiscardPages(b.memory[minResidentBytes+b.residentBytes:])
			}
		}
	}
	p.usedCount.Add(-1)
	if !p.addIdleBuffer(b) {
		b.unmap()
	}
}

// unmap counts the pages until they are unmapped, for which hundreds of workers may be waiting.
func (b *messageBuffer) unmap() {
	b.pool.mutex.Lock()
	delete(b.pool.buffers, b)
	b.pool.mutex.Unlock()
	b.mappingMutex.Lock()
	defer b.mappingMutex.Unlock()
	b.isUnmapped = true
	_ = unix.Munmap(b.memory) // Only a wrong address fails.
	b.pool.residentBytes.Add(-b.residentBytes)
}

// DiscardPages frees the pages that lie wholly within memory, a part of a request or reply, which then read as zeros.
func DiscardPages(memory []byte) {
	pageSize := os.Getpagesize()
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % uintptr(pageSize))
	if length := (len(memory) - start) / pageSize * pageSize; length > 0 {
		_ = unix.Madvise(memory[start:start+length], unix.MADV_DONTNEED) // A failure only keeps the pages.
	}
}
