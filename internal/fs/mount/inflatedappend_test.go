package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// startBlockedWrite returns once a write of data is blocked in the kernel.
func startBlockedWrite(t *testing.T, descriptor int, data string) <-chan error {
	threadIDs, result := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		result <- getError(unix.Write(descriptor, []byte(data)))
	}()
	path := "/proc/self/task/" + strconv.Itoa(<-threadIDs) + "/syscall"
	waitUntil(t, "the write blocks", func() bool {
		content, _ := os.ReadFile(path)
		return strings.HasPrefix(string(content), strconv.Itoa(unix.SYS_WRITE)+" ")
	})
	return result
}

func TestIsolatedAppenderKeepsNoOutdatedSizeAndGetsExactPosition(t *testing.T) {
	for name, lacksHandles := range map[string]bool{"privileged": false, "unprivileged": true} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			if lacksHandles {
				file.mount.DisableHandles()
			}
			file.write(t, []byte("old"), 0)
			descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_APPEND)

			file.cluster.Network.Isolate(file.mountClient.Name)
			file.write(t, []byte("new"), int64(len("old")))
			var cached unix.Statx_t
			require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
			assert.GreaterOrEqual(t, cached.Size, uint64(len("oldnew")), "sendfile ends at the cached size without a request")
			result := startBlockedWrite(t, descriptor, "local")
			file.cluster.Heal()
			require.NoError(t, <-result)
			firstPosition, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
			position := firstPosition
			if firstPosition == fs.MaxFileSize+int64(len("local")) {
				waitUntil(t, "the position is not inflated", func() bool {
					position, err = unix.Seek(descriptor, 0, unix.SEEK_CUR)
					return position != firstPosition
				})
			}
			require.NoError(t, err)
			require.EqualValues(t, len("oldnewlocal"), position)
			require.Equal(t, "oldnewlocal", string(readAt(t, descriptor, 100, 0)))
			// The append can win the inode lock against suspendAppends, and the lseek can precede the mount's.
			t.Run("T25", func(t *testing.T) {
				knownbug.ExpectIntermittentFailure(t, "T25", func() error {
					if firstPosition != position {
						return fmt.Errorf("the position directly after the append was %d instead of %d", firstPosition, position)
					}
					return nil
				})
			})
		})
	}
}

// fcntl sets O_APPEND without a request, so the expiry does not block the append. Neither does it after a timeout.
func TestAppendAtInflatedSizeSucceeds(t *testing.T) {
	for _, length := range []int{5, 2*mebibyte + 5} {
		file, data := startRemoteFile(t), strings.Repeat("x", length)
		file.write(t, []byte("old"), 0)
		descriptor := openFile(t, file.path, unix.O_RDWR)
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_APPEND)
		require.NoError(t, err)

		file.cluster.Network.Isolate(file.mountClient.Name)
		waitUntil(t, "the size is inflated", func() bool { return getCachedSize(t, descriptor) > int64(len("old")) })
		result := startBlockedWrite(t, descriptor, data)
		file.cluster.Heal()
		require.NoError(t, <-result)
		waitUntil(t, "the position and the cached size are exact", func() bool {
			position, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
			return err == nil && position == int64(len("old")+length) && getCachedSize(t, descriptor) == position
		})
		requireContent(t, file.path, []byte("old"+data))
	}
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
