package mount_test

import (
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A ring resumes a short read by itself, and another mount changes the file between the two requests.
func TestResumedRingReadReturnsOneVersion(t *testing.T) {
	var afterRead atomic.Pointer[func()]
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return readScheduler{handler, func(_ *fuse.ReadIn, serve func()) {
			serve()
			if hook := afterRead.Swap(nil); hook != nil {
				(*hook)()
			}
		}}
	})
	for _, newContent := range []string{"new and longer", "old and appended"} {
		localPath, remotePath := mounts.getPaths(newContent)
		writeFile(t, remotePath, []byte("old"))
		reader, writer, buffer := openFile(t, localPath, unix.O_RDWR), openFile(t, remotePath, unix.O_WRONLY), make([]byte, 100)
		afterRead.Store(new(func() { assert.NoError(t, getError(unix.Pwrite(writer, []byte(newContent), 0))) }))
		length := runIOURing(t, asyncRequest{descriptor: reader, data: buffer})
		require.Positive(t, length)
		require.Contains(t, []string{"old", newContent}, string(buffer[:length]))
	}
}

func TestRingReadOfTheRestOfItsBufferReturnsAppendedBytes(t *testing.T) {
	file, buffer := startOutcomeFile(t), make([]byte, 100)
	reader := openFile(t, file.path, unix.O_RDWR)
	var offset int
	for _, record := range []string{"first", "second", "third"} {
		file.appendRemotely(t, record)
		require.Equal(t, len(record), runIOURing(t, asyncRequest{descriptor: reader, data: buffer[offset:], offset: int64(offset)}))
		offset += len(record)
	}
	require.Equal(t, "firstsecondthird", string(buffer[:offset]))
}
