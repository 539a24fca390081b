package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

func (f *remoteFile) startOtherMount(t *testing.T) (path string) {
	mountPoint := createMountPoint(t)
	startMount(t, openFileSystem(t, f.cluster), mountPoint)
	return mountPoint + "/file"
}

// The observer is on another mount, and the subscription of the storing mount delivers no change (U51).
func TestStoreThatFollowsAWriteObservedElsewhereSurvives(t *testing.T) {
	requireWritableMappings(t)
	request := []byte("REQ")
	for name, observe := range map[string]func(t *testing.T, descriptor int){
		"read": func(t *testing.T, descriptor int) { require.Equal(t, request, readAt(t, descriptor, len(request), 0)) },
		"stat": func(t *testing.T, descriptor int) { require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t))) },
		"seek": func(t *testing.T, descriptor int) {
			require.NoError(t, getError(unix.Seek(descriptor, 0, unix.SEEK_DATA)))
		},
		"splice": func(t *testing.T, descriptor int) {
			require.Equal(t, request, startSplice(t, descriptor)()[:len(request)])
		},
		"load": func(t *testing.T, descriptor int) {
			requireMapped(t, request, mapFile(t, descriptor, len(request), unix.PROT_READ, unix.MAP_SHARED))
		},
	} {
		t.Run(name, func(t *testing.T) {
			file, zeros := startRemoteFile(t), make([]byte, os.Getpagesize())
			file.write(t, zeros, 0)
			_, mapping := mapForWriting(t, file.path, len(zeros))
			requireMapped(t, zeros, mapping)
			descriptor := openFile(t, file.startOtherMount(t), unix.O_RDONLY)
			resume := file.suspendRefreshes(t)
			var change fs.PendingChange
			file.commitWithoutWait(t, &change, request)
			observe(t, descriptor)
			copyInKernel(t, mapping, []byte("ack"))
			resume()
			require.NoError(t, openFileSystem(t, file.cluster).WaitForCaches(t.Context(), &change))
			requireSyncedPrefix(t, file, mapping, "ack")
		})
	}
}

// U4
func TestOpenElsewhereCommitsStoresFirst(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	otherPath := file.startOtherMount(t)
	_, mapping := mapForWriting(t, file.path, len("old"))
	requireContent(t, otherPath, []byte("old")) // The other mount has a lease when the first page is read.
	copyInKernel(t, mapping, []byte("one"))
	requireContent(t, otherPath, []byte("one"))

	otherMapping := mapFile(t, openFile(t, otherPath, unix.O_RDONLY), len("old"), unix.PROT_READ, unix.MAP_SHARED)
	requireMapped(t, []byte("one"), otherMapping)
	copyInKernel(t, mapping, []byte("two"))
	require.NoError(t, os.Rename(otherPath, otherPath+".done"))
	openFile(t, otherPath+".done", unix.O_RDWR)
	requireMapped(t, []byte("two"), otherMapping)
}

func (f *remoteFile) newCacheCountReader(t *testing.T) (readCount func() int64) {
	client := f.cluster.NewClient()
	return func() int64 {
		value, err := client.Get(t.Context(), f.writer.GetInode(), schema.StatKey())
		require.NoError(t, err)
		return value.GetField(schema.StatFieldWritableCacheCount)
	}
}

// The O_WRONLY descriptor keeps the page and its copy after the end of the first mapping (T510).
func TestOpenElsewhereCommitsStoresToAPageOfAnEarlierMapping(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	otherPath, readCount := file.startOtherMount(t), file.newCacheCountReader(t)
	openFile(t, file.path, unix.O_WRONLY)
	t.Run("first mapping", func(t *testing.T) {
		_, mapping := mapForWriting(t, file.path, len("old"))
		requireMapped(t, []byte("old"), mapping)
	})
	waitUntil(t, "the count is 0", func() bool { return readCount() == 0 })
	_, mapping := mapForWriting(t, file.path, len("old"))
	copyInKernel(t, mapping, []byte("new"))
	requireContent(t, otherPath, []byte("new"))
}

func TestWritableMappingIsCountedUntilItsFileIsClosed(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	readCount, before := file.newCacheCountReader(t), getStatus(t, file.path)
	t.Run("mapped", func(t *testing.T) {
		requireMapped(t, []byte("old"), mapFile(t, openFile(t, file.path, unix.O_RDONLY), len("old"), unix.PROT_READ, unix.MAP_SHARED))
		require.Zero(t, readCount())
		_, mapping := mapForWriting(t, file.path, len("old"))
		requireMapped(t, []byte("old"), mapping)
		require.EqualValues(t, 1, readCount())
	})
	waitUntil(t, "the count is 0", func() bool { return readCount() == 0 })
	require.Equal(t, before, getStatus(t, file.path))
}
