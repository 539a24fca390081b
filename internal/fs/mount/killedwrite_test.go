package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// killingHandler kills its process at the first WRITE beyond offset 0.
type killingHandler struct{ fuse.RawFileSystem }

func (h killingHandler) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.Offset > 0 {
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
	return h.RawFileSystem.Write(cancel, input, data)
}

// startInterceptedMountProcess is startMountProcess with the handler that intercept returns.
func startInterceptedMountProcess(t *testing.T, intercept func(fuse.RawFileSystem) fuse.RawFileSystem) (server *exec.Cmd, mountPoint string) {
	return startMountProcess(t, func(_ *testcluster.Cluster, started *mount.Mount) {
		require.NoError(t, started.Unmount())
		startMountWith(t, mount.NewInterceptedStart(intercept), started.GetFileSystem(), os.Getenv(servedPathVariable))
	})
}

// startKillingMount is startMountProcess with a killingHandler. It returns "" in the subprocess.
func startKillingMount(t *testing.T) (mountPoint string) {
	requireWritableMappings(t) // The kernel can then resend requests.
	_, mountPoint = startInterceptedMountProcess(t, func(served fuse.RawFileSystem) fuse.RawFileSystem { return killingHandler{served} })
	return mountPoint
}

// K13
func TestKilledMountLetsCommittedLongWriteReturnItsLength(t *testing.T) {
	mountPoint := startKillingMount(t)
	if mountPoint == "" {
		return
	}
	descriptor, data := openFile(t, mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT), make([]byte, 33*mebibyte)
	length, err := unix.Write(descriptor, data)
	require.NoError(t, err)
	require.Equal(t, len(data), length)
	require.Error(t, getError(unix.Write(descriptor, data)), "the next call is not committed")
}

// stoppingHandler stops its process at the first WRITE beyond offset 0.
type stoppingHandler struct{ fuse.RawFileSystem }

func (h stoppingHandler) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.Offset > 0 {
		_ = unix.Kill(os.Getpid(), unix.SIGSTOP)
		<-cancel
	}
	return h.RawFileSystem.Write(cancel, input, data)
}

// The other case of K13 needs a kernel before Linux 6.9, which cannot resend a request.
func TestMountThatIsKilledWithItsGuardLetsCommittedLongWriteReturnItsLength(t *testing.T) {
	server, mountPoint := startInterceptedMountProcess(t, func(served fuse.RawFileSystem) fuse.RawFileSystem { return stoppingHandler{served} })
	if server == nil {
		return
	}
	descriptor, data, results := openFile(t, mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT), make([]byte, 3*mebibyte), make(chan error, 1)
	go func() {
		length, err := unix.Write(descriptor, data)
		results <- checkCommittedLength(length, len(data), err)
	}()
	waitUntilStopped(t, server)
	killGuardOfStoppedMount(t, server)
	require.NoError(t, server.Process.Kill())
	knownbug.ExpectFailure(t, "K13", func() error { return <-results })
}

// MNT_FORCE ends the connection in the kernel, so neither the mount nor its guard can answer the later requests.
func TestForcedUnmountLetsCommittedLongWriteReturnItsLength(t *testing.T) {
	file, mountPoint, data := startRemoteFile(t), t.TempDir(), generateBytes(3*mebibyte)
	var beforeWrite atomic.Pointer[func()]
	start := mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem { return writeInterceptor{handler, &beforeWrite} })
	startMountWith(t, start, openFileSystem(t, file.cluster), mountPoint)
	beforeWrite.Store(new(func() {
		beforeWrite.Store(new(func() { assert.NoError(t, mount.Detach(mountPoint)) }))
	}))
	length, err := unix.Write(openFile(t, mountPoint+"/file", unix.O_WRONLY), data)
	requireContent(t, file.path, data)
	knownbug.ExpectFailure(t, "K13", func() error { return checkCommittedLength(length, len(data), err) })
}

// checkCommittedLength accepts an error of a committed write, which says that its outcome is unknown.
func checkCommittedLength(length, committedLength int, writeError error) error {
	if writeError == nil && length != committedLength {
		return fmt.Errorf("write has returned %d of %d committed bytes", length, committedLength)
	}
	return nil
}
