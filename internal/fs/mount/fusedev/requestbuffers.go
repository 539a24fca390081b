package fusedev

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// smallDataLength is the most data that a small buffer holds.
	smallDataLength = 1 << 20
	// A request of over maxCopiedLength bytes keeps its large buffer, unless maxKeptBufferCount large buffers are in use.
	maxCopiedLength    = 32 << 10
	maxKeptBufferCount = 16
)

// requestBuffers supplies the memory of a connection's requests. The kernel refuses a reader whose buffer is too
// short for the longest WRITE. With 32 MiB each, 2,000 blocked callers would take 64 GiB of address space, which
// counts against RLIMIT_AS and strict overcommit. So a request moves to a small buffer if it fits there with its reply.
type requestBuffers struct {
	large, small bufferPool
}

func newRequestBuffers(maxRequestLength int) *requestBuffers {
	return &requestBuffers{
		large: bufferPool{bufferLength: max(maxRequestLength, smallDataLength) + messageOverhead},
		small: bufferPool{bufferLength: smallDataLength + messageOverhead},
	}
}

// shrinkBuffer returns the buffer in which to serve the request of requestLength bytes that the large buffer holds.
func (r *requestBuffers) shrinkBuffer(large *messageBuffer, requestLength int) *messageBuffer {
	request := large.memory[:requestLength]
	fitsSmallBuffer := max(requestLength-messageOverhead/2, getReadLength(request)) <= smallDataLength
	isWorthCopying := requestLength <= maxCopiedLength || r.large.usedCount.Load() > maxKeptBufferCount
	if r.large.bufferLength == r.small.bufferLength || !fitsSmallBuffer || !isWorthCopying {
		return large
	}
	small, err := r.small.acquireBuffer()
	if err != nil {
		return large
	}
	large.release(copy(small.memory, request))
	return small
}

func (r *requestBuffers) close() {
	r.large.close()
	r.small.close()
}

// getReadInput returns nil unless request is a READ.
func getReadInput(request []byte) *fuse.ReadIn {
	if getHeader(request).Opcode != opcodeRead {
		return nil
	}
	return (*fuse.ReadIn)(unsafe.Pointer(&request[0]))
}

// getReadLength returns 0 unless request is a READ. The reply to every other request fits a small buffer.
func getReadLength(request []byte) int {
	if input := getReadInput(request); input != nil {
		return int(input.Size)
	}
	return 0
}

// limitListingLength keeps the reply to a READDIR within a small buffer. The kernel bounds it only by the page count.
func limitListingLength(request []byte) {
	if opcode := getHeader(request).Opcode; opcode == opcodeReadDir || opcode == opcodeReadDirPlus {
		input := (*fuse.ReadIn)(unsafe.Pointer(&request[0]))
		input.Size = min(input.Size, smallDataLength)
	}
}

func getHeader(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }
