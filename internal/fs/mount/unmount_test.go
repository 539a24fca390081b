package mount_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestUnmountEndsLockCallsInOutage(t *testing.T) {
	// A lock call that ignores the unmount ends after 25 s.
	const maxDuration = 20 * time.Second
	file := startRemoteFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	require.NoError(t, unix.Flock(descriptor, unix.LOCK_SH))
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	var locker errgroup.Group
	locker.Go(func() error { return unix.Flock(descriptor, unix.LOCK_EX) })
	waitUntilRunning(t, "trySetLock")
	startTime := time.Now()
	require.NoError(t, file.mount.Unmount())
	require.Less(t, time.Since(startTime), maxDuration)
	require.Error(t, locker.Wait())
}
