package acceptance

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// requireMountsBeneath skips the test before Linux 6.5, which refuses the flag before it looks at the paths.
func requireMountsBeneath(t *testing.T) {
	const moveMountBeneath = 0x200
	if err := unix.MoveMount(-1, "", -1, "", moveMountBeneath); errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM) {
		t.Skip("this process cannot attach a mount beneath another:", err)
	}
}

func TestReplacementOfDeadMountNeverExposesTheLocalDirectory(t *testing.T) {
	t.Parallel()
	requireMountsBeneath(t)
	d := deployCluster(t, "")
	mountPoint, propagatedPath := createSharedMountPoint(t)
	startMount := func() *daemon {
		return startDaemon(t, d.directory, "mount", mountPoint, "--config", d.getPath("node0", "client.toml"))
	}
	first := startMount()
	writeFile(t, filepath.Join(mountPoint, "file"), []byte("content"))
	require.NoError(t, first.command.Process.Kill())
	require.Error(t, first.waitForExit())

	var isReplaced atomic.Bool
	defer isReplaced.Store(true)
	absenceCounts := make(chan int, 1)
	go func() {
		absenceCount := 0
		for !isReplaced.Load() {
			if _, err := os.Stat(filepath.Join(mountPoint, "file")); errors.Is(err, syscall.ENOENT) {
				absenceCount++
			}
		}
		absenceCounts <- absenceCount
	}()
	second := startMount()
	isReplaced.Store(true)
	assert.Zero(t, <-absenceCounts)
	for _, directory := range []string{mountPoint, propagatedPath} {
		assertContent(t, []byte("content"), filepath.Join(directory, "file"))
	}
	second.stop(t)
	assert.NotContains(t, string(readFile(t, "/proc/self/mountinfo")), mountPoint)
}

// An automounter lets only its own process group reach a mount point that it is mounting.
func TestMountHelperKeepsItsProcessGroupUntilItHasMounted(t *testing.T) {
	t.Parallel()
	d, mountPoint := deployCluster(t, ""), t.TempDir()
	helperPath := d.getPath("mount.nereid")
	require.NoError(t, os.Symlink(binaryPath, helperPath))
	d.nodes[1].stop(t)
	d.nodes[2].stop(t)
	helper := newCommand(t, "nereid", mountPoint, "-o", "config=node0/client.toml,log-file="+d.getPath("mount.log"))
	helper.Path, helper.Args[0], helper.Dir, helper.Stderr = helperPath, helperPath, d.directory, t.Output()
	require.NoError(t, helper.Start())
	var mountPID int
	waitUntil(t, "the mount's process runs", func() bool {
		processes, err := procfs.AllProcs()
		require.NoError(t, err)
		for _, process := range processes {
			// Reading the arguments of an unrelated process can wait for its mmap_lock.
			if status, err := process.Stat(); err != nil || status.PPID != helper.Process.Pid {
				continue
			}
			if arguments, _ := process.CmdLine(); strings.HasPrefix(strings.Join(arguments, " "), "nereid mount "+mountPoint) {
				mountPID = process.PID
			}
		}
		return mountPID != 0
	})
	defer func() {
		assert.NoError(t, unix.Kill(mountPID, unix.SIGTERM))
		waitUntil(t, "the mount has exited", func() bool { return getProcessState(mountPID) == "Z" })
	}()
	getGroupID := func() int {
		groupID, err := unix.Getpgid(mountPID)
		require.NoError(t, err)
		return groupID
	}
	assert.Equal(t, unix.Getpgrp(), getGroupID())
	d.startNode(1)
	require.NoError(t, helper.Wait())
	assert.Equal(t, mountPID, getGroupID())
}

func TestRestartOfKilledMountNeverExposesTheLocalDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	var isDone, wasExposed atomic.Bool
	var observer sync.WaitGroup
	defer observer.Wait()
	defer isDone.Store(true)
	observer.Go(func() {
		for !isDone.Load() {
			var status unix.Statx_t
			if unix.Statx(unix.AT_FDCWD, c.getMountPath(0, ""), unix.AT_STATX_DONT_SYNC, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
				wasExposed.Store(true)
			}
		}
	})
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	writeFile(t, c.getMountPath(0, "file"), nil)
	assert.False(t, wasExposed.Load())
}
