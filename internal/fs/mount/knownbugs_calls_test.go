package mount_test

import (
	"errors"
	"fmt"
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

// compareErrno returns nil if err is expected.
func compareErrno(expected unix.Errno, err error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return fmt.Errorf("the result is %v instead of %w", err, expected) //nolint:errorlint // err can be nil.
}

// The kernel sends the same GETATTR for access as for stat, and FUSE cannot give it the flag.
func TestAccessOfUninspectableCallerDeniesWritesToImmutableFile(t *testing.T) {
	path, _ := startHiddenUserPair(t).getPaths("file")
	descriptor := openFile(t, path, unix.O_RDONLY|unix.O_CREAT)
	require.NoError(t, errors.Join(unix.Fchmod(descriptor, 0o666), setImmutableFlag(descriptor)))
	knownbug.ExpectFailure(t, "T422", func() (err error) {
		runAsUser(t, hiddenUserID, nil, func() { err = unix.Faccessat2(descriptor, "", unix.W_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS) })
		return compareErrno(unix.EPERM, err)
	})
}

func setImmutableFlag(descriptor int) error {
	const immutableFlag = 0x10
	return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, immutableFlag)
}
