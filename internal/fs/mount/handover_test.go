package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// handoverLength has more pages than the guard has threads.
const handoverLength = 12 * mebibyte

func (m childMapping) fillBytes(t *testing.T, value byte) {
	require.NoError(t, m.process.callFunction(nil, "call_libc", "memset", m.address, value, m.length))
}

// mapZeros returns a populated mapping of a new file with handoverLength.
func mapZeros(t *testing.T, path string) childMapping {
	mapper := startMapperProcess(t)
	writeFile(t, path, nil)
	require.NoError(t, os.Truncate(path, handoverLength))
	mapping := mapper.mapForWriting(t, path, handoverLength)
	require.NoError(t, mapping.populatePages())
	return mapping
}

// stopDuringCommit makes a mount process stop itself in the first commit of a writeback, whose reply it still owes.
func stopDuringCommit(cluster *testcluster.Cluster, started *mount.Mount) {
	var hasStopped atomic.Bool
	// The other messages wait meanwhile.
	stop := sync.OnceFunc(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
		hasStopped.Store(true)
	})
	cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, _ rpc.Method) bool {
		mayBeCommit := strings.HasPrefix(source, "client") && !hasStopped.Load() && started.CountPageCopies() > 0
		if mayBeCommit && isFunctionRunning("runCommit") {
			stop()
		}
		return false
	}})
}

// waitUntilStopped follows the start of a call that makes server stop itself.
func waitUntilStopped(t *testing.T, server *exec.Cmd) (resume func()) {
	resume = func() { _ = server.Process.Signal(unix.SIGCONT) }
	t.Cleanup(resume)
	waitUntil(t, "the mount has stopped", func() bool { return isStopped(server.Process.Pid) })
	return resume
}

func isStopped(processID int) bool {
	statuses := listThreadFiles(processID, "stat")
	return len(statuses) > 0 && strings.Contains(statuses[0], ") T ")
}

// K15
func TestStoppedMountDropsManyDirtyPagesAndKeepsTheirStores(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	mapping := mapZeros(t, mountPoint+"/file")
	for value := byte(1); value <= 2; value++ {
		mapping.fillBytes(t, value)
		resume := stopProcess(t, server)
		waitUntil(t, "the guard has dropped all pages", func() bool { return mapping.countCachedPages(t) == 0 })
		waitForBytes := mapping.getInterval(handoverLength-1, 1).startBlockedLoad(t)
		resume()
		require.Equal(t, []byte{value}, waitForBytes())
		require.NoError(t, mapping.syncStores())
		requireContent(t, mountPoint+"/file", bytes.Repeat([]byte{value}, handoverLength))
	}
}

func TestGuardAnswersWritebacksThatStoppedMountHasRead(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, stopDuringCommit)
	if server == nil {
		return
	}
	mapping := mapZeros(t, mountPoint+"/file")
	var callIndex int
	require.NoError(t, mapping.process.callFunction(&callIndex, "start_call", "fill_and_sync", mapping.address, 1, mapping.length, unix.MS_SYNC))
	resume := waitUntilStopped(t, server)
	waitUntil(t, "the guard has dropped all pages", func() bool { return mapping.countCachedPages(t) == 0 })
	resume()
	require.NoError(t, mapping.process.callFunction(nil, "wait_for_call", callIndex))
	requireContent(t, mountPoint+"/file", bytes.Repeat([]byte{1}, handoverLength))
}
