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
}

func (i *copyInterceptor) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if hook := i.afterCopy.Swap(nil); hook != nil {
		defer (*hook)()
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
