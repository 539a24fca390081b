package mount_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The timeouts of each group of calls would add up to far more than conditionTimeout.
func TestQueuedCallsFailTogetherInAnOutage(t *testing.T) {
	const callCount = 16
	file := startRemoteFileWithShortTimeout(t)
	root := openFile(t, filepath.Dir(file.path), unix.O_DIRECTORY)
	calls := map[string]func(descriptor, index int) error{
		"pwrite": func(descriptor, index int) error {
			return getError(unix.Pwrite(descriptor, []byte("data"), int64(index)))
		},
		"write":     func(descriptor, _ int) error { return getError(unix.Write(descriptor, make([]byte, 2*mebibyte))) },
		"ftruncate": func(descriptor, index int) error { return unix.Ftruncate(descriptor, int64(index)) },
		"fallocate": func(descriptor, _ int) error { return unix.Fallocate(descriptor, 0, 0, 1) },
		"fchmod":    func(descriptor, _ int) error { return unix.Fchmod(descriptor, 0o600) },
		"mkdir":     func(_, index int) error { return unix.Mkdirat(root, fmt.Sprint(index), 0o755) },
	}
	descriptors := map[string]int{}
	for name := range calls {
		descriptors[name] = openFile(t, file.path+name, unix.O_WRONLY|unix.O_CREAT)
	}
	require.NoError(t, unix.Fstat(root, new(unix.Stat_t)))
	file.cluster.Network.Isolate(file.mountClient.Name)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer file.cluster.Heal()
	var returnedCount atomic.Int32
	for name, call := range calls {
		for index := range callCount {
			callers.Go(func() {
				assert.ErrorIs(t, call(descriptors[name], index), unix.EIO, name)
				returnedCount.Add(1)
			})
		}
	}
	waitUntil(t, "all calls have returned", func() bool { return int(returnedCount.Load()) == callCount*len(calls) })
}

// writeObserver runs beforeWrite for each WRITE request.
type writeObserver struct {
	fuse.RawFileSystem
	beforeWrite func(*fuse.WriteIn)
}

func (o writeObserver) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	o.beforeWrite(input)
	return o.RawFileSystem.Write(cancel, input, data)
}

// openIsolatedFile returns a descriptor on a mount that is cut off, and whose store calls have timeout.
func openIsolatedFile(t *testing.T, timeout time.Duration, flags int, beforeWrite func(*testcluster.Cluster, *fuse.WriteIn)) int {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3, ConfigureClient: func(config *kvclient.Config) { config.Timeout = timeout }})
	client := cluster.StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	descriptor := openFile(t, mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return writeObserver{handler, func(input *fuse.WriteIn) { beforeWrite(cluster, input) }}
	})+"/file", flags|unix.O_CREAT)
	cluster.Network.Isolate(client.Name)
	t.Cleanup(cluster.Heal)
	return descriptor
}

func TestCallsThatStartLateInAnOutageSucceed(t *testing.T) {
	const timeout = 12 * time.Second
	descriptor := openIsolatedFile(t, timeout, unix.O_WRONLY, func(cluster *testcluster.Cluster, input *fuse.WriteIn) {
		if input.Offset == 1 {
			time.AfterFunc(timeout/10, cluster.Heal) // An overdue call would have failed by then.
		}
	})
	queuedResult := make(chan error, 1)
	defer time.AfterFunc(timeout*9/10, func() { queuedResult <- getError(unix.Pwrite(descriptor, []byte("late"), 1)) }).Stop()
	require.ErrorIs(t, getError(unix.Pwrite(descriptor, []byte("early"), 0)), unix.EIO)
	require.NoError(t, <-queuedResult)
}

// The mount holds the inode lock from the expiry until its own timeout.
func TestAppendThatStartsLateInAnOutageSucceeds(t *testing.T) {
	const timeout = 12 * time.Second
	descriptor := openIsolatedFile(t, timeout, unix.O_RDWR|unix.O_APPEND, func(cluster *testcluster.Cluster, _ *fuse.WriteIn) { cluster.Heal() })
	time.Sleep(timeout * 9 / 10)
	require.NoError(t, getError(unix.Write(descriptor, []byte("late"))))
}
