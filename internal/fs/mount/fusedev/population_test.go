package fusedev

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// countAbsentBytes returns the length of the pages of the reading buffers that a request would fault in, and the number of those buffers.
func countAbsentBytes(t *testing.T, connection *Connection) (length, bufferCount int) {
	for _, buffer := range connection.buffers.large.listBuffers() {
		flags := make([]byte, (len(buffer.memory)+os.Getpagesize()-1)/os.Getpagesize())
		if buffer.isReading.Load() {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&buffer.memory[0])), uintptr(len(buffer.memory)), uintptr(unsafe.Pointer(&flags[0])))
			assert.Zero(t, errno)
			length, bufferCount = length+bytes.Count(flags, []byte{0})*os.Getpagesize(), bufferCount+1
		}
	}
	return length, bufferCount
}

// K13
func TestBuffersOfReadersArePopulatedUntilRelease(t *testing.T) {
	const length = 4 * smallDataLength
	connection := startConnection(t, Options{MaxRequestLength: length}, newEmptyHandler())
	openEmptyFile(t, connection)
	waitForReaders := func(isExpected func(absentLength, bufferCount int) bool) {
		waitUntil(t, "the readers have the expected pages", func() bool {
			absentLength, bufferCount := countAbsentBytes(t, connection)
			return bufferCount > 0 && isExpected(absentLength, bufferCount)
		})
	}
	isUnpopulated := func(absentLength, bufferCount int) bool { return absentLength > bufferCount*length*9/10 }
	isPopulated := func(absentLength, _ int) bool { return absentLength == 0 }
	waitForReaders(isUnpopulated)
	release := connection.PopulateBuffers(emptyFileNodeID, length)
	waitForReaders(isPopulated)
	openEmptyFile(t, connection)
	waitForReaders(isPopulated)
	release()
	waitForReaders(func(absentLength, bufferCount int) bool {
		connection.RetrievePages(emptyFileNodeID, 0, 0) // A worker can have been about to read during the release.
		return isUnpopulated(absentLength, bufferCount)
	})
}
