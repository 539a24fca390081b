package mount_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// K15
func TestGuardThatEndsIsReplaced(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	file := cacheFile(t, startMapperProcess(t), mountPoint+"/file")
	formerID := findGuard(t, server.Process.Pid)
	require.NoError(t, unix.Kill(formerID, unix.SIGKILL))
	var guardID int
	waitUntil(t, "another guard waits for the heartbeat", func() bool {
		guardID, _ = strconv.Atoi(strings.TrimSpace(strings.Join(listThreadFiles(server.Process.Pid, "children"), "")))
		return guardID != formerID && slices.ContainsFunc(listThreadFiles(guardID, "wchan"), func(function string) bool {
			return strings.Contains(function, "timerfd") || strings.Contains(function, "do_wait_intr")
		})
	})
	require.NoError(t, server.Process.Kill())
	waitUntilExited(t, guardID)
	file.requireDisabled(t)
}

func TestStoppedGuardIsResumed(t *testing.T) {
	file := startRemoteFile(t)
	require.NoError(t, unix.Kill(file.mount.GetGuardProcessID(), unix.SIGSTOP))
	require.NoError(t, file.mount.Unmount()) // It waits for the guard.
}

func TestStoppedGuardResumesWhenItsMountIsKilled(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	file := cacheFile(t, startMapperProcess(t), mountPoint+"/file")
	guardID := findGuard(t, server.Process.Pid)
	stopProcess(t, server)
	require.NoError(t, unix.Kill(guardID, unix.SIGSTOP))
	waitUntil(t, "the guard has stopped", func() bool { return isStopped(guardID) })
	require.NoError(t, server.Process.Kill())
	waitUntilExited(t, guardID)
	file.requireDisabled(t)
}

func TestMountAndGuardThatAreBothStoppedDropPages(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	file := cacheFile(t, startMapperProcess(t), mountPoint+"/file")
	guardID := findGuard(t, server.Process.Pid)
	stopProcess(t, server) // It resumes the guard after the test.
	require.NoError(t, unix.Kill(guardID, unix.SIGSTOP))
	// The guard can have dropped the page before its own stop.
	knownbug.ExpectIntermittentFailure(t, "K15", func() error {
		time.Sleep(3 * time.Second) // No writer waits longer for this mount.
		if count := file.mapping.countCachedPages(t); count > 0 {
			return fmt.Errorf("%d pages are cached after the expiry of their subscription", count)
		}
		return nil
	})
}
