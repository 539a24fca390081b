package mount

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBuffersKeepBoundedMemory(t *testing.T) {
	const bufferCount = 2 * maxResidentBytes / messageBufferLength
	var totalResidentBytes atomic.Int64
	var keptBytes int
	t.Cleanup(func() { assert.Zero(t, totalResidentBytes.Load()) })
	for range bufferCount {
		memory, err := unix.Mmap(-1, 0, messageBufferLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		require.NoError(t, err)
		buffer := &messageBuffer{memory: memory, totalResidentBytes: &totalResidentBytes}
		t.Cleanup(buffer.close)
		buffer.recordUse(copy(memory, bytes.Repeat([]byte{1}, maxRequestLength)))
		keptBytes += bytes.Count(memory, []byte{1})
	}
	assert.LessOrEqual(t, keptBytes, maxResidentBytes+bufferCount*os.Getpagesize())
	assert.Greater(t, keptBytes, maxResidentBytes-maxRequestLength)
}
