package mount_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	mebibyte = 1 << 20
	// mountPointsVariable passes the mount points to the subprocess that runs the body of a test.
	mountPointsVariable = "NEREID_TEST_MOUNT_POINTS"
	// bodyTimeout ends a test whose body hangs.
	bodyTimeout = 4 * time.Minute
	// conditionTimeout bounds the wait for an asynchronous effect.
	conditionTimeout = 30 * time.Second
)

// clusterSemaphore bounds the clusters that run at once. They share one
// scheduler and one heap, and dozens of them starve each other's heartbeats.
var clusterSemaphore = semaphore.NewWeighted(4)

// requireFUSE skips the test only where it lacks the privileges to mount.
func requireFUSE(t *testing.T) {
	if err := mount.CheckPrivileges(); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and the privileges of a mount: ", err)
	}
}

func openFileSystem(t *testing.T, cluster *testcluster.Cluster) *fs.FileSystem {
	return openFileSystemOn(t, cluster.StartClient())
}

func openFileSystemOn(t *testing.T, client *testcluster.Client) *fs.FileSystem {
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { fileSystem.Close() })
	return fileSystem
}

// createMountPoint returns an empty directory that every user can reach.
func createMountPoint(t *testing.T) string {
	mountPoint := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(mountPoint), 0o755))
	return mountPoint
}

func startMount(t *testing.T, fileSystem *fs.FileSystem, mountPoint string) *mount.Mount {
	return startMountWith(t, mount.Start, fileSystem, mountPoint)
}

type startFunction func(context.Context, mount.Config) (*mount.Mount, error)

func startMountWith(t *testing.T, start startFunction, fileSystem *fs.FileSystem, mountPoint string) *mount.Mount {
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	started, err := start(t.Context(), mount.Config{FileSystem: fileSystem, MountPoint: mountPoint, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, started.Unmount()) })
	return started
}

// mountPair holds the mount points of two clients of one cluster.
type mountPair [2]string

// getPaths returns the path of name on each mount.
func (m mountPair) getPaths(name string) (first, second string) {
	return filepath.Join(m[0], name), filepath.Join(m[1], name)
}

// runOnMounts mounts a new cluster twice and runs body in a subprocess, which
// runs only this test. A Go process can deadlock on its own mount: a page fault
// or a fork blocks a thread that the garbage collector then waits for.
// It returns the mounts, or nil in the subprocess.
func runOnMounts(t *testing.T, body func(mounts mountPair)) []*mount.Mount {
	return runOnMountsWith(t, mount.Start, body)
}

func runOnMountsWith(t *testing.T, start startFunction, body func(mounts mountPair)) []*mount.Mount {
	return runOnMountsWithFaults(t, start, func(context.Context, *testcluster.Cluster, []string) {}, body)
}

// runWithBothRequestSizes calls runOnMounts with the default requests, and with small ones that split long calls.
func runWithBothRequestSizes(t *testing.T, body func(t *testing.T, mounts mountPair)) {
	t.Parallel()
	for name, start := range map[string]startFunction{"default requests": mount.Start, "small requests": mount.StartWithSmallRequests} {
		t.Run(name, func(t *testing.T) { runOnMountsWith(t, start, func(mounts mountPair) { body(t, mounts) }) })
	}
}

// faultFunction injects faults until ctx ends. clientNames are the mounts' names in the network.
type faultFunction func(ctx context.Context, cluster *testcluster.Cluster, clientNames []string)

func runOnMountsWithFaults(t *testing.T, start startFunction, injectFaults faultFunction, body func(mounts mountPair)) []*mount.Mount {
	if mountPoints := os.Getenv(mountPointsVariable); mountPoints != "" {
		body(mountPair(filepath.SplitList(mountPoints)))
		return nil
	}
	requireFUSE(t)
	t.Parallel()
	require.NoError(t, clusterSemaphore.Acquire(t.Context(), 1))
	t.Cleanup(func() { clusterSemaphore.Release(1) })
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true})
	mountPoints := []string{createMountPoint(t), createMountPoint(t)}
	var mounts []*mount.Mount
	var clientNames []string
	for _, mountPoint := range mountPoints {
		client := cluster.StartClient()
		mounts, clientNames = append(mounts, startMountWith(t, start, openFileSystemOn(t, client), mountPoint)), append(clientNames, client.Name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), bodyTimeout)
	defer cancel()
	// SIGKILL does not end a process that waits for a reply.
	defer context.AfterFunc(ctx, func() {
		for _, started := range mounts {
			_ = started.Unmount()
		}
	})()
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+namePattern)
	command.Env = append(os.Environ(), mountPointsVariable+"="+strings.Join(mountPoints, string(filepath.ListSeparator)))
	var output []byte
	var err error
	running, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		output, err = command.CombinedOutput()
	}()
	injectFaults(running, cluster, clientNames)
	<-running.Done()
	t.Logf("subprocess:\n%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	return mounts
}

// openFile returns a descriptor that is closed at the end of the test.
func openFile(t *testing.T, path string, flags int) int {
	descriptor := openDescriptor(t, path, flags)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

// openDescriptor returns a descriptor that the test closes.
func openDescriptor(t *testing.T, path string, flags int) int {
	t.Helper()
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err, "open %s", path)
	return descriptor
}

func writeAt(t *testing.T, descriptor int, data []byte, offset int64) {
	t.Helper()
	length, err := unix.Pwrite(descriptor, data, offset)
	require.NoError(t, err)
	require.Equal(t, len(data), length)
}

func readAt(t *testing.T, descriptor, length int, offset int64) []byte {
	t.Helper()
	data := make([]byte, length)
	length, err := unix.Pread(descriptor, data, offset)
	require.NoError(t, err)
	return data[:length]
}

func writeFile(t *testing.T, path string, data []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

func requireContent(t *testing.T, path string, expected []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(content), "size of %s", path)
	require.True(t, bytes.Equal(expected, content), "content of %s", path)
}

func getStatus(t *testing.T, path string) unix.Stat_t {
	t.Helper()
	var status unix.Stat_t
	require.NoError(t, unix.Lstat(path, &status))
	return status
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

// isUniform reports whether every byte of data equals the first.
func isUniform(data []byte) bool {
	return len(data) == 0 || bytes.Equal(data[1:], data[:len(data)-1])
}

// repeatInBackground calls function repeatedly until stop is called or the test has failed.
func repeatInBackground(t *testing.T, function func()) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !isStopped.Load() && !t.Failed() {
			function()
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

// runConcurrently calls function with each index below count, and waits for all.
func runConcurrently(count int, function func(index int)) {
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { function(index) })
	}
	running.Wait()
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, conditionTimeout, time.Millisecond, description)
}

// runAsUser runs function on a thread with the filesystem credentials of a user.
func runAsUser(t *testing.T, userID int, groupIDs []int, function func()) {
	runConcurrently(1, func(int) {
		identity{UserID: userID, GroupIDs: groupIDs}.assume(t)
		function()
	})
}
