package mount_test

import (
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// releaseDelayer holds each RELEASE until the channel in resumed is closed.
type releaseDelayer struct {
	fuse.RawFileSystem
	resumed atomic.Pointer[chan struct{}]
}

func (d *releaseDelayer) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if resumed := d.resumed.Load(); resumed != nil {
		<-*resumed
	}
	d.RawFileSystem.Release(cancel, input)
}

func TestLockOfClosedFileRefusesNoRequest(t *testing.T) {
	delayer := &releaseDelayer{}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		delayer.RawFileSystem = handler
		return delayer
	})
	for name, tryLock := range map[string]func(descriptor int) error{
		"flock": func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) },
		"ofd": func(descriptor int) error {
			return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
	} {
		path, remotePath := mounts.getPaths(name)
		holder, contender := openDescriptor(t, path, unix.O_RDWR|unix.O_CREAT), openFile(t, remotePath, unix.O_RDWR)
		require.NoError(t, tryLock(holder))
		duplicate, err := unix.FcntlInt(uintptr(holder), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(duplicate))
		require.ErrorIs(t, tryLock(contender), unix.EAGAIN, "%s: the description is still open", name)

		resumed, results := make(chan struct{}), make(chan error, 1)
		delayer.resumed.Store(&resumed)
		mount.ExtendReleaseTimeouts(delayer.RawFileSystem, time.Minute)
		require.NoError(t, unix.Close(holder))
		go func() { results <- tryLock(contender) }()
		waitUntil(t, "the request waits or has ended", func() bool { return len(results) > 0 || isFunctionRunning("waitForCloses") })
		close(resumed)
		require.NoError(t, <-results, name)
	}
}

// The reply to a FLUSH in execve must not wait for an inspection of its caller.
func TestChildOfLockHolderExecutesAndKeepsTheLock(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		holder, contender := openFile(t, path, unix.O_RDWR|unix.O_CREAT), openFile(t, remotePath, unix.O_RDWR)
		require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
		require.NoError(t, exec.Command("true").Run())
		require.ErrorIs(t, unix.Flock(contender, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	})
}

// tryLockBeforeRelease returns the result of flock on another mount, while the RELEASE that follows dropLastReference is delayed.
func tryLockBeforeRelease(t *testing.T, adapt func(*kernelprobe.Behavior, *mount.Config), dropLastReference func(holder int)) error {
	delayer, resumed := &releaseDelayer{}, make(chan struct{})
	file, mountPoint := startRemoteFile(t), t.TempDir()
	startMountWith(t, mount.NewAdaptedStart(adapt, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		delayer.RawFileSystem = handler
		return delayer
	}), openFileSystem(t, file.cluster), mountPoint)
	holder, contender := openDescriptor(t, mountPoint+"/file", unix.O_RDONLY), openFile(t, file.path, unix.O_RDWR)
	require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
	delayer.resumed.Store(&resumed)
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	dropLastReference(holder)
	err := unix.Flock(contender, unix.LOCK_EX|unix.LOCK_NB)
	resume()
	require.NoError(t, unix.Flock(contender, unix.LOCK_EX))
	return err
}

func TestLockOfClosedFileRefusesNoRequestBeforeLateRelease(t *testing.T) {
	err := tryLockBeforeRelease(t, nil, func(holder int) { require.NoError(t, unix.Close(holder)) })
	knownbug.ExpectFailure(t, "U50", func() error { return err })
}

func disableMappingInodes(behavior *kernelprobe.Behavior, _ *mount.Config) {
	behavior.HasMappingInodes = false
}

// The kernel sends no FLUSH for munmap. With mapping inodes, the same RELEASE uses their connection, which a test cannot delay.
func TestLockOfUnmappedFileRefusesNoRequest(t *testing.T) {
	err := tryLockBeforeRelease(t, disableMappingInodes, func(holder int) {
		mapping, err := unix.Mmap(holder, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		require.NoError(t, unix.Close(holder))
		waitUntil(t, "the close is withdrawn", func() bool { return !isFunctionRunning("announceClose") })
		require.False(t, isFunctionRunning("releaseDelayer"))
		require.NoError(t, unix.Munmap(mapping))
	})
	knownbug.ExpectFailure(t, "U50", func() error { return err })
}
