package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRingCallAtFilePositionAdvancesOrFails(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writer, expected := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), "first"
		require.Equal(t, 5, runIOURing(t, asyncRequest{descriptor: writer, data: []byte("first"), offset: -1, isWrite: true}))
		if result := runIOURing(t, asyncRequest{descriptor: writer, data: []byte("later"), offset: -1, isWrite: true}); result != -int(unix.EOPNOTSUPP) {
			expected += "later"
		}
		requireContent(t, readerPath, []byte(expected))

		read := asyncRequest{descriptor: openFile(t, readerPath, unix.O_RDWR), data: make([]byte, 2), offset: -1}
		require.Equal(t, 2, runIOURing(t, read))
		if result := runIOURing(t, read); result != -int(unix.EOPNOTSUPP) {
			require.Equal(t, "rs", string(read.data))
		}
		read.offset = 0
		require.Equal(t, 2, runIOURing(t, read))
	})
}
