package fusedev

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBuffersKeepBoundedMemory(t *testing.T) {
	const bufferCount = maxIdleBufferCount
	pool := &bufferPool{bufferLength: smallDataLength + messageOverhead}
	var buffers []*messageBuffer
	for range bufferCount {
		buffer, err := pool.acquireBuffer()
		require.NoError(t, err)
		buffers = append(buffers, buffer)
	}
	var keptBytes int
	for _, buffer := range buffers {
		buffer.release(copy(buffer.memory, bytes.Repeat([]byte{1}, smallDataLength)))
		keptBytes += bytes.Count(buffer.memory, []byte{1})
	}
	assert.LessOrEqual(t, keptBytes, 16<<20+bufferCount*os.Getpagesize())
	assert.Greater(t, keptBytes, 15<<20)
	pool.close()
	assert.Zero(t, pool.residentBytes.Load())
}
