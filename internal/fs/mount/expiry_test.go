package mount_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func getCachedSize(t *testing.T, descriptor int) int64 {
	var cached unix.Statx_t
	require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
	return int64(cached.Size)
}

// The outage lasts until all pages are gone, so their drop has not waited for the cluster.
// There are more dirty pages than background slots, and no two are adjacent.
func TestIsolatedMountDropsDirtyPagesAndKeepsTheirStores(t *testing.T) {
	requireWritableMappings(t)
	length := 400 * os.Getpagesize()
	file, expected := startRemoteFile(t), generateBytes(length)
	file.write(t, expected, 0)
	descriptor, mapping := mapForWriting(t, file.path, length)
	for offset := 0; offset < length; offset += 2 * os.Getpagesize() {
		expected[offset]++
		copyInKernel(t, mapping[offset:][:1], expected[offset:][:1])
	}

	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	expected[1]++
	file.write(t, expected[1:2], 1)
	waitUntil(t, "the pages are dropped", func() bool { return countResidentPages(t, mapping) == 0 })
	var writeback sync.WaitGroup
	var hasReturned atomic.Bool
	writeback.Go(func() {
		assert.NoError(t, unix.Fsync(descriptor))
		hasReturned.Store(true)
	})
	assert.Never(t, hasReturned.Load, 100*time.Millisecond, time.Millisecond, "the stores are not committed")
	file.cluster.Heal()
	writeback.Wait()

	requireContent(t, file.path, expected)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
}

func TestIsolatedMountDropsThePagesBesideABlockedPageRead(t *testing.T) {
	file, data := startRemoteFile(t), generateBytes(4*mebibyte)
	file.write(t, data, 0)
	readBytes := startMappedReader(t, file.path, 1)
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	mapping := mapFile(t, descriptor, len(data), unix.PROT_READ, unix.MAP_PRIVATE)
	tail := mapping[len(data)-os.Getpagesize():]
	requireMapped(t, data[len(data)-len(tail):], tail)

	file.cluster.Network.Isolate(file.mountClient.Name)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer file.cluster.Heal()
	reader.Go(func() { assert.Equal(t, data[:1], readBytes()) })
	file.write(t, []byte("new"), int64(len(data)))
	waitUntil(t, "the pages are dropped", func() bool { return countResidentPages(t, tail) == 0 })
}

// Each call of the mount on itself takes a thread.
func TestRefreshOfManyFilesMakesBoundedCalls(t *testing.T) {
	requireFUSE(t)
	const maxCallCount = 128
	const fileCount = maxCallCount + 20
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	client := cluster.StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	hooks, path := startOwnCallInterceptor(t, fileSystem)
	descriptors := make([]int, fileCount)
	for index := range descriptors {
		descriptors[index] = openFile(t, fmt.Sprintf("%s%d", path, index), unix.O_RDWR|unix.O_CREAT)
		writeAt(t, descriptors[index], []byte{1}, 0)
		require.NoError(t, getError(unix.Seek(descriptors[index], 0, unix.SEEK_END))) // This proves that the write has returned.
	}
	cluster.Network.Isolate(client.Name)
	defer cluster.Heal()
	remote := openFileSystem(t, cluster)
	runConcurrently(fileCount, func(index int) {
		_, attributes, err := remote.OpenPath(t.Context(), fs.Credentials{}, fmt.Sprint("/file", index), unix.O_WRONLY, 0)
		assert.NoError(t, err)
		truncateRemotely(t, remote, attributes.Inode, 2) // This returns once the subscription has expired.
		truncateRemotely(t, remote, attributes.Inode, 0)
	})

	var callCount atomic.Int32
	release := newEvent()
	defer release.signal()
	hooks.hook.Store(new(func() {
		callCount.Add(1)
		<-release.occurred
	}))
	cluster.Heal()
	waitUntil(t, "the refreshes begin", func() bool { return callCount.Load() >= maxCallCount/2 }) // Two refreshes of one file make one call.
	require.Never(t, func() bool { return callCount.Load() > maxCallCount }, time.Second, time.Millisecond)
}

// The msync of the first dirty page has the inode lock, and can hold back the writeback of the second.
func TestExpiryDoesNotWaitForABlockedSync(t *testing.T) {
	requireWritableMappings(t)
	length := 4 * os.Getpagesize()
	file := startRemoteFile(t)
	file.write(t, make([]byte, length), 0)
	_, mapping := mapForWriting(t, file.path, length)
	copyInKernel(t, mapping[:1], []byte("a"))
	copyInKernel(t, mapping[length-1:], []byte("b"))

	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	syncReturn := newEvent()
	go func() {
		defer syncReturn.signal()
		assert.NoError(t, unix.Msync(mapping[:length/2], unix.MS_SYNC))
	}()
	file.write(t, []byte("c"), 1) // This returns once the mount's subscription has expired.
	waitUntil(t, "the pages are dropped", func() bool { return countResidentPages(t, mapping) == 0 })
	file.cluster.Heal()
	if syncReturn.wait(t, "return of msync"); t.Failed() {
		require.NoError(t, file.mount.Unmount())
	}
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, file.path, slices.Concat([]byte("ac"), make([]byte, length-3), []byte("b")))
}

func TestTruncationWithDirtyPagesOutlastsAnExpiry(t *testing.T) {
	requireWritableMappings(t)
	for name, length := range map[string]int{"whole last page": 5 * os.Getpagesize(), "partial last page": 5*os.Getpagesize() - 100} {
		t.Run(name, func(t *testing.T) {
			file, changedOffset := startRemoteFile(t), 2*os.Getpagesize()+1
			file.write(t, make([]byte, length), 0)
			descriptor, mapping := mapForWriting(t, file.path, length)
			var expected []byte

			var calls sync.WaitGroup
			defer calls.Wait()
			defer file.cluster.Heal()
			isolation := newEvent()
			file.runAfterNextCommit(t, func() {
				expected = storeToAlternatePages(t, mapping)
				file.cluster.Network.Isolate(file.mountClient.Name)
				isolation.signal()
			})
			calls.Go(func() { assert.NoError(t, unix.Ftruncate(descriptor, int64(2*length))) })
			isolation.wait(t, "commit of the truncation")
			expected[changedOffset]++
			file.write(t, expected[changedOffset:][:1], int64(changedOffset))
			waitUntil(t, "each page is dropped", func() bool {
				return t.Failed() || countResidentPages(t, mapping) == 0
			})
			file.cluster.Heal()
			calls.Wait()
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, file.path, append(expected, make([]byte, length)...))
		})
	}
}
