package mount_test

import (
	"os"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func TestUninspectableWriteAtSizeBeforeExpirySucceeds(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	mount.ExpireCachesOf(file.RawFileSystem)
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	writeAt(t, descriptor, []byte("new"), 3)
	writeAt(t, descriptor, []byte("N"), 3)
	file.requireContent(t, []byte("oldNew"))
}

func TestAppendThatExpiryOvertakesOverwritesNothing(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		mount.ExpireCachesOf(file.RawFileSystem)
		file.appendRemotely(t, "remote")
		return fuse.OK
	})
	assert.ErrorIs(t, getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)), unix.ESTALE)
	file.requireContent(t, []byte("oldremote"))
}

// T83
func TestUninspectableAppendSucceedsAfterAnExpiry(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	mount.ExpireCachesOf(file.RawFileSystem)
	require.NoError(t, getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)))
	file.requireContent(t, []byte("oldnew"))
}

func TestUninspectableWriteSucceedsAfterRaiseWithoutInodeLock(t *testing.T) {
	mounts, filter := startSidecarPair(t)
	localPath, remotePath := mounts.getPaths("file")
	descriptor := openFile(t, localPath, unix.O_RDWR|unix.O_CREAT)
	writeAt(t, descriptor, []byte("old"), 0)
	remote := openFile(t, remotePath, unix.O_WRONLY)
	// setxattr holds the inode lock, so the raise times out.
	filter.beforeChange.Store(new(func() { assert.NoError(t, getError(unix.Pwrite(remote, []byte("remote"), 3))) }))
	require.NoError(t, unix.Fsetxattr(descriptor, "user.name", nil, 0))
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	writeAt(t, descriptor, []byte("RE"), 3)
	requireContent(t, remotePath, []byte("oldREmote"))
}

func TestUninspectableWriteSucceedsAfterExpiryAndRemoteAppend(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	mount.ExpireCachesOf(file.RawFileSystem)
	file.appendRemotely(t, "remote")
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	writeAt(t, descriptor, []byte("RE"), 3)
	file.requireContent(t, []byte("oldREmote"))
}

func TestRingOverwriteWithReusedEntrySucceedsAfterOwnExtension(t *testing.T) {
	file, appended := startOutcomeFile(t), []byte("old")
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	require.Equal(t, len(appended), runIOURing(t, asyncRequest{descriptor: descriptor, data: appended, flags: unix.RWF_APPEND, isWrite: true}))
	require.NoError(t, unix.Ftruncate(descriptor, 6))
	// No entry then explains the request.
	word := (*atomic.Uint32)(unsafe.Pointer(&mapFile(t, -1, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)[0]))
	data := unsafe.Slice((*byte)(unsafe.Pointer(word)), len("new"))
	copy(data, "new")
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		word.Store(0)
		return fuse.OK
	})
	require.Equal(t, len(data), runIOURing(t, asyncRequest{descriptor: descriptor, data: data, offset: 3, isWrite: true}))
	file.requireContent(t, []byte("oldnew"))
}

// createAsHiddenUser keeps the mount from finding the descriptor of its caller.
func createAsHiddenUser(t *testing.T, path string, flags int) (descriptor int) {
	runAsUser(t, hiddenUserID, nil, func() { descriptor = openFile(t, path, flags|unix.O_CREAT) })
	return descriptor
}

// overwriteRemoteExtension overwrites the bytes that the second mount has added to a new file with a cached page.
func overwriteRemoteExtension(t *testing.T, mounts mountPair) error {
	localPath, remotePath := mounts.getPaths("file")
	descriptor := createAsHiddenUser(t, localPath, unix.O_RDWR)
	writeAt(t, descriptor, []byte("old"), 0)
	require.NoError(t, getError(unix.Sendfile(openFile(t, os.DevNull, unix.O_WRONLY), descriptor, new(int64), 1)))
	writeAt(t, openFile(t, remotePath, unix.O_WRONLY), []byte("remote"), 3)
	runAsUser(t, hiddenUserID, nil, func() { assert.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t))) })
	return getError(unix.Pwrite(descriptor, []byte("RE"), 3))
}

func TestUninspectableWriteAtFormerSizeSucceedsAfterFstat(t *testing.T) {
	mounts, _ := startSidecarPair(t)
	for range 5 {
		_ = unix.Unlink(mounts[0] + "/file")
		require.NoError(t, overwriteRemoteExtension(t, mounts))
		requireContent(t, mounts[1]+"/file", []byte("oldREmote"))
	}
}
