package mount_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The read must lower the inflated size, which the kernel refuses until the fallocate has ended.
func TestSpliceBesideAllocationsOutlastsAnExpiry(t *testing.T) {
	file, size := startRemoteFile(t), int64(100)
	file.write(t, make([]byte, size), 0)
	reader, writer, sink := openFile(t, file.path, unix.O_RDONLY), openFile(t, file.path, unix.O_WRONLY), openFile(t, "/dev/null", unix.O_WRONLY)
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer repeatInBackground(t, func() {
		size++
		assert.NoError(t, unix.Fallocate(writer, 0, 0, size))
	})()
	var splice sync.WaitGroup
	defer splice.Wait()
	defer file.cluster.Heal()
	waitUntil(t, "the size is inflated", func() bool { return getCachedSize(t, reader) == fs.MaxFileSize })
	// The commit of the first fallocate is visible only after the read has begun to wait for it.
	file.runAfterNextCommit(t, func() { time.Sleep(300 * time.Millisecond) })
	splice.Go(func() {
		length, err := unix.Sendfile(sink, reader, new(int64), 1)
		assert.NoError(t, err)
		assert.Equal(t, 1, length)
	})
}

// After its reply, the truncation waits for a page read, which must lower the size to that of a later, remote
// truncation. The changes of other clients make such a cache expire again and again.
func TestExpiriesDoNotProlongTruncationThatWaitsForPageRead(t *testing.T) {
	requireFUSE(t)
	const maxExpiryCount = 200
	cluster, reply, pageRead := testcluster.Start(t, testcluster.Config{NodeCount: 3}), newEvent(), newEvent()
	hooks := &interceptor{beforeSetAttr: func(uint64) {}, afterSetAttr: func(uint64) {
		reply.signal()
		pageRead.wait(t, "page read")
	}}
	local, remote := openFileSystem(t, cluster), openFileSystem(t, cluster)
	path := startInterceptor(t, local, hooks) + "/file"
	writeFile(t, path, make([]byte, 300))
	descriptor, inode := openFile(t, path, unix.O_RDWR), getStatus(t, path).Ino
	hooks.isActive.Store(true)

	var calls sync.WaitGroup
	var hasReturned, hasSpliced atomic.Bool
	var spliceError error
	sink := openFile(t, "/dev/null", unix.O_WRONLY)
	defer calls.Wait()
	calls.Go(func() {
		defer hasReturned.Store(true)
		assert.NoError(t, unix.Ftruncate(descriptor, 200))
	})
	reply.wait(t, "reply to the truncation")
	_, err := remote.SetAttributes(new(fs.PendingChange).Defer(t.Context()), fs.Credentials{}, inode, fs.AttributeChanges{Size: new(int64(100))})
	require.NoError(t, err)
	calls.Go(func() {
		defer hasSpliced.Store(true)
		_, spliceError = unix.Sendfile(sink, descriptor, new(int64), 1)
	})
	// Some kernels splice without the page cache.
	waitUntil(t, "the page read has begun", func() bool { return hasSpliced.Load() || mount.HasPageRead(hooks.RawFileSystem) })
	pageRead.signal()
	for expiryCount := 0; !hasReturned.Load(); expiryCount++ {
		require.Less(t, expiryCount, maxExpiryCount, "the truncation has not returned")
		local.ListCaches(inode)[0].Expire()
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
	t.Run("N36", func(t *testing.T) { knownbug.ExpectIntermittentFailure(t, "N36", func() error { return spliceError }) })
}
