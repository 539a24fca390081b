package mount_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// copyInterceptor runs afterCopy before its first reply to a copy. With isInterrupted, the mount sees a signal in each.
type copyInterceptor struct {
	fuse.RawFileSystem
	afterCopy     atomic.Pointer[func()]
	isInterrupted atomic.Bool
	// serveCopy, if set, replaces the next call of the handler.
	serveCopy atomic.Pointer[func(*fuse.CopyFileRangeIn) (uint32, fuse.Status)]
	// hidesCallers gives copies the thread ID of a caller outside the PID namespace.
	hidesCallers atomic.Bool
}

func (i *copyInterceptor) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if i.hidesCallers.Load() {
		input.Pid = 0
	}
	if hook := i.afterCopy.Swap(nil); hook != nil {
		defer (*hook)()
	}
	if serve := i.serveCopy.Swap(nil); serve != nil {
		return (*serve)(input)
	}
	if signal := newEvent(); i.isInterrupted.Load() {
		signal.signal()
		interrupt = signal.occurred
	}
	return i.RawFileSystem.CopyFileRange(interrupt, input)
}

// interceptedCopy is a copy of "source" to offset 1 of a mapped file of 8 zeros.
type interceptedCopy struct {
	copyInterceptor
	remote              *fs.FileSystem
	path                string
	source, destination int
	mapping             []byte
}

func prepareCopy(t *testing.T) *interceptedCopy {
	requireFUSE(t)
	requireWritableMappings(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	c := &interceptedCopy{remote: openFileSystem(t, cluster)}
	c.path = mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		c.RawFileSystem = handler
		return &c.copyInterceptor
	}) + "/file"
	writeFile(t, c.path, make([]byte, 8))
	writeFile(t, c.path+".source", []byte("source"))
	c.source = openFile(t, c.path+".source", unix.O_RDONLY)
	c.destination, c.mapping = mapForWriting(t, c.path, 8)
	return c
}

func (c *interceptedCopy) runCopy(t *testing.T, afterCopy func()) int {
	c.afterCopy.Store(&afterCopy)
	length, err := unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len("source"), 0)
	require.NoError(t, err)
	return length
}

func TestInterruptedCopyKeepsStores(t *testing.T) {
	c := prepareCopy(t)
	requireMapped(t, make([]byte, 8), c.mapping)
	c.isInterrupted.Store(true)
	assert.Equal(t, len("source"), c.runCopy(t, func() { copyInKernel(t, c.mapping[:1], []byte("!")) }))
	requireContent(t, c.path, []byte("!source\x00"))
}

func TestCopyKeepsTheFirstStoreToAFile(t *testing.T) {
	c := prepareCopy(t)
	assert.Equal(t, len("source"), c.runCopy(t, func() { copyInKernel(t, c.mapping[:1], []byte("!")) }))
	requireContent(t, c.path, []byte("!source\x00"))
}

func TestCopyFromTruncatedSourceChangesOnlyTheBytesThatItCounts(t *testing.T) {
	c := prepareCopy(t)
	requireMapped(t, make([]byte, 8), c.mapping)
	inode := getStatus(t, c.path+".source").Ino
	length := c.runCopy(t, func() { truncateRemotely(t, c.remote, inode, 0) })
	require.Equal(t, 8-length, bytes.Count(readAt(t, c.destination, 8, 0), []byte{0}))
}

func TestCopyOfWholePagesKeepsStoresBeyondItsShortCount(t *testing.T) {
	checkCopyFromShrinkingSource(t, nil)
}

func TestInterruptedCopyOfWholePagesKeepsStoresBeyondItsShortCount(t *testing.T) {
	interrupt := make(chan struct{})
	close(interrupt)
	checkCopyFromShrinkingSource(t, interrupt)
}

func checkCopyFromShrinkingSource(t *testing.T, interrupt <-chan struct{}) {
	c := prepareCopy(t)
	requireMapped(t, make([]byte, 8), c.mapping)
	require.NoError(t, unix.Truncate(c.path+".source", 4096))
	inode := getStatus(t, c.path+".source").Ino
	c.serveCopy.Store(new(func(input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
		truncateRemotely(t, c.remote, inode, int64(len("source")))
		defer copyInKernel(t, c.mapping[7:], []byte("!"))
		return c.RawFileSystem.CopyFileRange(interrupt, input)
	}))
	length, err := unix.CopyFileRange(c.source, new(int64), c.destination, new(int64), 4096, 0)
	require.NoError(t, err)
	assert.Equal(t, len("source"), length)
	require.NoError(t, unix.Fsync(c.destination))
	requireContent(t, c.path, []byte("source\x00!"))
}

// The main inode discards every page that a copy touches (N21), and no caller needs to be inspected (T85).
func TestLongCopyIsOneCallAndKeepsTheFirstStoreToAFile(t *testing.T) {
	for _, hidesCallers := range []bool{false, true} {
		c, data := prepareCopy(t), generateBytes(200_001)
		writeFile(t, c.path+".source", generateBytes(len(data)))
		writer, _, err := c.remote.OpenPath(t.Context(), fs.Credentials{}, "/file.source", unix.O_WRONLY, 0)
		require.NoError(t, err)
		c.hidesCallers.Store(hidesCallers)
		c.serveCopy.Store(new(func(input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
			assert.NoError(t, writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader(data), 0, int64(len(data))))
			defer copyInKernel(t, c.mapping[:1], []byte("!"))
			return c.RawFileSystem.CopyFileRange(nil, input)
		}))
		length, err := unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len(data), 0)
		require.NoError(t, err)
		require.Equal(t, len(data), length)
		requireContent(t, c.path, append([]byte("!"), data...))
	}
}
