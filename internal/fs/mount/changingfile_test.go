package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEveryLookupOfGrowingFileFindsItsSize(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
		var expected []byte
		appendByte := func() {
			expected = append(expected, 'x')
			require.NoError(t, getError(unix.Write(writer, []byte{'x'})))
		}
		requireSize := func(directory int, path string, flags, mask int) {
			var status unix.Statx_t
			require.NoError(t, unix.Statx(directory, path, flags, mask, &status))
			require.EqualValues(t, len(expected), status.Size, "flags %#x, mask %#x", flags, mask)
		}
		for range 10 {
			for _, call := range []struct{ flags, mask int }{{0, unix.STATX_SIZE}, {unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE}, {0, 0}} {
				appendByte()
				requireSize(unix.AT_FDCWD, readerPath, call.flags, call.mask)
			}
			appendByte()
			requireSize(openFile(t, readerPath, unix.O_PATH), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE)
			appendByte()
			reader, err := unix.Open(readerPath, unix.O_RDONLY, 0)
			require.NoError(t, err)
			requireSize(reader, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE)
			content := make([]byte, len(expected)+1)
			byteCount, err := unix.Read(reader, content)
			require.NoError(t, err)
			require.Equal(t, expected, content[:byteCount])
			require.NoError(t, unix.Close(reader))
		}
		expected = []byte("replacement")
		writeFile(t, writerPath+".new", expected)
		require.NoError(t, os.Rename(writerPath+".new", writerPath))
		requireSize(unix.AT_FDCWD, readerPath, 0, unix.STATX_SIZE)
	})
}
