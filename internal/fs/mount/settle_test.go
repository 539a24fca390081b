package mount_test

import (
	"sync"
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

func TestUninspectableAppendAtInflatedSizeCanBeRetried(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	appendRecord := func() error { return getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)) }
	writeAt(t, descriptor, []byte("old"), 0)
	release := sync.OnceFunc(mount.HoldRefreshOf(file.RawFileSystem))
	defer release()
	mount.ExpireCachesOf(file.RawFileSystem)
	require.ErrorIs(t, appendRecord(), unix.ESTALE)
	release()
	waitUntil(t, "the retry succeeds", func() bool { return unix.Fstat(descriptor, new(unix.Stat_t)) == nil && appendRecord() == nil })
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
