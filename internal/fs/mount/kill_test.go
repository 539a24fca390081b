package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func init() { mount.RunGuardIfRequested() }

// startMountProcess runs the test again in a subprocess, in which it mounts a new cluster, calls prepare, and returns nil at the end of the test.
func startMountProcess(t *testing.T, prepare func(*testcluster.Cluster, *mount.Mount)) (server *exec.Cmd, mountPoint string) {
	if mountPoint := os.Getenv(servedPathVariable); mountPoint != "" {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
		prepare(cluster, startMount(t, openFileSystem(t, cluster), mountPoint))
		fmt.Println("mounted")
		_, _ = io.ReadAll(os.Stdin)
		return nil, ""
	}
	requireFUSE(t)
	mountPoint = t.TempDir()
	server = newTestCommand(t, servedPathVariable, mountPoint)
	_, err := server.StdinPipe()
	require.NoError(t, err)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_FORCE|unix.MNT_DETACH))
		_ = server.Wait()
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "mounted\n", line)
	return server, mountPoint
}

// listThreadFiles returns the content of the file name in the /proc directory of each thread of processID.
func listThreadFiles(processID int, name string) (contents []string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", processID, name))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		contents = append(contents, string(content))
	}
	return contents
}

// findGuard returns the process ID of the only child of processID.
func findGuard(t *testing.T, processID int) int {
	guardID, err := strconv.Atoi(strings.TrimSpace(strings.Join(listThreadFiles(processID, "children"), "")))
	require.NoError(t, err)
	return guardID
}

// killGuardOfStoppedMount stops server first, which would otherwise replace its guard.
// A thread in an uninterruptible wait does not stop, so this waits only for the others, which include the guard's supervisor.
func killGuardOfStoppedMount(t *testing.T, server *exec.Cmd) {
	guardID := findGuard(t, server.Process.Pid)
	require.NoError(t, server.Process.Signal(unix.SIGSTOP))
	waitUntil(t, "the mount has stopped", func() bool {
		return !slices.ContainsFunc(listThreadFiles(server.Process.Pid, "stat"), func(status string) bool {
			return strings.Contains(status, ") R ") || strings.Contains(status, ") S ")
		})
	})
	require.NoError(t, unix.Kill(guardID, unix.SIGKILL))
}

// killDuringInvalidation kills a mount process, and passes check the channel for the result of a call that was in progress.
func killDuringInvalidation(t *testing.T, killsGuard bool, check func(processID int, results chan error)) {
	server, mountPoint := startMountProcess(t, func(cluster *testcluster.Cluster, started *mount.Mount) {
		// The invalidation waits for the lock of a page whose bytes never arrive.
		invalidate := sync.OnceFunc(func() {
			go func() {
				for range time.Tick(100 * time.Millisecond) { // The first fetch can be that of a direct read.
					started.InvalidateOpenFiles()
				}
			}()
		})
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			isFetch := strings.HasPrefix(source, "client") && (method == kvclient.MethodExecuteBulk || method == payloadclient.MethodFetch)
			if isFetch {
				invalidate()
			}
			return isFetch
		}})
	})
	if server == nil {
		return
	}
	writeFile(t, mountPoint+"/file", generateBytes(mebibyte))
	source, target := openFile(t, mountPoint+"/file", unix.O_RDONLY), openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
	defer func() { _ = unix.Unmount(mountPoint, unix.MNT_FORCE) }() // It ends the calls of a failed test. The mount is busy, and stays.
	results := make(chan error, 1)
	go func() { results <- getError(unix.Sendfile(target, source, nil, mebibyte)) }()
	// Some kernels, such as 6.12.124, splice without the page cache. Readahead locks a page there too.
	waitUntil(t, "sendfile waits", func() bool {
		return slices.ContainsFunc(listThreadFiles(os.Getpid(), "syscall"), func(content string) bool { return strings.HasPrefix(content, fmt.Sprint(unix.SYS_SENDFILE, " ")) })
	})
	go func() { _ = unix.Fadvise(source, 0, int64(os.Getpagesize()), unix.FADV_WILLNEED) }() // The invalidation shows its effect.
	waitUntil(t, "the invalidation waits for the page", func() bool {
		return slices.ContainsFunc(listThreadFiles(server.Process.Pid, "wchan"), func(function string) bool { return strings.Contains(function, "folio") })
	})
	if killsGuard {
		killGuardOfStoppedMount(t, server)
	}
	require.NoError(t, server.Process.Kill())
	check(server.Process.Pid, results)
}

func TestMountThatIsKilledInAnInvalidationExits(t *testing.T) {
	killDuringInvalidation(t, false, func(processID int, results chan error) {
		waitUntil(t, "sendfile has returned", func() bool { return len(results) > 0 })
		require.Error(t, <-results)
		waitUntil(t, "the mount has exited", func() bool { return len(listThreadFiles(processID, "stat")) == 1 })
	})
}

// T26 shows only on a kernel whose invalidations ignore SIGKILL. Linux 7.3 ends them, so the marker accepts both results.
func TestMountWithoutGuardExits(t *testing.T) {
	killDuringInvalidation(t, true, func(_ int, results chan error) {
		knownbug.ExpectIntermittentFailure(t, "T26", func() error {
			select {
			case err := <-results:
				require.Error(t, err)
				return nil
			case <-time.After(time.Second):
				return errors.New("sendfile has not returned")
			}
		})
	})
}

func TestKilledMountEndsWriteFromItsOwnMapping(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	defer func() { _ = unix.Unmount(mountPoint, unix.MNT_FORCE) }()
	const length = 256 * mebibyte
	source, target := openFile(t, mountPoint+"/source", unix.O_RDWR|unix.O_CREAT), openFile(t, mountPoint+"/target", unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(source, length))
	mapping := mapFile(t, source, length, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM)) // Each fault is then a synchronous request.
	results := make(chan error, 1)
	go func() {
		_, err := unix.Write(target, mapping)
		results <- err
	}()
	waitUntil(t, "the mount reads the buffer", func() bool {
		return len(slices.DeleteFunc(listThreadFiles(server.Process.Pid, "syscall"), func(content string) bool {
			return !strings.HasPrefix(content, fmt.Sprint(unix.SYS_PROCESS_VM_READV, " "))
		})) >= 4
	})
	require.NoError(t, server.Process.Kill())
	waitUntil(t, "the write has returned", func() bool { return len(results) > 0 })
	require.Error(t, <-results)
}
