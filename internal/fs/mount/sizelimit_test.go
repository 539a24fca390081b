package mount_test

import (
	"crypto/rand"
	"os"
	"os/signal"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const fileSizeLimit = 100_000

// limitFileSize must run in the subprocess of runOnMounts.
func limitFileSize(t *testing.T) {
	signal.Ignore(unix.SIGXFSZ)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileSizeLimit, Max: unix.RLIM_INFINITY}))
}

func appendZeros(t *testing.T, descriptor, length int) {
	writtenLength, err := unix.Write(descriptor, make([]byte, length))
	require.NoError(t, err)
	require.Equal(t, length, writtenLength)
}

// startInterceptedPair is startMountPair with the handler that intercept returns on the first mount.
func startInterceptedPair(t *testing.T, intercept func(fuse.RawFileSystem) fuse.RawFileSystem) mountPair {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	mounts := mountPair{mount.StartIntercepted(t, openFileSystem(t, cluster), intercept), createMountPoint(t)}
	startMount(t, openFileSystem(t, cluster), mounts[1])
	return mounts
}

func TestFileSizeLimitOfAppenderFollowsRemoteTruncation(t *testing.T) {
	const flags, sizeLimit = unix.O_WRONLY | unix.O_APPEND, 1 << 40 // No file of the cluster reaches this limit.
	var handler fuse.RawFileSystem
	mounts := startInterceptedPair(t, func(started fuse.RawFileSystem) fuse.RawFileSystem {
		handler = started
		return started
	})
	// openFilled returns a new file that ends with an append at size.
	openFilled := func(size int64) (descriptor int, remotePath string) {
		localPath, remotePath := mounts.getPaths(rand.Text())
		descriptor = openFile(t, localPath, flags|unix.O_CREAT)
		require.NoError(t, unix.Ftruncate(descriptor, size-fileSizeLimit))
		appendZeros(t, descriptor, fileSizeLimit)
		return descriptor, remotePath
	}
	// A writer does not wait for a mount that has stalled until the end of its subscription (K15).
	truncateRemotely := func(remotePath string, size int64) {
		require.NoError(t, os.Truncate(remotePath, size))
		mount.RefreshLapsedCachesOf(t, handler)
	}
	descriptor, remotePath := openFilled(sizeLimit - 10)
	truncateRemotely(remotePath, sizeLimit-fileSizeLimit)
	var formerLimit unix.Rlimit
	require.NoError(t, unix.Prlimit(0, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: sizeLimit, Max: unix.RLIM_INFINITY}, &formerLimit))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &formerLimit)) }()
	appendZeros(t, descriptor, 10)
	waitUntil(t, "the cached size is exact", func() bool { return getCachedSize(t, descriptor) == sizeLimit-fileSizeLimit+10 })
	appendZeros(t, descriptor, fileSizeLimit-10)

	for range 10 {
		descriptor, remotePath = openFilled(sizeLimit)
		truncateRemotely(remotePath, 0) // A subscription to growth alone would report any other size of a new file.
		appendZeros(t, descriptor, 1)
	}
	descriptor, remotePath = openFilled(sizeLimit)
	truncateRemotely(remotePath, sizeLimit-fileSizeLimit)
	appendZeros(t, descriptor, fileSizeLimit)

	localPath, remotePath := mounts.getPaths("unwritten")
	writeFile(t, remotePath, nil)
	require.NoError(t, os.Truncate(remotePath, sizeLimit))
	unwritten := openFile(t, localPath, flags)
	truncateRemotely(remotePath, 0)
	appendZeros(t, unwritten, 1)
	require.ErrorIs(t, getError(unix.Write(descriptor, []byte{0})), unix.EFBIG)
}

func TestFirstAppendUnderNewFileSizeLimitFollowsRemoteTruncation(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		localPath, remotePath := mounts.getPaths("file")
		descriptor := openFile(t, localPath, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
		appendZeros(t, descriptor, fileSizeLimit)
		require.NoError(t, os.Truncate(remotePath, 0))
		limitFileSize(t)
		t.Run("T44", func(t *testing.T) {
			knownbug.ExpectFailure(t, "T44", func() error { return getError(unix.Write(descriptor, []byte{0})) })
		})
	})
}

func TestWriteBeyondTheMaximumSizeKeepsThePosition(t *testing.T) {
	const offset = 1<<62 + 5
	descriptor := openFile(t, startRemoteFile(t).path, unix.O_RDWR)
	require.NoError(t, getError(unix.Seek(descriptor, offset, unix.SEEK_SET)))
	require.ErrorIs(t, getError(unix.Write(descriptor, []byte("x"))), unix.EFBIG)
	require.Never(t, func() bool {
		position, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
		return err == nil && position != offset
	}, 300*time.Millisecond, 10*time.Millisecond)
}
