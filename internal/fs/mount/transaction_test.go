package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func sendIoctl(descriptor int, command uint) error {
	return unix.IoctlSetInt(descriptor, command, 0)
}

func TestTransactionAppearsAtCommit(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		oldData, newData := generateBytes(9*mebibyte), generateBytes(7*mebibyte)
		writeFile(t, writerPath, oldData)
		writer := openFile(t, writerPath, unix.O_RDWR)
		require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
		require.NoError(t, unix.Ftruncate(writer, 0))
		writeAt(t, writer, newData[100:], 100)
		writeAt(t, writer, newData[:100], 0)
		requireContent(t, writerPath, oldData)
		requireContent(t, readerPath, oldData)

		require.NoError(t, sendIoctl(writer, mount.IoctlCommit))
		requireContent(t, readerPath, newData)
		writeAt(t, writer, []byte("direct"), int64(len(newData)))
		requireContent(t, readerPath, append(newData, "direct"...))
	})
}

func TestAbortAndCloseDiscardTransaction(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writeFile(t, writerPath, []byte("old"))
		writer := openDescriptor(t, writerPath, unix.O_WRONLY)
		for _, end := range []func() error{
			func() error { return sendIoctl(writer, mount.IoctlAbort) },
			func() error { return unix.Close(writer) },
		} {
			require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
			writeAt(t, writer, generateBytes(5*mebibyte), 0)
			require.NoError(t, end())
			requireContent(t, readerPath, []byte("old"))
		}
	})
}

func TestTransactionRejectsMisuse(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, _ := mounts.getPaths("file")
		appender := openFile(t, path, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		require.ErrorIs(t, sendIoctl(appender, mount.IoctlCommit), unix.EINVAL)
		require.ErrorIs(t, sendIoctl(appender, mount.IoctlAbort+1), unix.ENOTTY)
		require.ErrorIs(t, sendIoctl(openFile(t, mounts[0], unix.O_RDONLY), mount.IoctlBegin), unix.ENOTTY)
		require.ErrorIs(t, sendIoctl(openFile(t, path, unix.O_RDONLY), mount.IoctlBegin), unix.EBADF)

		require.NoError(t, sendIoctl(appender, mount.IoctlBegin))
		require.ErrorIs(t, sendIoctl(appender, mount.IoctlBegin), unix.EBUSY)
		_, err := unix.Write(appender, []byte("data"))
		require.ErrorIs(t, err, unix.EINVAL)
		require.ErrorIs(t, unix.Fallocate(appender, 0, 0, 1), unix.EOPNOTSUPP)
	})
}

func TestTransactionCannotCommitAfterFailedCall(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const excessiveSize = 1<<62 + 1
		for name, makeFailingCall := range map[string]func(descriptor int) error{
			"write past the size limit": func(descriptor int) error {
				_, err := unix.Pwrite(descriptor, []byte("x"), excessiveSize)
				return err
			},
			"truncation past the size limit": func(descriptor int) error { return unix.Ftruncate(descriptor, excessiveSize) },
			"RWF_APPEND": func(descriptor int) error {
				_, err := unix.Pwritev2(descriptor, [][]byte{[]byte("x")}, 0, unix.RWF_APPEND)
				return err
			},
			"O_APPEND": func(descriptor int) error {
				_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_APPEND)
				require.NoError(t, err)
				_, err = unix.Write(descriptor, []byte("x"))
				return err
			},
		} {
			writerPath, readerPath := mounts.getPaths(name)
			writeFile(t, writerPath, []byte("old"))
			writer := openFile(t, writerPath, unix.O_WRONLY)
			require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
			writeAt(t, writer, []byte("new"), 0)
			failure := makeFailingCall(writer)
			require.Error(t, failure, name)
			require.ErrorIs(t, sendIoctl(writer, mount.IoctlCommit), failure, name)
			requireContent(t, readerPath, []byte("old"))
		}
	})
}
