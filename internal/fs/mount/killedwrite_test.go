package mount_test

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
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

// startKillingMount is startMountProcess with a killingHandler. It returns "" in the subprocess.
func startKillingMount(t *testing.T) (mountPoint string) {
	requireWritableMappings(t) // The kernel can then resend requests.
	_, mountPoint = startMountProcess(t, func(_ *testcluster.Cluster, started *mount.Mount) {
		require.NoError(t, started.Unmount())
		start := mount.NewInterceptedStart(func(served fuse.RawFileSystem) fuse.RawFileSystem { return killingHandler{served} })
		startMountWith(t, start, started.GetFileSystem(), os.Getenv(servedPathVariable))
	})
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
