package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// writeInterceptor calls beforeWrite, unless it is nil, before each WRITE.
type writeInterceptor struct {
	fuse.RawFileSystem
	beforeWrite *atomic.Pointer[func()]
}

func (w writeInterceptor) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if hook := w.beforeWrite.Load(); hook != nil {
		(*hook)()
	}
	return w.RawFileSystem.Write(cancel, input, data)
}

// createFilesInTwoRanges returns the paths of two files that have the content "old".
func createFilesInTwoRanges(t *testing.T, cluster *testcluster.Cluster, mountPoint string) (paths [2]string) {
	for index := 0; paths[0] == "" || paths[1] == ""; index++ {
		path := fmt.Sprint(mountPoint, "/", index, "/file")
		require.NoError(t, os.Mkdir(strings.TrimSuffix(path, "/file"), 0o755))
		writeFile(t, path, []byte("old"))
		paths[min(cluster.GetNode(0).GetGossipCache().FindRoute(getStatus(t, path).Ino).Range.FirstGroup-wire.FirstMetadataGroup, 1)] = path
	}
	return paths
}

// isWriteCommitting reports whether the handler of a WRITE waits for the response to its commit.
func isWriteCommitting() bool {
	var stacks strings.Builder
	return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && slices.ContainsFunc(strings.Split(stacks.String(), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, "commitWrite") && strings.Contains(stack, "commitRequest")
	})
}

// T521
func TestLockOnAnotherFileOutlastsAbandonedWrite(t *testing.T) {
	const program = `
import fcntl, os, sys
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
os.write(os.open(sys.argv[2], os.O_WRONLY), b'new')
`
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 5, ConfigureClient: func(config *kvclient.Config) { config.Timeout = 10 * time.Minute }})
	var beforeWrite atomic.Pointer[func()]
	mountPoint := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return writeInterceptor{handler, &beforeWrite}
	})
	paths := createFilesInTwoRanges(t, cluster, mountPoint)
	dataPath, lockPath, other := paths[0], paths[1], openFileSystem(t, cluster)
	dataInode, lock := getStatus(t, dataPath).Ino, fs.Lock{Type: fs.LockWrite}
	next, _, err := other.OpenFile(t.Context(), fs.Credentials{}, getStatus(t, lockPath).Ino, unix.O_RDWR)
	require.NoError(t, err)
	laterLocker := openFile(t, strings.TrimSuffix(lockPath, "file")+"later", unix.O_RDWR|unix.O_CREAT)

	request, outage := newEvent(), newEvent()
	beforeWrite.Store(new(func() {
		request.signal()
		outage.wait(t, "outage")
	}))
	holder := exec.Command("python3", "-c", program, lockPath, dataPath)
	holder.Stderr = os.Stderr
	require.NoError(t, holder.Start())
	request.wait(t, "WRITE request")
	crashedIndexes := cluster.CrashMajorityOf(dataInode)
	outage.signal()
	waitUntil(t, "the write has sent its commit", isWriteCommitting)
	require.NoError(t, holder.Process.Kill())
	require.ErrorContains(t, holder.Wait(), "killed")
	lockError := next.SetLock(t.Context(), lock, false)

	// A lock that follows the write cannot guard it.
	require.NoError(t, unix.Flock(laterLocker, unix.LOCK_EX))
	require.NoError(t, unix.Flock(laterLocker, unix.LOCK_UN))
	for _, index := range crashedIndexes {
		cluster.RestartNode(index)
	}
	require.ErrorIs(t, lockError, unix.EAGAIN)
	waitUntil(t, "the lock is released", func() bool { return next.SetLock(t.Context(), lock, false) == nil })
}
