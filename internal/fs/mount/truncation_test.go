package mount_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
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

// ownCallInterceptor runs its hook, if that is set, when the mount begins a call on itself.
type ownCallInterceptor struct {
	fuse.RawFileSystem
	hook atomic.Pointer[func()]
}

func (i *ownCallInterceptor) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if hook := i.hook.Load(); hook != nil {
		(*hook)()
	}
	return i.RawFileSystem.OpenDir(cancel, input, out)
}

func startOwnCallInterceptor(t *testing.T, fileSystem *fs.FileSystem) (hooks *ownCallInterceptor, filePath string) {
	hooks = &ownCallInterceptor{}
	return hooks, mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		hooks.RawFileSystem = handler
		return hooks
	}) + "/file"
}

// A stat decides to lower the cached size, and a truncation then extends the file.
func TestOutdatedLoweringDiscardsNoStore(t *testing.T) {
	requireFUSE(t)
	requireWritableMappings(t)
	const length = 20000
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	hooks, path := startOwnCallInterceptor(t, fileSystem)
	writeFile(t, path, make([]byte, length))
	inode := getStatus(t, path).Ino
	descriptor, mapping := mapForWriting(t, path, length)
	requireMapped(t, make([]byte, length), mapping)

	ownCall, growth := newEvent(), newEvent()
	hooks.hook.Store(new(func() {
		hooks.hook.Store(nil)
		ownCall.signal()
		growth.wait(t, "second truncation")
	}))
	truncateRemotely(t, fileSystem, inode, 100)
	var stat sync.WaitGroup
	stat.Go(func() { assert.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t))) })
	ownCall.wait(t, "call of the mount on itself")
	require.NoError(t, unix.Ftruncate(descriptor, length))
	growth.signal()
	stat.Wait()

	data := generateBytes(length)
	copyInKernel(t, mapping, data)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, path, data)
}

// callbackCache is an fs.Cache that calls onRefresh before it acknowledges a version.
type callbackCache struct{ onRefresh func(fs.ContentVersion) }

func (c *callbackCache) Refresh(_ context.Context, version fs.ContentVersion) error {
	c.onRefresh(version)
	return nil
}

func (*callbackCache) Expire() {}

// runAfterNextCommit calls function between the commit of the file's next change and the return of its call.
func (f *remoteFile) runAfterNextCommit(t *testing.T, function func()) *fs.CacheSet {
	subscriber := openFileSystem(t, f.cluster)
	// An open for reading would commit the mount's stores.
	_, attributes, err := subscriber.OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_WRONLY, 0)
	require.NoError(t, err)
	function = sync.OnceFunc(function)
	set := subscriber.AddCache(attributes.Inode, &callbackCache{func(version fs.ContentVersion) {
		if version.IsAfter(attributes.GetContentVersion()) {
			function()
		}
	}})
	_, err = set.Confirm(t.Context(), attributes.GetContentVersion(), true)
	require.NoError(t, err)
	return set
}

func TestTruncationDoesNotWaitForPageThatBecomesDirtyMeanwhile(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, make([]byte, 2*mebibyte), 0)
	// An open by path would wait for the truncation in its lookup.
	pathDescriptor := openFile(t, file.path, unix.O_PATH)
	commit, store, truncation := newEvent(), newEvent(), newEvent()
	file.runAfterNextCommit(t, func() {
		commit.signal()
		store.wait(t, "store")
	})
	go func() {
		defer truncation.signal()
		assert.NoError(t, unix.Truncate(file.path, mebibyte))
	}()
	commit.wait(t, "commit of the truncation")
	_, mapping := mapForWriting(t, fmt.Sprintf("/proc/self/fd/%d", pathDescriptor), 3)
	copyInKernel(t, mapping, []byte("new"))
	// This change outdates the dirty page.
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { file.write(t, []byte("!"), int64(len("new"))) })
	waitUntil(t, "the write has committed", func() bool {
		data := make([]byte, 1)
		_, err := file.writer.ReadAt(t.Context(), data, int64(len("new")))
		return err == nil && data[0] != 0
	})
	store.signal()
	if truncation.wait(t, "return of the truncation"); t.Failed() {
		require.NoError(t, file.mount.Unmount())
	}
	writer.Wait()
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, file.path, append([]byte("new!"), make([]byte, mebibyte-len("new!"))...))
}

func TestTruncationFailsNoReadOfRemainingBytes(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, []byte("first"))
		reader, writer := openFile(t, path, unix.O_RDONLY), openFile(t, path, unix.O_WRONLY)
		destination := openFile(t, "/dev/null", unix.O_WRONLY)
		defer repeatInBackground(t, func() {
			length, err := unix.Sendfile(destination, reader, new(int64), 1)
			assert.NoError(t, err)
			assert.Equal(t, 1, length)
		})()
		for index := 0; index < 150 && !t.Failed(); index++ {
			require.NoError(t, unix.Ftruncate(writer, []int64{10000, 100}[index%2]))
		}
	})
}

func TestTruncationExposesNoZerosToSplice(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, data := mounts[0]+"/file", bytes.Repeat([]byte("x"), 20000)
		writeFile(t, path, data)
		reader, writer := openFile(t, path, unix.O_RDONLY), openFile(t, path, unix.O_WRONLY)
		destination := openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
		// The kernel itself zeroes the rest of a page that a splice has taken, so the file ends with a page.
		size := int64(os.Getpagesize())
		defer repeatInBackground(t, func() {
			_, err := unix.Seek(destination, 0, unix.SEEK_SET)
			assert.NoError(t, err)
			assert.NoError(t, unix.Fadvise(reader, 0, 0, unix.FADV_DONTNEED))
			length, err := unix.Sendfile(destination, reader, new(int64), len(data))
			assert.NoError(t, err)
			assert.False(t, bytes.Contains(readAt(t, destination, length, 0), []byte{0}), "the copy of %d bytes has zeros", length)
		})()
		for index := 0; index < 100 && !t.Failed(); index++ {
			require.NoError(t, unix.Ftruncate(writer, size))
			writeAt(t, writer, data, 0)
		}
	})
}

func TestAsynchronousWriteAfterRemoteTruncationRaisesTheCachedSize(t *testing.T) {
	requireFUSE(t)
	const length = 100
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	// The kernel orders the hook after this goroutine, which the race detector cannot see.
	var beforeWrite atomic.Pointer[func()]
	hooks := &interceptor{beforeWrite: func() { (*beforeWrite.Load())() }}
	path := startInterceptor(t, fileSystem, hooks) + "/file"
	writeFile(t, path, make([]byte, 2*length))
	reader, writer, inode := openFile(t, path, unix.O_RDONLY), openFile(t, path, unix.O_WRONLY|unix.O_DIRECT), getStatus(t, path).Ino
	beforeWrite.Store(new(func() {
		truncateRemotely(t, fileSystem, inode, 0)
		var status unix.Stat_t
		assert.NoError(t, unix.Fstat(reader, &status))
		assert.Zero(t, status.Size)
	}))
	hooks.isActive.Store(true)
	require.Equal(t, length, runAIO(t, asyncRequest{descriptor: writer, data: make([]byte, length), isWrite: true}))
	require.EqualValues(t, length, getCachedSize(t, reader))
}
