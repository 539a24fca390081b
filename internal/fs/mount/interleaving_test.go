package mount_test

import (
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

// These tests hold requests and replies to force an order that is otherwise rare.

// event is a condition that becomes true once.
type event struct {
	occurred chan struct{}
	signal   func()
}

func newEvent() event {
	occurred := make(chan struct{})
	return event{occurred, sync.OnceFunc(func() { close(occurred) })}
}

func (e event) wait(t *testing.T, description string) {
	select {
	case <-e.occurred:
	case <-time.After(conditionTimeout):
		t.Errorf("no %s within %s", description, conditionTimeout)
		e.signal()
	}
}

// interceptor runs its hooks around requests, once isActive is set.
type interceptor struct {
	fuse.RawFileSystem
	isActive                                             atomic.Bool
	beforeSetAttr, afterSetAttr                          func(size uint64)
	beforeOwnCall, beforeOpen, beforeWrite, afterGetAttr func()
	afterLookup, afterSeekGetAttr                        func()
}

func startInterceptor(t *testing.T, fileSystem *fs.FileSystem, hooks *interceptor) (mountPoint string) {
	return mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		hooks.RawFileSystem = handler
		return hooks
	})
}

func (i *interceptor) runHook(hook func()) {
	if hook != nil && i.isActive.Load() {
		hook()
	}
}

func (i *interceptor) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	i.runHook(func() { i.beforeSetAttr(input.Size) })
	defer i.runHook(func() { i.afterSetAttr(input.Size) })
	return i.RawFileSystem.SetAttr(cancel, input, out)
}

func (i *interceptor) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		defer i.runHook(i.afterSeekGetAttr)
	}
	defer i.runHook(i.afterGetAttr)
	return i.RawFileSystem.GetAttr(cancel, input, out)
}

func (i *interceptor) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer i.runHook(i.afterLookup)
	return i.RawFileSystem.Lookup(cancel, header, name, out)
}

// OpenDir is the first request of each call of the mount on itself.
func (i *interceptor) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	i.runHook(i.beforeOwnCall)
	return i.RawFileSystem.OpenDir(cancel, input, out)
}

func (i *interceptor) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	i.runHook(i.beforeOpen)
	return i.RawFileSystem.Open(cancel, input, out)
}

func (i *interceptor) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if i.isActive.Load() { // A test may set the hook after its first write.
		i.runHook(i.beforeWrite)
	}
	return i.RawFileSystem.Write(cancel, input, data)
}

// truncateRemotely changes a size without the knowledge of the kernel.
func truncateRemotely(t *testing.T, fileSystem *fs.FileSystem, inode uint64, size int64) {
	_, err := fileSystem.SetAttributes(t.Context(), fs.Credentials{}, inode, fs.AttributeChanges{Size: &size})
	assert.NoError(t, err)
}

// The kernel applies an older reply just before that of lseek, which it then discards.
func TestSeekToEndIgnoresOlderReply(t *testing.T) {
	requireFUSE(t)
	const currentSize = 700
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	for _, olderSize := range []int64{5, 5000} {
		lookupReply, seekReply, lookupReturn := newEvent(), newEvent(), newEvent()
		hooks := &interceptor{
			afterLookup: func() {
				lookupReply.signal()
				seekReply.wait(t, "reply to the lseek")
			},
			afterSeekGetAttr: func() {
				seekReply.signal()
				lookupReturn.wait(t, "return of the lookup")
			},
		}
		path := startInterceptor(t, fileSystem, hooks) + "/file"
		descriptor := openFile(t, path, unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, unix.Ftruncate(descriptor, currentSize))
		inode := getStatus(t, path).Ino
		hooks.isActive.Store(true)

		truncateRemotely(t, fileSystem, inode, olderSize)
		go func() {
			defer lookupReturn.signal()
			assert.NoError(t, unix.Access(path, unix.F_OK))
		}()
		lookupReply.wait(t, "reply to the lookup")
		truncateRemotely(t, fileSystem, inode, currentSize)
		size, err := unix.Seek(descriptor, 0, unix.SEEK_END)
		require.NoError(t, err)
		require.EqualValues(t, currentSize, size)
	}
}

// A truncation's late reply lowers the cached size after a stat has raised it,
// and a second truncation makes the kernel prefer that size to the stat's reply.
func TestStatWaitsForEarlierTruncate(t *testing.T) {
	requireFUSE(t)
	const shrunkSize, remoteSize, grownSize = 5, 700, 5000
	shrinkCommit, statProgress, statReply, growRequest, statReturn := newEvent(), newEvent(), newEvent(), newEvent(), newEvent()
	hooks := &interceptor{
		afterSetAttr: func(size uint64) {
			if size == shrunkSize {
				shrinkCommit.signal()
				statProgress.wait(t, "reply to the stat, or call that waits for the inode lock")
			}
		},
		beforeOwnCall: statProgress.signal,
		afterGetAttr: func() {
			statProgress.signal()
			statReply.signal()
			growRequest.wait(t, "second truncation")
		},
		beforeSetAttr: func(size uint64) {
			if size == grownSize {
				growRequest.signal()
				statReturn.wait(t, "return of the stat")
			}
		},
	}
	fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
	path := startInterceptor(t, fileSystem, hooks) + "/file"
	descriptor := openFile(t, path, unix.O_RDWR|unix.O_CREAT)
	writeAt(t, descriptor, make([]byte, 100), 0)
	inode := getStatus(t, path).Ino
	hooks.isActive.Store(true)

	var truncations sync.WaitGroup
	defer truncations.Wait()
	truncations.Go(func() {
		assert.NoError(t, unix.Ftruncate(descriptor, shrunkSize))
		statReply.wait(t, "reply to the stat")
		assert.NoError(t, unix.Ftruncate(descriptor, grownSize))
	})
	shrinkCommit.wait(t, "first truncation")
	truncateRemotely(t, fileSystem, inode, remoteSize)
	var status unix.Stat_t
	assert.NoError(t, unix.Fstat(descriptor, &status))
	statReturn.signal()
	require.EqualValues(t, remoteSize, status.Size)
}

func TestAppendersOnOneMountRunInParallel(t *testing.T) {
	requireFUSE(t)
	const appenderCount = 8
	var writeCount atomic.Int32
	allWrites := newEvent()
	hooks := &interceptor{beforeWrite: func() {
		if writeCount.Add(1) == appenderCount {
			allWrites.signal()
		}
		allWrites.wait(t, "concurrent request from every appender")
	}}
	path := startInterceptor(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), hooks) + "/log"
	openFile(t, path, unix.O_RDONLY|unix.O_CREAT)
	hooks.isActive.Store(true)
	runConcurrently(appenderCount, func(int) {
		_, err := unix.Write(openFile(t, path, unix.O_WRONLY|unix.O_APPEND), []byte("record"))
		assert.NoError(t, err)
	})
	require.EqualValues(t, appenderCount*len("record"), getStatus(t, path).Size)
}

func TestBlockedSoleCallerDoesNotBlockOthers(t *testing.T) {
	requireFUSE(t)
	writeStarted, otherCallFinished := newEvent(), newEvent()
	hooks := &interceptor{beforeWrite: func() {
		writeStarted.signal()
		otherCallFinished.wait(t, "reply to another thread")
	}}
	path := startInterceptor(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), hooks) + "/file"
	descriptor := openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
	hooks.isActive.Store(true)
	var writer sync.WaitGroup
	writer.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for range 1000 {
			assert.NoError(t, unix.Fsync(descriptor))
		}
		_, err := unix.Write(descriptor, []byte("data"))
		assert.NoError(t, err)
	})
	writeStarted.wait(t, "write request")
	require.Zero(t, getStatus(t, path).Size)
	otherCallFinished.signal()
	writer.Wait()
}
