package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestNewOwnerChangesModeThroughOldDescriptor(t *testing.T) {
	localPath, remotePath := startMountPair(t).getPaths("file")
	descriptor := openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, os.Chown(remotePath, testUserID, 0))
	knownbug.ExpectFailure(t, "K20", func() (err error) {
		runAsUser(t, testUserID, nil, func() { err = unix.Fchmod(descriptor, 0o600) })
		return err
	})
}

func TestRenameMovesFormerParentIntoItsFormerChild(t *testing.T) {
	mounts := startMountPair(t)
	_, moved := openMovedDirectory(t, mounts, "parent")
	knownbug.ExpectFailure(t, "K20", func() error { return unix.Renameat(unix.AT_FDCWD, mounts[0]+"/parent", moved, "parent") })
}

func TestBindMountOnHardLinkSurvivesRemoteRename(t *testing.T) {
	localPath, remotePath := startMountPair(t).getPaths("file")
	source := t.TempDir() + "/source"
	writeFile(t, localPath, nil)
	writeFile(t, source, nil)
	require.NoError(t, unix.Link(localPath, localPath+"-link"))
	require.NoError(t, unix.Mount(source, localPath, "", unix.MS_BIND, ""))
	require.NoError(t, unix.Rename(remotePath, remotePath+"-new"))
	knownbug.ExpectFailure(t, "K9", func() error {
		if getStatus(t, localPath+"-new").Dev != getStatus(t, source).Dev {
			return errors.New("the new name leads to the file beneath the mount")
		}
		return nil
	})
}

func TestLateRevalidationOfUninspectableCallerKeepsRenamedDirectoryAttached(t *testing.T) {
	err := checkLateRevalidation(t, true)
	knownbug.ExpectFailure(t, "N41", func() error { return err })
}

func TestMovedMountPointResolvesWhileFormerParentStaysLocked(t *testing.T) {
	err := callDuringLockOfFormerParent(t, accessMovedMarker, func() bool { return false })
	knownbug.ExpectFailure(t, "T142", func() error { return err })
}
