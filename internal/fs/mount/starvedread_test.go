package mount_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The read must lower the cached size, which the kernel refuses until the fallocate has ended.
func TestSpliceBesideAllocationsOutlastsAnExpiry(t *testing.T) {
	file, size := startRemoteFile(t), int64(100)
	file.write(t, make([]byte, 10*size), 0)
	reader, writer, sink := openFile(t, file.path, unix.O_RDONLY), openFile(t, file.path, unix.O_WRONLY), openFile(t, "/dev/null", unix.O_WRONLY)
	file.cluster.Network.Isolate(file.mountClient.Name)
	allocatedSize := size
	defer repeatInBackground(t, func() {
		allocatedSize++
		assert.NoError(t, unix.Fallocate(writer, 0, 0, allocatedSize))
	})()
	var splice sync.WaitGroup
	defer splice.Wait()
	defer file.cluster.Heal()
	file.write(t, []byte{1}, 10*size) // This returns once the mount's subscription has expired.
	truncateRemotely(t, openFileSystem(t, file.cluster), file.writer.GetInode(), size)
	// The commit of the first fallocate is visible only after the read has begun to wait for it.
	file.runAfterNextCommit(t, func() { time.Sleep(300 * time.Millisecond) })
	splice.Go(func() {
		length, err := unix.Sendfile(sink, reader, new(int64), 1)
		assert.NoError(t, err)
		assert.Equal(t, 1, length)
	})
}

// After its reply, the truncation waits for a page read, which must lower the size to that of a later,
// remote truncation. The changes of other clients make such a cache expire again and again (N36).
func TestSpliceOutlastsTruncationThatWaitsForItsPage(t *testing.T) {
	file := startGrowingFile(t)
	reply, releaseReply := blockNextCall(t, &file.afterSetAttr)
	file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, 2)) })
	reply.wait(t, "reply to the truncation")
	truncateRemotely(t, openFileSystem(t, file.cluster), file.writer.GetInode(), 1)
	getResult := startSplice(t, file.descriptor)
	time.Sleep(unblockedCallDelay)
	releaseReply()
	defer repeatInBackground(t, func() {
		file.expireCaches()
		time.Sleep(100 * time.Millisecond)
	})()
	require.Equal(t, "o", string(getResult()))
	file.calls.Wait()
}
