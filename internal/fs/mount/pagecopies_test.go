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
	mapper := startMapperProcess(t)
	writeFile(t, mountPoint+"/input", []byte("!"))
	input := mapper.openFile(t, mountPoint+"/input", unix.O_RDONLY|unix.O_DIRECT)
	descriptor, mapping := openFile(t, mountPoint+"/file", unix.O_RDWR), mapper.mapForWriting(t, mountPoint+"/file", 2*mebibyte)
	file.repeatUntilNoLapse(t, started.GetFileSystem(), func() func() {
		writeAt(t, descriptor, []byte("?"), 0)
		request, release := blockNextCall(t, &hooks.beforeRead)
		waitForCount := mapping.getInterval(0, 1).startAsynchronousRead(t, input)
		request.wait(t, "asynchronous read")
		assert.Equal(t, mapping.length, len(mapping.loadBytes(t)))
		waitUntil(t, "the copies are within the limit", func() bool { return started.CountPageCopies() <= smallCopyLimit })
		release()
		assert.Equal(t, 1, waitForCount())
		stored := readAt(t, descriptor, 1, 0)
		return func() { assert.Equal(t, "!", string(stored)) }
	})
}

func TestStoresAndRemoteWritesToPagesWithSpilledCopiesAllSurvive(t *testing.T) {
	requireWritableMappings(t)
	file, expected := startRemoteFile(t), generateBytes(2*mebibyte)
	file.mount.LimitPageCopies(smallCopyLimit)
	file.write(t, expected, 0)
	mapping := startMapperProcess(t).mapForWriting(t, file.path, len(expected))
	mapping.requireBytes(t, expected)
	for offset := 0; offset < len(expected); offset += 32 * os.Getpagesize() {
		expected[offset]++
		mapping.storeByte(t, offset, expected[offset])
	}
	for offset := 1; offset < len(expected); offset += 64 * os.Getpagesize() {
		expected[offset]++
		file.write(t, expected[offset:][:1], int64(offset))
	}
	mapping.requireBytes(t, expected)
	require.NoError(t, mapping.syncStores())
	requireContent(t, file.path, expected)
}

func TestFaultWithoutSpaceForItsCopyFailsUntilPagesAreEvicted(t *testing.T) {
	requireWritableMappings(t)
	file, expected := startRemoteFile(t), generateBytes(4*mebibyte)
	file.mount.LimitPageCopies(smallCopyLimit)
	file.mount.SetSpillDirectory(t.TempDir() + "/missing")
	file.write(t, expected, 0)
	mapping := startMapperProcess(t).mapForWriting(t, file.path, len(expected))
	descriptor := openFile(t, file.path, unix.O_RDWR)
	expected[0]++
	mapping.storeByte(t, 0, expected[0])
	file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
		length := len(mapping.loadBytes(t))
		return func() { require.Less(t, length, mapping.length) }
	})
	require.NoError(t, mapping.syncStores())
	requireContent(t, file.path, expected)

	require.NoError(t, unix.Ftruncate(descriptor, 0))
	waitUntil(t, "the copies of the evicted pages are freed", func() bool { return file.mount.CountPageCopies() <= smallCopyLimit })
	require.NoError(t, unix.Ftruncate(descriptor, int64(len(expected))))
	mapping.getInterval(mapping.length-1, 1).requireBytes(t, []byte{0})
}
