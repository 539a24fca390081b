package mount_test

import (
	"bytes"
	"os"
	"slices"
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
	// beforeWrite, if set, precedes the next WRITE request.
	beforeWrite atomic.Pointer[func(*fuse.WriteIn)]
	// hidesCallers gives copies and writes the thread ID of a caller outside the PID namespace.
	hidesCallers atomic.Bool
}

func (i *copyInterceptor) Write(interrupt <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if i.hidesCallers.Load() {
		input.Pid = 0
	}
	if hook := i.beforeWrite.Swap(nil); hook != nil {
		(*hook)(input)
	}
	return i.RawFileSystem.Write(interrupt, input, data)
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

func TestCopyThatSignalsKeepRestartingFailsWithoutEffect(t *testing.T) {
	c := prepareCopy(t)
	requireMapped(t, make([]byte, 8), c.mapping)
	c.serveCopy.Store(new(func(input *fuse.CopyFileRangeIn) (length uint32, status fuse.Status) {
		for status = fuse.ENOTSUP; status == fuse.ENOTSUP; {
			length, status = c.RawFileSystem.CopyFileRange(nil, input)
		}
		copyInKernel(t, c.mapping[:1], []byte("!"))
		return length, status
	}))
	assert.ErrorIs(t, getError(unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len("source"), 0)), unix.EINVAL)
	require.NoError(t, unix.Fsync(c.destination))
	requireContent(t, c.path, append([]byte("!"), make([]byte, 7)...))
}

// The thread's record of a copy is as if an earlier thread with its ID had left it.
func TestWriteIsNotTakenForAnAbandonedCopy(t *testing.T) {
	c := prepareCopy(t)
	var copyInput fuse.CopyFileRangeIn
	c.serveCopy.Store(new(func(input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
		copyInput = *input
		c.beforeWrite.Store(new(func(input *fuse.WriteIn) {
			copyInput.Pid = input.Pid
			_, status := c.RawFileSystem.CopyFileRange(nil, &copyInput)
			assert.Equal(t, fuse.ENOTSUP, status)
		}))
		return 0, fuse.EIO
	}))
	require.Error(t, getError(unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len("source"), 0)))
	writeAt(t, c.destination, []byte("write"), 1)
	requireContent(t, c.path, []byte("\x00write\x00\x00"))
}

func TestLongerWriteOfTheSameThreadIsNotTakenForItsCopy(t *testing.T) {
	c, data := prepareCopy(t), []byte("written")
	c.beforeWrite.Store(new(func(input *fuse.WriteIn) {
		asynchronousInput := *input
		asynchronousInput.Size = uint32(len(data))
		length, status := c.RawFileSystem.Write(nil, &asynchronousInput, slices.Clone(data))
		assert.Equal(t, fuse.OK, status)
		assert.EqualValues(t, len(data), length)
	}))
	assert.Equal(t, len("source"), c.runCopy(t, func() {}))
	requireContent(t, c.path, []byte("\x00sourcen"))
}

func TestUninspectableCopyIntoMappedPageNeverMixesVersions(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		c := prepareCopy(t)
		requireMapped(t, make([]byte, 8), c.mapping)
		writer, _, err := c.remote.OpenPath(t.Context(), fs.Credentials{}, "/file.source", unix.O_WRONLY, 0)
		require.NoError(t, err)
		c.serveCopy.Store(new(func(input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
			input.Pid = 0
			return c.RawFileSystem.CopyFileRange(nil, input)
		}))
		c.beforeWrite.Store(new(func(input *fuse.WriteIn) {
			if input.Pid = 0; isOverwritten {
				assert.NoError(t, writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader([]byte("SOURCE")), 0, int64(len("SOURCE"))))
			}
		}))
		_, err = unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len("source"), 0)
		if isOverwritten {
			require.ErrorIs(t, err, unix.EINVAL)
			requireContent(t, c.path, make([]byte, 8))
		} else {
			require.NoError(t, err)
			requireContent(t, c.path, []byte("\x00source\x00"))
		}
	}
}

// prepareLongUninspectableCopy is prepareCopy with a source that needs several WRITE requests.
func prepareLongUninspectableCopy(t *testing.T) (c *interceptedCopy, sourceContent []byte) {
	c, sourceContent = prepareCopy(t), generateBytes(50*os.Getpagesize()+1)
	writeFile(t, c.path+".source", sourceContent)
	requireMapped(t, make([]byte, 8), c.mapping)
	c.hidesCallers.Store(true)
	return c, sourceContent
}

func (c *interceptedCopy) overwriteSource(t *testing.T, content []byte) {
	if writer, _, err := c.remote.OpenPath(t.Context(), fs.Credentials{}, "/file.source", unix.O_WRONLY, 0); assert.NoError(t, err) {
		assert.NoError(t, writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader(content), 0, int64(len(content))))
	}
}

func TestLongUninspectableCopyIntoMappedPageIsAtomicInEachCall(t *testing.T) {
	c, sourceContent := prepareLongUninspectableCopy(t)
	c.afterCopy.Store(new(func() { copyInKernel(t, c.mapping[:1], []byte("!")) }))
	expected := []byte("!")
	for offset := 0; offset < len(sourceContent); offset = len(expected) - 1 {
		length, err := unix.CopyFileRange(c.source, new(int64(offset)), c.destination, new(int64(offset+1)), len(sourceContent), 0)
		require.NoError(t, err)
		require.Positive(t, length)
		require.LessOrEqual(t, length, mount.PipePageCount*os.Getpagesize(), "the call has taken several commits")
		expected = append(expected, sourceContent[offset:offset+length]...)
		require.NoError(t, unix.Fsync(c.destination))
		requireContent(t, c.path, expected)
		sourceContent = generateBytes(len(sourceContent))
		c.overwriteSource(t, sourceContent)
	}
}

func TestUninspectableWriteContinuesShortCopy(t *testing.T) {
	c, sourceContent := prepareLongUninspectableCopy(t)
	length, err := unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len(sourceContent), 0)
	require.NoError(t, err)
	require.NoError(t, repeatCall(t, func() error {
		return getError(unix.Pwrite(c.destination, sourceContent[length:][:10], int64(length+1)))
	}))
	requireContent(t, c.path, append([]byte{0}, sourceContent[:length+10]...))
}

func TestUninspectableCopyOfDirtySourceTakesOneCommit(t *testing.T) {
	c, sourceContent := prepareLongUninspectableCopy(t)
	_, sourceMapping := mapForWriting(t, c.path+".source", 1)
	c.afterCopy.Store(new(func() { copyInKernel(t, sourceMapping, []byte{^sourceContent[0]}) }))
	length, _ := unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len(sourceContent), 0)
	require.LessOrEqual(t, length, mount.PipePageCount*os.Getpagesize())
	require.Equal(t, int64(max(8, length+1)), getStatus(t, c.path).Size)
}
