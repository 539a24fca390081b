package mount_test

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const hiddenUserID = 1234

// threadIDFilter reports the GETATTR requests of hiddenUserID as from outside the PID namespace of the mount.
type threadIDFilter struct{ fuse.RawFileSystem }

func (f threadIDFilter) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Uid == hiddenUserID {
		input.Pid = 0
	}
	return f.RawFileSystem.GetAttr(cancel, input, out)
}

// openMovedDirectory opens a new directory parentName and a subdirectory on the first mount. The second then moves the latter.
func openMovedDirectory(t *testing.T, mounts mountPair, parentName string) (formerParent, moved int) {
	localPath, remotePath := mounts.getPaths(parentName)
	require.NoError(t, os.MkdirAll(localPath+"/job/child", 0o755))
	require.NoError(t, os.Mkdir(localPath+"/sibling", 0o755))
	formerParent, moved = openFile(t, localPath, unix.O_DIRECTORY), openFile(t, localPath+"/job", unix.O_DIRECTORY)
	require.NoError(t, unix.Rename(remotePath+"/job", remotePath+"-job"))
	return formerParent, moved
}

// startHiddenUserPair is startMountPair with a threadIDFilter on the first mount.
func startHiddenUserPair(t *testing.T) mountPair {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	addFilter := func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return threadIDFilter{handler}
	}
	mounts := mountPair{mount.StartIntercepted(t, openFileSystem(t, cluster), addFilter), createMountPoint(t)}
	startMount(t, openFileSystem(t, cluster), mounts[1])
	return mounts
}

func TestUninspectableCallerNeverReachesFormerParent(t *testing.T) {
	checkFormerParentIsUnreachable(t, startHiddenUserPair(t))
}

func checkFormerParentIsUnreachable(t *testing.T, mounts mountPair) {
	formerParent, moved := openMovedDirectory(t, mounts, "parent")
	runConcurrently(4, func(int) {
		runAsUser(t, hiddenUserID, []int{hiddenUserID}, func() {
			var status unix.Stat_t
			for _, path := range []string{"../sibling", "..", "child/../../sibling"} {
				assert.ErrorIs(t, unix.Fstatat(moved, path, &status, 0), unix.ESTALE, path) //nolint:testifylint // This is not the test's goroutine.
			}
			assert.NoError(t, unix.Fstatat(moved, "child/../child", &status, 0))
			assert.NoError(t, unix.Fstat(moved, &status))
			assert.NoError(t, unix.Fstat(formerParent, &status))
			assert.NoError(t, unix.Fstatat(formerParent, "../parent-job/../parent/sibling", &status, 0))
		})
	})
	require.NoError(t, unix.Rmdir(mounts[0]+"/parent/sibling"))
	require.NoError(t, unix.Rmdir(mounts[0]+"/parent"))
	require.NoError(t, unix.Renameat(moved, "child", unix.AT_FDCWD, mounts[0]+"/child"))
}

func TestUninspectableCallerNeverReachesMovedFormerParent(t *testing.T) {
	mounts := startHiddenUserPair(t)
	_, moved := openMovedDirectory(t, mounts, "parent")
	require.NoError(t, unix.Rename(mounts[1]+"/parent", mounts[1]+"/renamed"))
	require.NoError(t, unix.Mkdir(mounts[0]+"/parent", 0o755))
	runAsUser(t, hiddenUserID, nil, func() {
		assert.ErrorIs(t, unix.Fstatat(moved, "../sibling", new(unix.Stat_t), 0), unix.ESTALE)
	})
}

func TestPlaceholderStaysWithinBindMount(t *testing.T) {
	mounts, volumePath := startHiddenUserPair(t), t.TempDir()
	require.NoError(t, unix.Mkdir(mounts[0]+"/volume", 0o755))
	require.NoError(t, unix.Mount(mounts[0]+"/volume", volumePath, "", unix.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(volumePath, unix.MNT_DETACH)) })
	for _, parentName := range []string{"kept", "replaced"} {
		_, moved := openMovedDirectory(t, mountPair{volumePath, mounts[1] + "/volume"}, parentName)
		if parentName == "replaced" {
			require.NoError(t, unix.Rename(mounts[1]+"/volume/replaced", mounts[1]+"/volume/renamed"))
			require.NoError(t, unix.Mkdir(volumePath+"/replaced", 0o755))
		}
		runAsUser(t, hiddenUserID, nil, func() {
			assert.NoError(t, unix.Fstatat(moved, "child/../child", new(unix.Stat_t), 0))
			assert.ErrorIs(t, unix.Fstatat(moved, "../sibling", new(unix.Stat_t), 0), unix.ESTALE)
		})
	}
}

// The kernel does not move an entry while the lock of its parent is held.
func TestUninspectableCallerNeverReachesLockedFormerParent(t *testing.T) {
	mounts, filter := startSidecarPair(t)
	_, moved := openMovedDirectory(t, mounts, "parent")
	filter.beforeChange.Store(new(func() {
		runAsUser(t, hiddenUserID, nil, func() {
			assert.ErrorIs(t, unix.Fstatat(moved, "..", new(unix.Stat_t), 0), unix.ESTALE)
		})
	}))
	require.NoError(t, unix.Mkdir(mounts[0]+"/parent/new", 0o755))
}

func TestLastComponentIsNeverTheFormerParent(t *testing.T) {
	mounts := startMountPair(t)
	for callName, call := range map[string]func(directory int, path string) error{
		"chmod": func(directory int, path string) error { return unix.Fchmodat(directory, path, 0o700, 0) },
		"chown": func(directory int, path string) error { return unix.Fchownat(directory, path, 1, 1, 0) },
		"utimensat": func(directory int, path string) error {
			return unix.UtimesNanoAt(directory, path, make([]unix.Timespec, 2), 0)
		},
		"O_PATH": func(directory int, path string) error {
			descriptor, err := unix.Openat(directory, path, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Fstat(descriptor, new(unix.Stat_t))
		},
	} {
		t.Run(callName, func(t *testing.T) {
			_, moved := openMovedDirectory(t, mounts, callName)
			require.ErrorIs(t, call(moved, ".."), unix.ESTALE)
			require.NoError(t, call(moved, "child"))
			require.NoError(t, call(moved, "child/.."))
		})
	}
}

func TestIndirectPathsNeverReachFormerParent(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		_, moved := openMovedDirectory(t, mounts, "parent")
		longPath := "." + strings.Repeat("/", 3000) + "../sibling"
		require.ErrorIs(t, unix.Fstatat(moved, longPath, new(unix.Stat_t), 0), unix.ESTALE)
		require.NoError(t, unix.Symlinkat("..", moved, "link"))
		require.ErrorIs(t, unix.Renameat(moved, "child", moved, "link/child"), unix.ESTALE)
		require.NoError(t, unix.Renameat(moved, "child", moved, "renamed"))
	})
}

func TestNoKindOfCallReachesFormerParent(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		for name, call := range map[string]func() error{
			"rename through a link":       func() error { return unix.Rename("file", "link/file") },
			"rename through a later step": func() error { return unix.Rename("file", "child/link/sibling/file") },
			"chmod through a later step":  func() error { return unix.Chmod("child/link", 0o700) },
			"bind":                        func() error { return unix.Bind(socket, &unix.SockaddrUnix{Name: "../sibling/file"}) },
			"statfs":                      func() error { return unix.Statfs("../sibling", new(unix.Statfs_t)) },
			"inotify_add_watch":           func() error { return getError(unix.InotifyAddWatch(watcher, "../sibling", unix.IN_CREATE)) },
			"futimesat":                   func() error { return unix.Futimesat(unix.AT_FDCWD, "../sibling", nil) },
		} {
			_, moved := openMovedDirectory(t, mounts, name)
			movedPath := mounts[1] + "/" + name + "-job"
			writeFile(t, movedPath+"/file", nil)
			require.NoError(t, errors.Join(os.Mkdir(movedPath+"/child/inner", 0o755), os.Symlink("../sibling", movedPath+"/link"),
				os.Symlink("inner/../../..", movedPath+"/child/link"), unix.Fchdir(moved)))
			assert.ErrorIs(t, call(), unix.ESTALE, name)
			assert.NoFileExists(t, mounts[1]+"/"+name+"/sibling/file")
			assert.NoError(t, unix.Rename("child", "renamed"), name)
		}
		require.NoError(t, unix.Chdir("/"))
	})
}

// A placeholder needs the lock of the former parent.
func TestCallsWithoutParentStepNeedNoPlaceholder(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_, moved := openMovedDirectory(t, mounts, "parent")
		require.NoError(t, errors.Join(os.Symlink("../parent", mounts[0]+"/parent/link"), unix.Access(mounts[0]+"/parent/link", unix.F_OK), unix.Fchdir(moved)))
		require.NoError(t, errors.Join(unix.Statfs("child", new(unix.Statfs_t)), unix.Chmod("child", 0o700), unix.Rename("child", "renamed")))
		path, err := os.Readlink("/proc/self/cwd")
		require.NoError(t, err)
		assert.NotContains(t, path, ".nereid-moved-")
		require.NoError(t, unix.Chdir("/"))
	})
}

func TestBindMountLeavesPlaceholderWithItsDirectory(t *testing.T) {
	mounts := startHiddenUserPair(t)
	bindMarker(t, mounts[0]+"/old/job/child", "content")
	moved := openFile(t, mounts[0]+"/old/job", unix.O_DIRECTORY)
	require.NoError(t, unix.Rename(mounts[1]+"/old/job", mounts[1]+"/job"))
	runAsUser(t, hiddenUserID, nil, func() { assert.NoError(t, unix.Fstat(moved, new(unix.Stat_t))) })
	require.NoError(t, repeatCall(t, func() error { return unix.Access(mounts[0]+"/job/child/marker", unix.F_OK) }))
}
