package mount_test

import (
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// growingFile holds "old", is open for reading and writing on an intercepted mount, and has a remote writer.
type growingFile struct {
	ownCallInterceptor
	remoteFile
	beforeRead, beforeWrite, afterWrite, afterSetAttr atomic.Pointer[func()]
	fileSystem                                        *fs.FileSystem
	descriptor                                        int
	mapping                                           []byte
	calls                                             sync.WaitGroup
}

func startGrowingFile(t *testing.T) *growingFile {
	requireFUSE(t)
	requireWritableMappings(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	f := &growingFile{remoteFile: remoteFile{cluster: cluster, mountClient: cluster.StartClient()}}
	f.fileSystem = openFileSystemOn(t, f.mountClient)
	f.path = mount.StartIntercepted(t, f.fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		f.RawFileSystem = handler
		return f
	}) + "/file"
	var err error
	f.writer, _, err = openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDWR|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	f.write(t, []byte("old"), 0)
	f.descriptor, f.mapping = mapForWriting(t, f.path, len("oldnew"))
	t.Cleanup(f.calls.Wait)
	return f
}

func runHookOnce(hook *atomic.Pointer[func()]) {
	if function := hook.Swap(nil); function != nil {
		(*function)()
	}
}

// blockNextCall makes the next call of hook wait for release.
func blockNextCall(t *testing.T, hook *atomic.Pointer[func()]) (arrival event, release func()) {
	arrival, released := newEvent(), newEvent()
	hook.Store(new(func() {
		hook.Store(nil)
		arrival.signal()
		released.wait(t, "release of the request")
	}))
	return arrival, released.signal
}

func (f *growingFile) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	runHookOnce(&f.beforeRead)
	return f.RawFileSystem.Read(cancel, input, destination)
}

func (f *growingFile) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	runHookOnce(&f.beforeWrite)
	defer runHookOnce(&f.afterWrite)
	return f.RawFileSystem.Write(cancel, input, data)
}

func (f *growingFile) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer runHookOnce(&f.afterSetAttr)
	return f.RawFileSystem.SetAttr(cancel, input, out)
}

// expireCaches makes the mount act as if its subscription had ended.
func (f *growingFile) expireCaches() {
	for _, cache := range f.fileSystem.ListCaches(f.writer.GetInode()) {
		cache.Expire()
	}
}

// startLowering starts a stat that finds the cached size above "old". The mount's first call on itself waits for release.
func (f *growingFile) startLowering(t *testing.T) (ownCall event, release func()) {
	f.write(t, []byte("."), 10000)
	ownCall, release = blockNextCall(t, &f.hook)
	truncateRemotely(t, f.fileSystem, f.writer.GetInode(), int64(len("old")))
	f.calls.Go(func() { assert.NoError(t, unix.Fstat(f.descriptor, new(unix.Stat_t))) })
	return ownCall, release
}

// commitAppend does not wait for the refresh of the mount.
func (f *growingFile) commitAppend(t *testing.T) {
	f.calls.Go(func() { f.write(t, []byte("new"), int64(len("old"))) })
	waitUntil(t, "the append has committed", func() bool {
		data := make([]byte, 1)
		length, _ := f.writer.ReadAt(t.Context(), data, int64(len("old")))
		return length > 0 && data[0] != 0
	})
}

func TestRefreshToOlderVersionKeepsStoresToSplicedBytes(t *testing.T) {
	file := startGrowingFile(t)
	ownCall, release := file.startLowering(t)
	ownCall.wait(t, "lowering of the size")
	file.commitAppend(t)
	length, err := unix.Sendfile(openFile(t, os.DevNull, unix.O_WRONLY), file.descriptor, new(int64), len(file.mapping))
	assert.NoError(t, err)
	assert.Equal(t, len(file.mapping), length)
	copyInKernel(t, file.mapping, make([]byte, len(file.mapping)))
	release()
	file.calls.Wait()
	require.NoError(t, unix.Fsync(file.descriptor))
	requireContent(t, file.path, make([]byte, len(file.mapping)))
}

// blockLowering makes a stat that has lowered the cached size wait for the page read of readPage.
func (f *growingFile) blockLowering(t *testing.T, readPage func()) (releaseRead func()) {
	_, releaseLowering := f.startLowering(t)
	pageRead, releaseRead := blockNextCall(t, &f.beforeRead)
	f.calls.Go(readPage)
	pageRead.wait(t, "page read")
	releaseLowering()
	waitUntil(t, "the size is lowered", func() bool { return getCachedSize(t, f.descriptor) == int64(len("old")) })
	return releaseRead
}

// The stat that has lowered the size zeroes the rest of the page only after the reply to the page read.
func TestLoweringThatOutlastsAnExpiryZeroesNoAppend(t *testing.T) {
	file := startGrowingFile(t)
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	releaseRead := file.blockLowering(t, func() {
		defer pipeWriter.Close()
		assert.NoError(t, getError(unix.Splice(file.descriptor, new(int64), int(pipeWriter.Fd()), nil, len(file.mapping), 0)))
	})
	file.expireCaches()
	file.commitAppend(t)
	releaseRead()
	file.calls.Wait()
	data, err := io.ReadAll(pipeReader)
	require.NoError(t, err)
	require.Contains(t, []string{"old", "oldnew"}, string(data))
	requireMapped(t, []byte("oldnew"), file.mapping)
}

// The kernel applies the size of that reply whenever it arrives.
func TestLateTruncationReplyDiscardsNoStore(t *testing.T) {
	file := startGrowingFile(t)
	reply, release := blockNextCall(t, &file.afterSetAttr)
	threadIDs := make(chan int, 1)
	file.calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old"))))
	})
	reply.wait(t, "reply to the truncation")
	assert.NoError(t, unix.Tgkill(unix.Getpid(), <-threadIDs, unix.SIGURG)) // This wakes the thread without the reply.
	time.AfterFunc(3*time.Second, release)
	file.write(t, []byte("new"), int64(len("old")))
	copyInKernel(t, file.mapping, []byte("stored"))
	file.calls.Wait()
	require.NoError(t, unix.Fsync(file.descriptor))
	requireContent(t, file.path, []byte("stored"))
}

// The stat zeroes the rest of the page after its read, which has the append (T82).
func TestLoweringThatOutlastsAnOutageHidesNoAppend(t *testing.T) {
	sink := openFile(t, os.DevNull, unix.O_WRONLY)
	file := startGrowingFile(t)
	releaseRead := file.blockLowering(t, func() { assert.NoError(t, getError(unix.Sendfile(sink, file.descriptor, new(int64), 1))) })
	file.cluster.Network.Isolate(file.mountClient.Name)
	file.write(t, []byte("new"), int64(len("old"))) // This returns once the mount's subscription has expired.
	getResult := startSplice(t, file.descriptor)
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	time.Sleep(time.Second)
	releaseRead()
	requireMapped(t, []byte("oldnew"), file.mapping)
	require.Equal(t, "oldnew", string(getResult()))
}

// No refresh lowers the size of a node without readers, so the reply to a stat must.
func TestStatLowersTheSizeAfterTheLastReaderHasClosed(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	descriptor, inode := openFile(t, file.path, unix.O_WRONLY), file.writer.GetInode()
	require.NoError(t, unix.Close(openDescriptor(t, file.path, unix.O_RDWR)))
	waitUntil(t, "the reader is released", func() bool { return len(file.mount.GetFileSystem().ListCaches(inode)) == 0 })
	truncateRemotely(t, openFileSystem(t, file.cluster), inode, 1)
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	require.EqualValues(t, 1, getCachedSize(t, descriptor))
}
