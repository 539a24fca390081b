package mount_test

import (
	"crypto/rand"
	"os"
	"os/signal"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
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

func TestFileSizeLimitOfAppenderFollowsRemoteTruncation(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const flags = unix.O_WRONLY | unix.O_APPEND | unix.O_CREAT
		localPath, remotePath := mounts.getPaths("opened before the limit")
		descriptor := openFile(t, localPath, flags)
		appendZeros(t, descriptor, fileSizeLimit-10)
		require.NoError(t, os.Truncate(remotePath, 0))
		limitFileSize(t)
		appendZeros(t, descriptor, 10)
		waitUntil(t, "the cached size is exact", func() bool { return getCachedSize(t, descriptor) == 10 })
		appendZeros(t, descriptor, fileSizeLimit-10)

		for range 10 {
			requireUnlessStalled(t, func() error {
				localPath, remotePath = mounts.getPaths(rand.Text())
				descriptor = openFile(t, localPath, flags)
				appendZeros(t, descriptor, fileSizeLimit)
				require.NoError(t, os.Truncate(remotePath, 0))
				return getError(unix.Write(descriptor, []byte{0}))
			})
		}
		appendZeros(t, descriptor, fileSizeLimit-1)

		requireUnlessStalled(t, func() error {
			localPath, remotePath = mounts.getPaths(rand.Text())
			writeFile(t, remotePath, make([]byte, fileSizeLimit))
			unwritten := openFile(t, localPath, flags)
			require.NoError(t, os.Truncate(remotePath, 0))
			return getError(unix.Write(unwritten, []byte{0}))
		})
		require.ErrorIs(t, getError(unix.Write(descriptor, []byte{0})), unix.EFBIG)
	})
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
