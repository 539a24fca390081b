package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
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

// delayedWriteHandler passes each WRITE beyond offset 0 on once resumed is closed.
type delayedWriteHandler struct {
	fuse.RawFileSystem
	delayedCount atomic.Int32
	resumed      chan struct{}
}

func (h *delayedWriteHandler) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.Offset > 0 {
		h.delayedCount.Add(1)
		<-h.resumed
	}
	return h.RawFileSystem.Write(cancel, input, data)
}

func TestUnmountLetsCommittedLongWriteReturnItsLength(t *testing.T) {
	requireFUSE(t)
	handler, mountPoint := &delayedWriteHandler{resumed: make(chan struct{})}, t.TempDir()
	start := mount.NewInterceptedStart(func(served fuse.RawFileSystem) fuse.RawFileSystem {
		handler.RawFileSystem = served
		return handler
	})
	started := startMountWith(t, start, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
	resume := sync.OnceFunc(func() { close(handler.resumed) })
	defer resume()
	descriptor, data := openFile(t, mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT), make([]byte, 33*mebibyte)
	var calls errgroup.Group
	var length int
	calls.Go(func() (err error) {
		length, err = unix.Write(descriptor, data)
		return err
	})
	waitUntil(t, "the second request has arrived", func() bool { return handler.delayedCount.Load() > 0 })
	calls.Go(started.Unmount)
	waitUntilRunning(t, "FinishLongWrites")
	resume()
	require.NoError(t, calls.Wait())
	require.Equal(t, len(data), length)
}

func TestUnmountEndsCallAtReadGateWithENOTCONN(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	source, destination := openFile(t, file.path, unix.O_RDONLY), openFile(t, file.path+".copy", unix.O_WRONLY|unix.O_CREAT)
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("longer"), 0) // This returns once the mount's subscription has expired.
	waitUntil(t, "the gate is closed", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", file.mount.GetGuardProcessID()))
		return !slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return strings.Contains(string(content), "fanotify mnt_id:")
		})
	})
	var copier errgroup.Group
	copier.Go(func() error { return getError(unix.CopyFileRange(source, nil, destination, nil, 1, 0)) })
	waitUntilRunning(t, "prepareSplice")
	require.NoError(t, file.mount.Unmount())
	require.ErrorIs(t, copier.Wait(), unix.ENOTCONN)
}
