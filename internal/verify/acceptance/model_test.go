package acceptance

import (
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	modelFirstSeed = flag.Uint64("model-first-seed", 0, "first seed of TestRandomSystemCallsMatchLocalFilesystem")
	modelSeedCount = flag.Uint64("model-seeds", 2, "number of seeds of TestRandomSystemCallsMatchLocalFilesystem")
)

const (
	modelMountCount = 3
	modelSlotCount  = 8
	// maxExplicitSeconds separates the times that a call has set from those of a clock.
	maxExplicitSeconds = 1_000_000
)

// TestRandomSystemCallsMatchLocalFilesystem makes each call in a local directory
// and on a random mount, as a random user, and compares the result and the errno.
// Descriptors stay open while other mounts change, move and remove their files.
func TestRandomSystemCallsMatchLocalFilesystem(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("making system calls as several users needs root")
	}
	t.Parallel()
	c := startCluster(t, 3, modelMountCount)
	for index := range *modelSeedCount {
		seed := *modelFirstSeed + index
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { compareWithLocalFilesystem(t, c, seed) })
	}
	require.Contains(t, c.runClient("fsck"), ": 0 problems")
}

type modelUser struct {
	userID, groupID int
	groupIDs        []int
}

// descriptorTable maps a slot to a descriptor, or to -1.
type descriptorTable [modelSlotCount]int

func newDescriptorTable(t *testing.T) *descriptorTable {
	table := descriptorTable(slices.Repeat([]int{-1}, modelSlotCount))
	t.Cleanup(func() {
		for _, descriptor := range table {
			_ = unix.Close(descriptor)
		}
	})
	return &table
}

// callThread has its own working directory, umask and credentials.
type callThread chan func()

func startCallThread(t *testing.T) callThread {
	thread, result := make(callThread), make(chan error)
	go func() {
		// The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		result <- unix.Unshare(unix.CLONE_FS)
		for call := range thread {
			call()
		}
	}()
	t.Cleanup(func() { close(thread) })
	require.NoError(t, <-result)
	return thread
}

// runCall runs call in directory, and formats its result or its error.
func (thread callThread) runCall(directory string, user modelUser, call func() (any, error)) string {
	result := make(chan string)
	thread <- func() {
		unix.Umask(0o002)
		// Unlike their counterparts in package syscall, these change only the calling thread.
		for _, err := range []error{unix.Setfsuid(0), unix.Chdir(directory), unix.Setgroups(user.groupIDs), unix.Setfsgid(user.groupID), unix.Setfsuid(user.userID)} {
			if err != nil {
				panic(fmt.Sprintf("enter %s as %v: %v", directory, user, err))
			}
		}
		if value, err := call(); err != nil {
			result <- "error: " + err.Error()
		} else {
			result <- fmt.Sprint(value)
		}
	}
	return <-result
}

// permissionOverrides maps a result to the capabilities that skip the checks which give it.
var permissionOverrides = map[string]uint32{
	"error: " + unix.EACCES.Error(): 1 << unix.CAP_DAC_OVERRIDE,
	"error: " + unix.EPERM.Error():  1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER,
}

// runWithCapabilities adds capabilities to the thread until its next runCall.
func runWithCapabilities(capabilities uint32, call func() (any, error)) (any, error) {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return nil, fmt.Errorf("capget: %w", err)
	}
	sets[0].Effective |= capabilities
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return nil, fmt.Errorf("capset: %w", err)
	}
	return call()
}

func compareWithLocalFilesystem(t *testing.T, c *cluster, seed uint64) {
	const callCount, treeComparisonInterval, historyLength = 1000, 250, 40
	name, localRoot := fmt.Sprint("seed", seed), t.TempDir()
	require.NoError(t, os.Mkdir(c.getMountPath(0, name), 0))
	for _, root := range []string{localRoot, c.getMountPath(0, name)} {
		require.NoError(t, os.Chmod(root, 0o777))
	}
	localTable, mountTable, thread := newDescriptorTable(t), newDescriptorTable(t), startCallThread(t)
	generator := &callGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
	var history []string
	successCount := 0
	for index := range callCount {
		generator.listPaths(t, localRoot)
		call := generator.generateCall()
		mountRoot := c.getMountPath(generator.mountIndex, name)
		expected := thread.runCall(localRoot, generator.user, func() (any, error) { return call.run(localTable) })
		actual := thread.runCall(mountRoot, generator.user, func() (any, error) { return call.run(mountTable) })
		for capabilities := uint32(0); actual != expected && strings.HasPrefix(actual, "error: ") && permissionOverrides[expected] > capabilities; {
			// The kernel makes its own checks before the mount checks permissions, and POSIX lets
			// a call report any error that applies. The local call must then have that error too.
			capabilities = permissionOverrides[expected]
			expected = thread.runCall(localRoot, generator.user, func() (any, error) {
				return runWithCapabilities(capabilities, func() (any, error) { return call.run(localTable) })
			})
		}
		history = append(history, fmt.Sprintf("%d: mount %d, user %v: %s = %s", index, generator.mountIndex, generator.user, call.description, expected))
		recentCalls := strings.Join(history[max(len(history)-historyLength, 0):], "\n")
		require.Equal(t, expected, actual, "%s", recentCalls)
		if !strings.HasPrefix(expected, "error: ") {
			successCount++
		}
		if (index+1)%treeComparisonInterval == 0 {
			require.Equal(t, describeTree(t, localRoot), describeTree(t, mountRoot), "%s", recentCalls)
		}
	}
	require.Greater(t, successCount, callCount/4, "the generator must produce enough valid calls")
	t.Logf("%d of %d calls succeeded", successCount, callCount)
}

// describeStatus omits what filesystems may choose: the inode number, the blocks,
// the times of a clock, and the size and link count of a directory.
func describeStatus(status *unix.Stat_t) string {
	description := fmt.Sprintf("mode %#o, owner %d:%d", status.Mode, status.Uid, status.Gid)
	if status.Mtim.Sec < maxExplicitSeconds {
		description += fmt.Sprint(", mtime ", status.Mtim)
	}
	if status.Mode&unix.S_IFMT == unix.S_IFDIR {
		return description
	}
	return fmt.Sprintf("%s, %d links, size %d", description, status.Nlink, status.Size)
}

func describeBytes(data []byte) string {
	return fmt.Sprintf("%d bytes with checksum %08x", len(data), crc32.ChecksumIEEE(data))
}

func describeTree(t *testing.T, root string) (lines []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		var status unix.Stat_t
		require.NoError(t, unix.Lstat(path, &status))
		line := fmt.Sprintf("%q: %v, %s", strings.TrimPrefix(path, root), entry.Type(), describeStatus(&status))
		if entry.Type().IsRegular() {
			line += ", " + describeBytes(readFile(t, path))
		}
		lines = append(lines, line)
		return nil
	}))
	return lines
}
