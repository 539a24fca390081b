package mount_test

import (
	"bytes"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// storeToAlternatePages sets the first byte of every second page of mapping, which has zeros, and returns its content.
func storeToAlternatePages(t *testing.T, mapping []byte) []byte {
	expected := make([]byte, len(mapping))
	for offset := 0; offset < len(mapping); offset += 2 * os.Getpagesize() {
		expected[offset] = 1
		copyInKernel(t, mapping[offset:][:1], expected[offset:][:1])
	}
	return expected
}

// The mount cannot open the file, so it finds each page dirty, as it does when a program keeps storing.
func TestDropWritesDirtyPagesBackConcurrently(t *testing.T) {
	requireFUSE(t)
	requireWritableMappings(t)
	const dirtyPageCount = 16
	var writeCount atomic.Int32
	var hasStored atomic.Bool
	allWrites, length := newEvent(), 2*dirtyPageCount*os.Getpagesize()
	hooks := &interceptor{beforeWrite: func() {
		if writeCount.Add(1) == dirtyPageCount {
			allWrites.signal()
		}
		// The kernel's flusher or an expiry can write a page back before the drop.
		if hasStored.Load() {
			allWrites.wait(t, "concurrent writeback of every page")
		}
	}}
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	path, remote := startInterceptor(t, openFileSystem(t, cluster), hooks)+"/file", openFileSystem(t, cluster)
	mount.DisableHandlesOf(hooks.RawFileSystem)
	writeFile(t, path, make([]byte, length))
	descriptor, inode := openDescriptor(t, path, unix.O_RDWR), getStatus(t, path).Ino
	mapping := mapFile(t, descriptor, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, unix.Close(descriptor))
	defer func() { assert.NoError(t, unix.Msync(mapping, unix.MS_SYNC)) }() // See mapForWriting.
	hooks.isActive.Store(true)
	expected := storeToAlternatePages(t, mapping)
	hasStored.Store(true)
	truncateRemotely(t, remote, inode, int64(length+1))
	requireContent(t, path, append(expected, 0))
}

// Another client's refresh outlasts the timeout of a request, while the file keeps changing.
func TestWritebacksShareOneWaitThatOutlastsASlowRefresh(t *testing.T) {
	requireWritableMappings(t)
	file, length := startRemoteFileWithShortTimeout(t), 64*os.Getpagesize()
	file.write(t, make([]byte, length+1), 0)
	descriptor, mapping := mapForWriting(t, file.path, length)
	refreshEnd := newEvent()
	var syncCall sync.WaitGroup
	defer syncCall.Wait()
	defer refreshEnd.signal()
	file.runAfterNextCommit(t, func() { <-refreshEnd.occurred })
	expected, actual := storeToAlternatePages(t, mapping), make([]byte, length)
	syncCall.Go(func() { assert.NoError(t, unix.Fsync(descriptor)) })
	waitUntil(t, "the stores are committed", func() bool {
		_, err := file.writer.ReadAt(t.Context(), actual, 0)
		return err == nil && bytes.Equal(expected, actual)
	})
	var stacks bytes.Buffer
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	assert.LessOrEqual(t, bytes.Count(stacks.Bytes(), []byte(".WaitForCaches(")), 1)

	ctx := new(fs.PendingChange).Defer(t.Context())
	for range 50 {
		require.NoError(t, file.writer.WriteChanges(ctx, fs.Credentials{}, []byte{1}, []byte{0}, int64(length)))
		time.Sleep(100 * time.Millisecond)
	}
}
