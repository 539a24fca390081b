package mount_test

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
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

// mapRingEntries makes the inspection of each asynchronous request read the memory of this process.
func mapRingEntries(t *testing.T) []byte {
	const submissionsOffset = 0x10000000
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(new(ringParameters))), 0)
	require.Zero(t, errno)
	entries, err := unix.Mmap(int(descriptor), submissionsOffset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Munmap(entries), unix.Close(int(descriptor)) })
	return entries
}

// mmap holds the mmap_lock, which the inspection of each write needs, and waits for writebacks that need a slot.
func TestMmapOfDirtyFileEndsWhileItsProcessHoldsEverySlot(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		stored, written := generateBytes(16*os.Getpagesize()), generateBytes(mount.MaxBackgroundRequestCount)
		writeFile(t, mounts[0]+"/mapped", make([]byte, len(stored)))
		writeFile(t, mounts[0]+"/written", make([]byte, len(written)))
		mapped, mapping := mapForWriting(t, mounts[0]+"/mapped", len(stored))
		descriptor := openFile(t, mounts[0]+"/written", unix.O_WRONLY|unix.O_DIRECT)
		var requests []asyncRequest
		for offset := range written {
			requests = append(requests, asyncRequest{descriptor: descriptor, data: written[offset:][:1], offset: int64(offset), isWrite: true})
		}
		var contextID uintptr
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(requests)), uintptr(unsafe.Pointer(&contextID)), 0)
		require.Zero(t, errno)
		mapRingEntries(t)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		copy(mapping, stored)
		collectResults := submitAIO(t, contextID, requests...)
		mapFile(t, mapped, len(stored), unix.PROT_READ, unix.MAP_SHARED)
		for _, result := range collectResults() {
			require.Equal(t, 1, result)
		}
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, mounts[1]+"/mapped", stored)
		requireContent(t, mounts[1]+"/written", written)
	})
}
