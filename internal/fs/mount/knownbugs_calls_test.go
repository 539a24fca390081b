package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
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

func TestDeadlockOfRecordLocksIsDetected(t *testing.T) {
	var descriptors [2]int
	lockByte := func(index int, command int, lockType int16, offset int64) error {
		return unix.FcntlFlock(uintptr(descriptors[index]), command, &unix.Flock_t{Type: lockType, Start: offset, Len: 1})
	}
	// One process is a different lock owner on each mount.
	for index, mountPoint := range startMountPair(t) {
		descriptors[index] = openFile(t, mountPoint+"/file", unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, lockByte(index, unix.F_SETLK, unix.F_WRLCK, int64(index)))
	}
	results := make(chan error, len(descriptors))
	var waiters sync.WaitGroup
	for index := range descriptors {
		waiters.Go(func() { results <- lockByte(index, unix.F_SETLKW, unix.F_WRLCK, int64(1-index)) })
	}
	defer func() {
		for index := range descriptors {
			assert.NoError(t, lockByte(index, unix.F_SETLK, unix.F_UNLCK, int64(index)))
		}
		waiters.Wait()
	}()
	knownbug.ExpectFailure(t, "K35", func() error {
		for timeout := time.After(time.Second); ; {
			select {
			case err := <-results:
				if errors.Is(err, unix.EDEADLK) {
					return nil
				}
			case <-timeout:
				return errors.New("neither waiter got EDEADLK")
			}
		}
	})
}

// hiddenCreator gives each CREATE the thread ID of a caller outside the PID namespace.
type hiddenCreator struct{ createInterceptor }

func (c hiddenCreator) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	input.Pid = 0
	return c.createInterceptor.Create(cancel, input, name, out)
}

func TestCreateOfUninspectableCallerRespectsChmodAfterKernelCheck(t *testing.T) {
	requireFUSE(t)
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	root := openFile(t, mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return hiddenCreator{createInterceptor{handler, sync.OnceFunc(func() {
			assert.NoError(t, getError(fileSystem.SetAttributes(t.Context(), fs.Credentials{}, fs.RootInode, fs.AttributeChanges{Mode: new(uint32(0o755))})))
		})}}
	}), unix.O_DIRECTORY)
	require.NoError(t, unix.Fchmod(root, 0o777))
	knownbug.ExpectFailure(t, "K38", func() (err error) {
		runAsUser(t, testUserID, nil, func() {
			if descriptor, openError := unix.Openat(root, "file", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600); openError == nil {
				err = errors.Join(fmt.Errorf("user %d created a file after the chmod", testUserID), unix.Close(descriptor))
			}
		})
		return err
	})
}
