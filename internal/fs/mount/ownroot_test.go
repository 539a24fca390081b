package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// sizeDiscarder makes the kernel discard the size in the reply to each page read and lseek, as a concurrent call can, and hides their callers.
type sizeDiscarder struct{ fuse.RawFileSystem }

func (d sizeDiscarder) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	input.Pid = 0
	defer mount.InvalidateAttributesOf(d.RawFileSystem, input.NodeId)
	return d.RawFileSystem.Read(cancel, input, destination)
}

func (d sizeDiscarder) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		input.Pid = 0
		defer mount.InvalidateAttributesOf(d.RawFileSystem, input.NodeId)
	}
	return d.RawFileSystem.GetAttr(cancel, input, out)
}

// checkSizeAfterRemoteTruncation opens directory/file, calls prepare, and returns an error if sendfile or lseek then use a former size.
func checkSizeAfterRemoteTruncation(t *testing.T, restrict func(fuse.RawFileSystem), prepare func(mountPoint string)) error {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	remote := openFileSystem(t, cluster)
	mountPoint := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		if restrict != nil {
			restrict(handler)
		}
		return sizeDiscarder{handler}
	})
	path := mountPoint + "/directory/file"
	require.NoError(t, os.Mkdir(mountPoint+"/directory", 0o755))
	writeFile(t, path, generateBytes(3000))
	inode, reader := getStatus(t, path).Ino, openFile(t, path, unix.O_RDONLY)
	prepare(mountPoint)

	truncateRemotely(t, remote, inode, 200)
	endOffset, seekError := unix.Seek(reader, 0, unix.SEEK_END)
	truncateRemotely(t, remote, inode, 100)
	length, err := unix.Sendfile(openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT), reader, new(int64), 4096)
	require.NoError(t, errors.Join(seekError, err))
	if endOffset != 200 || length != 100 {
		return fmt.Errorf("lseek gave %d instead of 200, and sendfile %d instead of 100", endOffset, length)
	}
	return nil
}

func TestMountLowersTheCachedSizeWithoutItsMountPoint(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, nil, func(mountPoint string) {
		require.NoError(t, unix.Mount("cover", mountPoint, "tmpfs", 0, ""))
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	}))
}

func TestUnprivilegedMountLowersTheCachedSizeForUninspectableCaller(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, mount.DisableHandlesOf, func(string) {}))
}

func TestUnprivilegedMountLowersTheCachedSizeOfUnlinkedFile(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, mount.DisableHandlesOf, func(mountPoint string) { require.NoError(t, unix.Unlink(mountPoint+"/directory/file")) }))
}

func TestUnprivilegedMountLowersTheCachedSizeWithoutItsMountPoint(t *testing.T) {
	knownbug.ExpectFailure(t, "T42", func() error { return checkSizeAfterRemoteTruncation(t, mount.DisableOwnRootOf, func(string) {}) })
}

func TestUnprivilegedMountLowersTheCachedSizeBelowRenamedDirectory(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, mount.DisablePrivilegesOf, func(mountPoint string) {
		parent := filepath.Dir(mountPoint)
		require.NoError(t, unix.Rename(parent, parent+" renamed"))
		t.Cleanup(func() { assert.NoError(t, unix.Rename(parent+" renamed", parent)) })
	}))
}

func TestUninspectableCallerNeverReachesFormerParentWithoutMountPoint(t *testing.T) {
	mounts, _ := startSidecarPair(t, mount.DisablePrivilegesOf)
	_, moved := openMovedDirectory(t, mounts, "parent")
	require.NoError(t, unix.Mount("cover", mounts[0], "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(mounts[0], unix.MNT_DETACH)) })
	knownbug.ExpectFailure(t, "K16", func() (err error) {
		runAsUser(t, hiddenUserID, nil, func() {
			if unix.Fstatat(moved, "../sibling", new(unix.Stat_t), 0) == nil {
				err = errors.New("the path has led to the former parent")
			}
		})
		return err
	})
}
