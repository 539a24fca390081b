package mount_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// createObserver calls afterCreate before the reply to each CREATE.
type createObserver struct {
	fuse.RawFileSystem
	afterCreate func(inode uint64)
}

func (i createObserver) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer func() { i.afterCreate(out.Ino) }()
	return i.RawFileSystem.Create(cancel, input, name, out)
}

func reclaimFile(t *testing.T, fileSystem *fs.FileSystem, store *kvclient.Client, name string, inode uint64) {
	unlinkError := fileSystem.Unlink(t.Context(), fs.Credentials{}, fs.RootInode, name)
	_, err := store.CommitIdempotent(t.Context(), kvclient.Delete(inode, schema.AccessKey()), kvclient.Delete(inode, schema.StatKey()))
	assert.NoError(t, errors.Join(unlinkError, err))
}

func TestDescriptorWithoutHandleOutlivesItsInode(t *testing.T) {
	requireFUSE(t)
	cluster, mountPoint := testcluster.Start(t, testcluster.Config{NodeCount: 3}), createMountPoint(t)
	remote, store := openFileSystem(t, cluster), cluster.NewClient()
	startMount(t, openFileSystem(t, cluster), mountPoint)
	for name, form := range map[string]struct {
		mode  uint32
		flags int
	}{"FIFO": {unix.S_IFIFO | 0o640, unix.O_RDWR}, "O_PATH": {unix.S_IFREG | 0o640, unix.O_PATH}} {
		require.NoError(t, unix.Mknod(mountPoint+"/"+name, form.mode, 0))
		expected := getStatus(t, mountPoint+"/"+name)
		descriptor := openFile(t, mountPoint+"/"+name, form.flags)
		reclaimFile(t, remote, store, name, expected.Ino)
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(descriptor, &status), name)
		expected.Nlink = 0
		require.Equal(t, expected, status, name)
	}
}

func TestOpenDoesNotCreateAgainIfItsFileIsReclaimed(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	remote, store := openFileSystem(t, cluster), cluster.NewClient()
	var createCount atomic.Int32
	mountPoint := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return createObserver{handler, func(inode uint64) {
			// Maintenance does this once a paused mount has lost its session.
			if createCount.Add(1) == 1 {
				reclaimFile(t, remote, store, "file", inode)
			}
		}}
	})
	descriptor, err := unix.Open(mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
	if err == nil {
		require.NoError(t, unix.Close(descriptor))
	} else {
		require.ErrorIs(t, err, unix.EIO)
	}
	require.EqualValues(t, 1, createCount.Load())
}

// reopenAfterUnlink opens a new inode of mode with flags, and opens it again once a file that was unlinked later has been reclaimed.
func reopenAfterUnlink(t *testing.T, mode uint32, flags int) error {
	requireFUSE(t)
	cluster, mountPoint := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true}), createMountPoint(t)
	remote := openFileSystem(t, cluster)
	startMount(t, openFileSystem(t, cluster), mountPoint)
	require.NoError(t, unix.Mknod(mountPoint+"/open", mode|0o600, 0))
	inode, descriptor := getStatus(t, mountPoint+"/open").Ino, openDescriptor(t, mountPoint+"/open", flags)
	closeDescriptor := sync.OnceFunc(func() { assert.NoError(t, unix.Close(descriptor)) })
	defer closeDescriptor()
	unused, err := remote.MakeNode(t.Context(), fs.Credentials{}, fs.RootInode, "unused", unix.S_IFREG, 0)
	require.NoError(t, err)
	for _, name := range []string{"open", "unused"} {
		require.NoError(t, remote.Unlink(t.Context(), fs.Credentials{}, fs.RootInode, name))
	}
	require.ErrorIs(t, unix.Access(mountPoint+"/open", unix.F_OK), unix.ENOENT)
	waitUntilReclaimed := func(inode uint64) {
		cluster.WaitUntil("the inode is reclaimed", func() bool { return errors.Is(getError(remote.GetAttributes(t.Context(), inode)), unix.ESTALE) })
	}
	waitUntilReclaimed(unused.Inode)
	err = openAndCall(unix.O_RDWR, func(reopened int) error { return unix.Fchmod(reopened, 0o640) })(fmt.Sprint("/proc/self/fd/", descriptor))
	closeDescriptor()
	waitUntilReclaimed(inode)
	return err
}

func TestOpenFIFOKeepsItsInode(t *testing.T) {
	require.NoError(t, reopenAfterUnlink(t, unix.S_IFIFO, unix.O_RDWR))
}

func TestPathDescriptorKeepsItsInode(t *testing.T) {
	knownbug.ExpectFailureInAnyAttempt(t, "N40", func() error { return reopenAfterUnlink(t, unix.S_IFREG, unix.O_PATH) })
}
