package mount_test

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// smallCopyLimit is a number of page copies that one readahead exceeds.
const smallCopyLimit = 64

// The read has pinned the pages of its buffer, and fills them only at its reply (N16).
func TestAsynchronousReadIntoMappingSurvivesTheLimitOfPageCopies(t *testing.T) {
	requireWritableMappings(t)
	file, hooks, mountPoint := startRemoteFile(t), &growingFile{}, createMountPoint(t)
	started := startMountWith(t, mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		hooks.RawFileSystem = handler
		return hooks
	}), openFileSystem(t, file.cluster), mountPoint)
	started.LimitPageCopies(smallCopyLimit)
	file.write(t, generateBytes(2*mebibyte), 0)
	writeFile(t, mountPoint+"/input", []byte("!"))
	input := openFile(t, mountPoint+"/input", unix.O_RDONLY|unix.O_DIRECT)
	descriptor, mapping := mapForWriting(t, mountPoint+"/file", 2*mebibyte)
	file.repeatUntilNoLapse(t, started.GetFileSystem(), func() func() {
		writeAt(t, descriptor, []byte("?"), 0)
		request, release := blockNextCall(t, &hooks.beforeRead)
		hooks.calls.Go(func() { assert.Equal(t, 1, runAIO(t, asyncRequest{descriptor: input, data: mapping[:1]})) })
		request.wait(t, "asynchronous read")
		assert.NoError(t, loadInKernel(t, mapping))
		waitUntil(t, "the copies are within the limit", func() bool { return started.CountPageCopies() <= smallCopyLimit })
		release()
		hooks.calls.Wait()
		stored := readAt(t, descriptor, 1, 0)
		return func() { assert.Equal(t, "!", string(stored)) }
	})
}

func TestStoresAndRemoteWritesToPagesWithSpilledCopiesAllSurvive(t *testing.T) {
	requireWritableMappings(t)
	file, expected := startRemoteFile(t), generateBytes(2*mebibyte)
	file.mount.LimitPageCopies(smallCopyLimit)
	file.write(t, expected, 0)
	_, mapping := mapForWriting(t, file.path, len(expected))
	requireMapped(t, expected, mapping)
	for offset := 0; offset < len(expected); offset += 32 * os.Getpagesize() {
		expected[offset]++
		copyInKernel(t, mapping[offset:][:1], expected[offset:][:1])
	}
	for offset := 1; offset < len(expected); offset += 64 * os.Getpagesize() {
		expected[offset]++
		file.write(t, expected[offset:][:1], int64(offset))
	}
	requireMapped(t, expected, mapping)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, file.path, expected)
}

// copyMappingProgram copies its mapping up to the first failed fault. The kernel repeats that
// fault under the mmap_lock of its process, which must therefore not be the process that serves the mount.
const copyMappingProgram = `
import errno, mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
output = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
print(flush=True)
for _ in sys.stdin:
    try:
        length = os.pwrite(output, mapping, 0)
    except OSError as error:
        assert error.errno == errno.EFAULT, error
        length = 0
    print("short" if length < len(mapping) else "whole", end="", flush=True)
`

func TestFaultWithoutSpaceForItsCopyFailsUntilPagesAreEvicted(t *testing.T) {
	requireWritableMappings(t)
	file, expected := startRemoteFile(t), generateBytes(4*mebibyte)
	file.mount.LimitPageCopies(smallCopyLimit)
	file.mount.SetSpillDirectory(t.TempDir() + "/missing")
	file.write(t, expected, 0)
	copyMapping := startMappingProgram(t, copyMappingProgram, len("short"), file.path, t.TempDir()+"/copy")
	descriptor, mapping := mapForWriting(t, file.path, len(expected))
	expected[0]++
	copyInKernel(t, mapping[:1], expected[:1])
	file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
		result := string(copyMapping())
		return func() { require.Equal(t, "short", result) }
	})
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, file.path, expected)

	require.NoError(t, unix.Ftruncate(descriptor, 0))
	waitUntil(t, "the copies of the evicted pages are freed", func() bool { return file.mount.CountPageCopies() <= smallCopyLimit })
	require.NoError(t, unix.Ftruncate(descriptor, int64(len(expected))))
	require.NoError(t, loadInKernel(t, mapping[len(mapping)-1:]))
}
