package mount_test

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The writes outnumber the background slots, and the refresh after each needs one for a dirty page.
func TestAsynchronousWritesLeaveASlotForWriteback(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const writeCount, length = 200, 100
		path, pageLength := mounts[0]+"/file", os.Getpagesize()
		expected := append([]byte{0}, generateBytes(pageLength+writeCount*length-1)...)
		writeFile(t, path, make([]byte, len(expected)))
		descriptor := openFile(t, path, unix.O_RDWR|unix.O_DIRECT)
		mapping := mapFile(t, descriptor, pageLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		var requests []asyncRequest
		for offset := pageLength; offset < len(expected); offset += length {
			requests = append(requests, asyncRequest{descriptor: descriptor, data: expected[offset:][:length], offset: int64(offset), isWrite: true})
		}
		var contextID uintptr
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, writeCount, uintptr(unsafe.Pointer(&contextID)), 0)
		require.Zero(t, errno)
		for range 3 {
			expected[0]++
			copy(mapping, expected)
			for _, result := range submitAIO(t, contextID, requests...)() {
				assert.Equal(t, length, result)
			}
		}
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, path, expected)
	})
}
