package mount_test

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func commitBytes(descriptor int, expectedBytes uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), mount.IoctlCommitBytes, uintptr(unsafe.Pointer(&expectedBytes))); errno != 0 {
		return errno
	}
	return nil
}

func TestCheckedCommitFailsAfterWriteThatKernelRefuses(t *testing.T) {
	localPath, remotePath := startAdaptedPair(t, mount.LimitRequests, nil).getPaths("file")
	writer, data := openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT), generateBytes(3*mebibyte)
	require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
	writeAt(t, writer, data, 0)
	require.ErrorIs(t, getError(unix.Write(writer, allocateWithInaccessiblePage(t, os.Getpagesize(), 0))), unix.EFAULT)
	require.ErrorIs(t, commitBytes(writer, uint64(len(data)+os.Getpagesize())), unix.ECANCELED)
	require.ErrorIs(t, commitBytes(writer, uint64(len(data))), unix.EINVAL, "the transaction has ended")
	requireContent(t, remotePath, nil)

	// A call of several requests counts once, and so does an overwrite.
	require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
	writeAt(t, writer, data, 0)
	writeAt(t, writer, data[:10], 0)
	require.NoError(t, commitBytes(writer, uint64(len(data)+10)))
	requireContent(t, remotePath, data)
}
