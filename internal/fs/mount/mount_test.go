package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// These tests call the mount from the process that serves it. They do not run in
// parallel with the tests that fork, whose children would inherit their descriptors.

func TestStartRejectsBadMountPoint(t *testing.T) {
	requireFUSE(t)
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	directory, busyDirectory, temporaryDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	writeFile(t, filepath.Join(directory, "file"), nil)
	startMount(t, fileSystem, busyDirectory)
	require.NoError(t, unix.Mount("test", temporaryDirectory, "tmpfs", 0, ""))
	defer func() { assert.NoError(t, unix.Unmount(temporaryDirectory, 0)) }()
	for mountPoint, expectedMessage := range map[string]string{
		filepath.Join(directory, "missing"): "no such file or directory",
		filepath.Join(directory, "file"):    "not a directory",
		busyDirectory:                       "another process serves a Nereid mount",
		temporaryDirectory:                  "a filesystem of type tmpfs",
	} {
		_, err := mount.Start(t.Context(), mount.Config{FileSystem: fileSystem, MountPoint: mountPoint})
		require.ErrorContains(t, err, mountPoint)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func addStaleMount(t *testing.T, mountPoint string) {
	device := openDescriptor(t, "/dev/fuse", unix.O_RDWR)
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device)
	require.NoError(t, unix.Mount("nereid", mountPoint, "fuse.nereid", 0, options))
	require.NoError(t, unix.Close(device))
	require.ErrorIs(t, unix.Stat(mountPoint, new(unix.Stat_t)), unix.ENOTCONN)
}

// countExposures returns how often mountPoint has led to localDevice during replace.
func countExposures(t *testing.T, mountPoint string, localDevice uint64, replace func()) (count int) {
	stop := repeatInBackground(t, func() {
		var status unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, 0, &status) == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == localDevice {
			count++
		}
	})
	replace()
	stop()
	return count
}

func TestReplacementOfStaleMountsNeverExposesTheLocalDirectory(t *testing.T) {
	requireFUSE(t)
	fileSystem, parent := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), t.TempDir()
	checkReplacements(t, fileSystem, t.TempDir())

	// Below a shared directory that is bound to itself, mountinfo lists each mount twice.
	require.NoError(t, unix.Mount("test", parent, "tmpfs", 0, ""))
	defer func() { assert.NoError(t, unix.Unmount(parent, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("", parent, "", unix.MS_SHARED, ""))
	require.NoError(t, os.MkdirAll(parent+"/data/mount", 0o755))
	require.NoError(t, unix.Mount(parent+"/data", parent+"/data", "", unix.MS_BIND, ""))
	checkReplacements(t, fileSystem, parent+"/data/mount")
}

func checkReplacements(t *testing.T, fileSystem *fs.FileSystem, mountPoint string) {
	localDevice := getStatus(t, mountPoint).Dev
	for staleCount := 1; staleCount <= 2; staleCount++ {
		for range staleCount {
			addStaleMount(t, mountPoint)
		}
		var started *mount.Mount
		require.Zero(t, countExposures(t, mountPoint, localDevice, func() { started = startMount(t, fileSystem, mountPoint) }))
		require.NoError(t, unix.Unmount(mountPoint, 0))
		started.Wait()
		require.Equal(t, localDevice, getStatus(t, mountPoint).Dev)
	}
}

func TestStartReplacesStaleMount(t *testing.T) {
	requireFUSE(t)
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	mountPoint := t.TempDir()
	addStaleMount(t, mountPoint)

	started := startMount(t, fileSystem, mountPoint)
	writeFile(t, filepath.Join(mountPoint, "file"), []byte("data"))
	require.NoError(t, started.Unmount())
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// dropCapability takes a CAP_* capability from the calling thread.
func dropCapability(t *testing.T, capability int) {
	runtime.LockOSThread() // The thread ends with the goroutine.
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &sets[0]))
	sets[0].Effective &^= 1 << capability
	require.NoError(t, unix.Capset(&header, &sets[0]))
}

func TestStartWithoutCapabilityIsRefusedWithoutEffect(t *testing.T) {
	requireFUSE(t)
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	config := mount.Config{FileSystem: fileSystem, MountPoint: t.TempDir(), AllowSplitCalls: true}
	addStaleMount(t, config.MountPoint)
	defer func() { assert.NoError(t, unix.Unmount(config.MountPoint, unix.MNT_FORCE|unix.MNT_DETACH)) }()
	for name, capability := range map[string]int{
		"CAP_SYS_ADMIN": unix.CAP_SYS_ADMIN, "CAP_SYS_PTRACE": unix.CAP_SYS_PTRACE, "CAP_DAC_READ_SEARCH": unix.CAP_DAC_READ_SEARCH,
	} {
		runConcurrently(1, func(int) {
			dropCapability(t, capability)
			_, err := mount.Start(t.Context(), config)
			assert.ErrorContains(t, err, "lacks "+name+":")
		})
		require.ErrorIs(t, unix.Stat(config.MountPoint, new(unix.Stat_t)), unix.ENOTCONN, "the stale mount still covers the local directory")
	}
}

func TestMountListsThatItUpdatesNoAccessTime(t *testing.T) {
	requireFUSE(t)
	mountPoint := t.TempDir()
	startMount(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(mountPoint, &status))
	require.EqualValues(t, unix.ST_NOATIME, status.Flags&(unix.ST_NOATIME|unix.ST_RELATIME))
}

func TestUnmountEndsBusyMountAndReleasesLocks(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	mounts := mountPair{t.TempDir(), t.TempDir()}
	first, second := startMount(t, openFileSystem(t, cluster), mounts[0]), startMount(t, openFileSystem(t, cluster), mounts[1])
	firstPath, secondPath := mounts.getPaths("file")
	holder := openFile(t, firstPath, unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
	require.NoError(t, first.Unmount())
	_, err := unix.Write(holder, []byte("data"))
	require.ErrorIs(t, err, unix.ENOTCONN)

	other := openDescriptor(t, secondPath, unix.O_RDWR)
	require.NoError(t, unix.Flock(other, unix.LOCK_EX|unix.LOCK_NB))
	require.NoError(t, unix.Close(other))
	require.NoError(t, unix.Unmount(mounts[1], 0))
	second.Wait()
}

func TestCallsFailWithoutMajority(t *testing.T) {
	requireFUSE(t)
	const nodeCount = 3
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount})
	mountPoint := t.TempDir()
	startMount(t, openFileSystem(t, cluster), mountPoint)
	path := filepath.Join(mountPoint, "file")
	oldData, newData := generateBytes(3*mebibyte), generateBytes(3*mebibyte)
	writeFile(t, path, oldData)
	descriptor := openFile(t, path, unix.O_RDWR)
	for index := range nodeCount {
		cluster.CrashNode(index)
	}
	leaseExpiry := time.Now().Add(liveness.GrantDuration)
	cluster.RestartNode(0)

	// A read that starts under a lease may succeed, because nothing can commit before the lease expires.
	readUntilFailure := func(read func() error) error {
		for {
			isLeased := time.Now().Before(leaseExpiry)
			if err := read(); err != nil || !isLeased {
				return err
			}
		}
	}
	read := func() error {
		data := make([]byte, 100)
		_, err := unix.Pread(descriptor, data, 0)
		if err == nil {
			assert.Equal(t, oldData[:len(data)], data)
		}
		return err
	}
	calls := []func() error{
		func() error {
			_, err := unix.Pwrite(descriptor, newData, 0)
			return err
		},
		func() error { return readUntilFailure(read) },
		func() error { return readUntilFailure(func() error { return unix.Stat(path, new(unix.Stat_t)) }) },
	}
	runConcurrently(len(calls), func(index int) { assert.ErrorIs(t, calls[index](), unix.EIO, "call %d", index) })

	cluster.RestartNode(1)
	requireContent(t, path, oldData)
}
