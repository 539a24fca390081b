package mount_test

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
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
		require.ErrorIs(t, unix.Fallocate(appender, unix.FALLOC_FL_ZERO_RANGE, 0, 1), unix.EOPNOTSUPP)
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

// The kernel sends no further request for a writer that is killed.
func TestTransactionHasAllOfAbandonedWrite(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(3*mebibyte)
	writer := openFile(t, file.path, unix.O_WRONLY)
	require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		if input.Offset > 0 {
			return fuse.EINTR
		}
		return fuse.OK
	})
	length, err := unix.Pwrite(writer, data, 0)
	require.NoError(t, err)
	require.Less(t, length, len(data))
	require.NoError(t, sendIoctl(writer, mount.IoctlCommit))
	file.requireContent(t, data)
}

func TestTransactionStagesExtension(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writer := openFile(t, writerPath, unix.O_RDWR|unix.O_CREAT)
		var expected string
		for _, step := range []struct {
			change  func()
			content string
		}{
			{func() { writeAt(t, writer, []byte("ab"), 0) }, "ab\x00\x00"},
			{func() { writeAt(t, writer, []byte("cdef"), 2) }, "abcdef"},
			{func() { require.NoError(t, unix.Fallocate(writer, 0, 0, 7)) }, "abcdef\x00"},
			{func() {
				require.NoError(t, unix.Fallocate(writer, 0, 0, 9))
				require.NoError(t, unix.Ftruncate(writer, 1))
			}, "a\x00\x00\x00"},
		} {
			require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
			step.change()
			require.NoError(t, unix.Fallocate(writer, 0, 1, 3))
			requireContent(t, readerPath, []byte(expected))
			require.NoError(t, sendIoctl(writer, mount.IoctlCommit))
			expected = step.content
			requireContent(t, readerPath, []byte(expected))
		}
	})
}

func TestTransactionCannotCommitAfterShortenedWrite(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, _ := mounts.getPaths("file")
		writer := openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
		require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 2 * mebibyte, Max: unix.RLIM_INFINITY}))
		require.ErrorIs(t, getError(unix.Write(writer, make([]byte, 3*mebibyte))), unix.EFBIG)
		require.ErrorIs(t, sendIoctl(writer, mount.IoctlCommit), unix.EFBIG)
		requireContent(t, path, nil)
	})
}

func TestTransactionCannotCommitAfterPartlyMappedBuffer(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, _ := mounts.getPaths("file")
		writer := openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
		require.NoError(t, sendIoctl(writer, mount.IoctlBegin))
		require.ErrorIs(t, getError(unix.Write(writer, allocateWithInaccessiblePage(t, 3*mebibyte, 2*mebibyte))), unix.EFAULT)
		require.ErrorIs(t, sendIoctl(writer, mount.IoctlCommit), unix.EFAULT)
		requireContent(t, path, nil)
	})
}

// blockingSource has zeros, and returns them once release is closed.
type blockingSource struct{ arrival, release chan struct{} }

func (s blockingSource) ReadAt(destination []byte, _ int64) (int, error) {
	close(s.arrival)
	<-s.release
	clear(destination)
	return len(destination), nil
}

func TestChangeDuringCommitFollowsIt(t *testing.T) {
	for expected, change := range map[string]func(int) error{
		"later!": func(descriptor int) error { return getError(unix.Pwrite(descriptor, []byte("later!"), 1)) },
		"sta":    func(descriptor int) error { return unix.Ftruncate(descriptor, 4) },
	} {
		t.Run(expected, func(t *testing.T) {
			file := startRemoteFile(t)
			descriptor := openFile(t, file.path, unix.O_WRONLY)
			require.NoError(t, sendIoctl(descriptor, mount.IoctlBegin))
			writeAt(t, descriptor, []byte("staged"), 1)
			transaction, isCommitting := file.mount.FindTransaction(file.writer.GetInode())
			source, results := blockingSource{make(chan struct{}), make(chan struct{})}, make(chan error, 3)
			go func() { results <- transaction.WriteFrom(t.Context(), source, 0, 1) }()
			<-source.arrival
			go func() { results <- sendIoctl(descriptor, mount.IoctlCommit) }()
			waitUntil(t, "the commit begins", isCommitting)

			go func() { results <- change(descriptor) }()
			// A change that overtakes the commit ends within this time.
			time.AfterFunc(300*time.Millisecond, func() { close(source.release) })
			for range cap(results) {
				require.NoError(t, <-results)
			}
			requireContent(t, file.path, []byte("\x00"+expected))
		})
	}
}
