package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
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
	descriptor, data, lengths := openFile(t, mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT), make([]byte, 3*mebibyte), make(chan int, 1)
	go func() {
		length, _ := unix.Write(descriptor, data)
		lengths <- length
	}()
	waitUntilStopped(t, server)
	killGuardOfStoppedMount(t, server)
	require.NoError(t, server.Process.Kill())
	knownbug.ExpectFailure(t, "K13", func() error {
		// The first request has committed the whole call. An error would say that its outcome is unknown.
		if length := <-lengths; length >= 0 && length != len(data) {
			return fmt.Errorf("write has returned %d of %d committed bytes", length, len(data))
		}
		return nil
	})
}
