package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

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
	mounts, _ := startSidecarPair(t, mount.DisableHandlesOf)
	for range 5 {
		_ = unix.Unlink(mounts[0] + "/file")
		require.NoError(t, overwriteRemoteExtension(t, mounts))
		requireContent(t, mounts[1]+"/file", []byte("oldREmote"))
	}
}

func TestUnprivilegedMountOpensItsFileWhileTheRootIsLocked(t *testing.T) {
	mounts, filter := startSidecarPair(t, mount.DisableHandlesOf)
	createAsHiddenUser(t, mounts[0]+"/file", unix.O_WRONLY)
	require.NoError(t, unix.Unlink(mounts[0]+"/file"))
	filter.beforeChange.Store(new(func() { assert.True(t, mount.TakeInodeLocksOf(filter.RawFileSystem)) }))
	require.NoError(t, unix.Mkdir(mounts[0]+"/directory", 0o755))
	entries, err := os.ReadDir(mounts[0])
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestAliasDoesNotRetainDeletedFile(t *testing.T) {
	mounts, filter := startSidecarPair(t, mount.DisableHandlesOf)
	writeFile(t, mounts[0]+"/file", []byte("data"))
	require.NoError(t, unix.Unlink(mounts[0]+"/file"))
	waitUntil(t, "the kernel has forgotten the node", func() bool { return mount.CountResourcesOf(filter.RawFileSystem) == 0 })
}
