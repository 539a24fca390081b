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
func checkSizeAfterRemoteTruncation(t *testing.T, prepare func(mountPoint string)) error {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	remote := openFileSystem(t, cluster)
	mountPoint := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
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
	require.NoError(t, checkSizeAfterRemoteTruncation(t, func(mountPoint string) {
		require.NoError(t, unix.Mount("cover", mountPoint, "tmpfs", 0, ""))
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	}))
}

func TestMountLowersTheCachedSizeForUninspectableCaller(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, func(string) {}))
}

func TestMountLowersTheCachedSizeOfUnlinkedFile(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, func(mountPoint string) { require.NoError(t, unix.Unlink(mountPoint+"/directory/file")) }))
}

func TestMountLowersTheCachedSizeBelowRenamedDirectory(t *testing.T) {
	require.NoError(t, checkSizeAfterRemoteTruncation(t, func(mountPoint string) {
		parent := filepath.Dir(mountPoint)
		require.NoError(t, unix.Rename(parent, parent+" renamed"))
		t.Cleanup(func() { assert.NoError(t, unix.Rename(parent+" renamed", parent)) })
	}))
}
