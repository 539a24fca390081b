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
	beforeRead, afterWrite, afterSetAttr atomic.Pointer[func()]
	hasFailedRead                        atomic.Bool
	fileSystem                           *fs.FileSystem
	descriptor                           int
	mapping                              []byte
	calls                                sync.WaitGroup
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
	result, status := f.RawFileSystem.Read(cancel, input, destination)
	f.hasFailedRead.CompareAndSwap(false, !status.Ok())
	return result, status
}

func (f *growingFile) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer runHookOnce(&f.afterWrite)
	return f.RawFileSystem.Write(cancel, input, data)
}

func (f *growingFile) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer runHookOnce(&f.afterSetAttr)
	return f.RawFileSystem.SetAttr(cancel, input, out)
}

func (f *growingFile) getCache() fs.Cache { return f.fileSystem.ListCaches(f.writer.GetInode())[0] }

func (f *growingFile) startStat(t *testing.T) {
	f.calls.Go(func() { assert.NoError(t, unix.Fstat(f.descriptor, new(unix.Stat_t))) })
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
	ownCall, release := blockNextCall(t, &file.hook)
	file.getCache().Expire()
	file.startStat(t)
	ownCall.wait(t, "lowering of the inflated size")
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

// blockLowering makes a stat that has lowered the inflated size wait for the page read of readPage.
func (f *growingFile) blockLowering(t *testing.T, readPage func()) (releaseRead func()) {
	_, releaseLowering := blockNextCall(t, &f.hook)
	pageRead, releaseRead := blockNextCall(t, &f.beforeRead)
	f.getCache().Expire()
	f.calls.Go(readPage)
	pageRead.wait(t, "page read")
	releaseLowering()
	f.startStat(t)
	// An overloaded machine can let the subscription expire, which inflates the size before this sees it.
	for range 1000 {
		if time.Sleep(time.Millisecond); getCachedSize(t, f.descriptor) == int64(len("old")) {
			break
		}
	}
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
	file.getCache().Expire()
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

func TestExpiryDoesNotWaitForLateReadOfTheLastPage(t *testing.T) {
	file := startGrowingFile(t)
	sink := openFile(t, os.DevNull, unix.O_WRONLY)
	readPage := func() { assert.NoError(t, getError(unix.Sendfile(sink, file.descriptor, new(int64), 1))) }
	readPage()
	mapFile(t, file.descriptor, 1, unix.PROT_READ, unix.MAP_SHARED) // This drops the page.
	pageRead, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(readPage)
	pageRead.wait(t, "page read")
	file.calls.Go(file.getCache().Expire)
	waitUntil(t, "the expiry has locked the page", func() bool { return mount.HasLockedPage(file.getCache()) })
	release()
	file.calls.Wait()
	require.False(t, file.hasFailedRead.Load())
}

// A refresh has confirmed its version before an outage, and gets its lock only after the renewal.
func TestDelayedRefreshKeepsAppendsOfAnOutage(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	file.mount.DelayRefresh(t, file.writer.GetInode(), func() {
		file.cluster.Network.Isolate(file.mountClient.Name)
		defer file.cluster.Heal()
		file.write(t, []byte("new"), int64(len("old")))
		waitUntil(t, "the size is inflated", func() bool { return getCachedSize(t, descriptor) == fs.MaxFileSize })
	}, func() { assert.GreaterOrEqual(t, getCachedSize(t, descriptor), int64(len("oldnew"))) })
}

// Writers do not wait for a mount that has yet to renew its subscription, so a lowered size could be outdated at once.
func TestPageReadRenewsTheSubscriptionBeforeEachLowering(t *testing.T) {
	file := startGrowingFile(t)
	cache := file.getCache()
	defer mount.BlockRefreshes(cache)()
	firstLowering, releaseFirst := blockNextCall(t, &file.hook)
	cache.Expire()
	getResult := startSplice(t, file.descriptor)
	firstLowering.wait(t, "first lowering")
	set := mount.InterruptSubscription(cache, func() { file.write(t, []byte("new"), int64(len("old"))) })
	cache.Expire()
	waitUntil(t, "no earlier stat is running", func() bool { return !mount.IsLowering(cache) })
	file.hook.Store(new(func() {
		assert.False(t, mount.IsLowering(cache) && set.CountLapses() == 0, "a lowering precedes the first grant")
	}))
	releaseFirst()
	require.Contains(t, []string{"old", "oldnew"}, string(getResult()))
}

// The lowered size would stay in use after the writer had returned.
func TestNoChangeIsAcknowledgedByExpiryDuringALowering(t *testing.T) {
	sink := openFile(t, os.DevNull, unix.O_WRONLY)
	file := startGrowingFile(t)
	cache := file.getCache().(fs.BlockableCache)
	defer file.blockLowering(t, func() { assert.NoError(t, getError(unix.Sendfile(sink, file.descriptor, new(int64), 1))) })()
	if getCachedSize(t, file.descriptor) == fs.MaxFileSize || !mount.IsLowering(cache) {
		t.Skip("a stall of the machine has prevented the lowering")
	}
	defer mount.AddBlockedRead(cache)()
	require.False(t, cache.IsBlocked() && mount.IsLowering(cache))
	file.getCache().Expire()
	require.True(t, cache.IsExpiryIncomplete() || !mount.IsLowering(cache))
}

// Without a subscription, the page read and its repetition would each block the stat until they timed out.
func TestCanceledReadsEndAnOverdueLowering(t *testing.T) {
	sink := openFile(t, os.DevNull, unix.O_WRONLY)
	file := startGrowingFile(t)
	cache := file.getCache().(fs.BlockableCache)
	releaseRead := file.blockLowering(t, func() {
		// The repetition succeeds if the stat gets the page before it.
		assert.Contains(t, []error{nil, unix.EIO}, getError(unix.Sendfile(sink, file.descriptor, new(int64), 1)))
	})
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("new"), int64(len("old"))) // This returns once the mount's subscription has expired.
	releaseRead()
	waitUntil(t, "the expiry is complete", func() bool {
		mount.ExpireLowerings(cache)
		cache.CancelBlockingReads()
		return !cache.IsExpiryIncomplete() && getCachedSize(t, file.descriptor) == fs.MaxFileSize
	})
	file.cluster.Heal()
	file.calls.Wait()
	require.Equal(t, "oldnew", string(startSplice(t, file.descriptor)()))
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
