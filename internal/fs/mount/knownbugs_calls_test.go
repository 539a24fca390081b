package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startMountPair mounts a new cluster twice, for a test that runs in the process of the mounts.
func startMountPair(t *testing.T) (mounts mountPair) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	for index := range mounts {
		mounts[index] = createMountPoint(t)
		startMount(t, openFileSystem(t, cluster), mounts[index])
	}
	return mounts
}

func TestTransactionCannotCommitAfterWriteThatKernelRefuses(t *testing.T) {
	path, _ := startMountPair(t).getPaths("file")
	writer := openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
	require.ErrorIs(t, getError(unix.Write(writer, allocateWithInaccessiblePage(t, os.Getpagesize(), 0))), unix.EFAULT)
	knownbug.ExpectFailure(t, "K8", func() error {
		if sendIoctl(writer, mount.IoctlCommit) == nil {
			return errors.New("the transaction committed")
		}
		return nil
	})
}

func TestBindMountSurvivesRemoteRename(t *testing.T) {
	localPath, remotePath := startMountPair(t).getPaths("directory")
	require.NoError(t, os.Mkdir(localPath, 0o755))
	source := t.TempDir()
	writeFile(t, source+"/marker", nil)
	require.NoError(t, unix.Mount(source, localPath, "", unix.MS_BIND, ""))
	defer func() {
		_, _ = unix.Unmount(localPath, unix.MNT_DETACH), unix.Unmount(localPath+"-new", unix.MNT_DETACH)
	}()
	require.NoError(t, unix.Rename(remotePath, remotePath+"-new"))
	require.ErrorIs(t, unix.Access(localPath, unix.F_OK), unix.ENOENT)
	knownbug.ExpectFailure(t, "K9", func() error { return unix.Access(localPath+"-new/marker", unix.F_OK) })
}

func TestLockOnDirectoryExcludesOtherMounts(t *testing.T) {
	mounts := startMountPair(t)
	require.NoError(t, unix.Flock(openFile(t, mounts[0], unix.O_DIRECTORY), unix.LOCK_EX))
	other := openFile(t, mounts[1], unix.O_DIRECTORY)
	knownbug.ExpectFailure(t, "K18", func() error {
		if unix.Flock(other, unix.LOCK_EX|unix.LOCK_NB) == nil {
			return errors.New("both mounts hold an exclusive lock")
		}
		return nil
	})
}

func TestNewOwnerChangesModeThroughOldDescriptor(t *testing.T) {
	localPath, remotePath := startMountPair(t).getPaths("file")
	descriptor := openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, os.Chown(remotePath, testUserID, 0))
	knownbug.ExpectFailure(t, "K20", func() (err error) {
		runAsUser(t, testUserID, nil, func() { err = unix.Fchmod(descriptor, 0o600) })
		return err
	})
}
