package mount_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// A refresh after a remote truncation would wait for the inode lock to confirm that raise, and the lock's holder for the refresh.
func TestCallUnderTheInodeLockConfirmsEarlierRaises(t *testing.T) {
	for name, call := range map[string]func(descriptor int) error{
		"write": func(descriptor int) error {
			_, err := unix.Pwrite(descriptor, []byte{1}, 0)
			return err
		},
		"fallocate": func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 200) },
	} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			descriptor := openFile(t, file.path, unix.O_RDWR)
			writeAt(t, descriptor, make([]byte, 100), 0)
			var raisedSize atomic.Int64
			file.runAfterNextCommit(t, func() { raisedSize.Store(file.mount.GetUnappliedRaise(file.writer.GetInode())) })
			require.NoError(t, call(descriptor))
			require.NotEqualValues(t, 100, raisedSize.Load())
		})
	}
}

// spliceBeforeReply returns the result of a splice that begins a moment before release lets the kernel have a reply.
func (f *growingFile) spliceBeforeReply(t *testing.T, release func()) []byte {
	startTime, getResult := time.Now(), startSplice(t, f.descriptor)
	time.Sleep(unblockedCallDelay)
	if release(); time.Since(startTime) > 2*unblockedCallDelay || mount.CountExpiries(f.getCache()) > 0 {
		t.Skip("the machine has stalled, and the mount waits for a caller only for a limited time")
	}
	return getResult()
}

// The notification before the reply has given the kernel the same size as that reply will. The first lowering times out.
func TestLateReplyToAWriteUndoesNoLowering(t *testing.T) {
	file := startGrowingFile(t)
	remote := openFileSystem(t, file.cluster)
	reply, release := blockNextCall(t, &file.afterWrite)
	file.calls.Go(func() { writeAt(t, file.descriptor, []byte("new"), 20000) })
	reply.wait(t, "reply to the write")
	truncateRemotely(t, remote, file.writer.GetInode(), int64(len("old")))
	file.spliceBeforeReply(t, release)
	file.calls.Wait()
	require.Len(t, startSplice(t, file.descriptor)(), len("old"))
}

// After the reply, the kernel waits for the pages at the outdated offset, and only then raises its size to that.
func TestAppendAtAnOutdatedSizeLowersItBeforeTheReply(t *testing.T) {
	file := startGrowingFile(t)
	file.write(t, []byte("."), 10000)
	truncateRemotely(t, file.fileSystem, file.writer.GetInode(), int64(len("old")))
	reply, release := blockNextCall(t, &file.afterWrite)
	defer release()
	file.calls.Go(func() {
		assert.NoError(t, getError(unix.Pwritev2(file.descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)))
	})
	reply.wait(t, "reply to the append")
	cachedSize, cache := getCachedSize(t, file.descriptor), file.getCache()
	skipAfterLapse(t, cache, 0)
	require.EqualValues(t, len("oldnew"), cachedSize, "a readahead can reach the pages of the append")
}

// Each of its stats would wait for a page read that waits for it, and then restore the size from before the truncation.
func TestPageReadCancelsAnOutdatedLowering(t *testing.T) {
	const outdatedSize = 10000
	for name, hasPages := range map[string]bool{"before its stat": true, "during its stat": false} {
		t.Run(name, func(t *testing.T) {
			sink := openFile(t, os.DevNull, unix.O_WRONLY)
			file := startGrowingFile(t)
			if hasPages {
				startSplice(t, file.descriptor)()
			}
			file.write(t, []byte("."), outdatedSize-1)
			cache := file.getCache()
			defer mount.BlockRefreshes(cache)()
			cache.Expire()
			lowerSize, hasBegun := mount.PrepareLowering(cache)
			truncateRemotely(t, file.fileSystem, file.writer.GetInode(), int64(len("old")))
			pageRead, release := blockNextCall(t, &file.beforeRead)
			var spliceErr error
			file.calls.Go(func() { _, spliceErr = unix.Sendfile(sink, file.descriptor, new(int64), 1) })
			pageRead.wait(t, "page read")
			var hasEnded atomic.Bool
			file.calls.Go(func() {
				lowerSize()
				hasEnded.Store(true)
			})
			waitUntil(t, "the lowering has begun", func() bool {
				return hasPages && hasBegun() || getCachedSize(t, file.descriptor) == outdatedSize || hasEnded.Load() || mount.CountExpiries(cache) > 1
			})
			release()
			file.calls.Wait()
			cachedSize := getCachedSize(t, file.descriptor)
			skipAfterLapse(t, cache, 1)
			require.NoError(t, spliceErr)
			require.EqualValues(t, len("old"), cachedSize)
		})
	}
}

func skipAfterLapse(t *testing.T, cache any, expectedExpiryCount int) {
	if mount.CountExpiries(cache) > expectedExpiryCount || mount.GetSubscription(cache).HasExpired() || mount.GetSubscription(cache).CountLapses() > 1 {
		t.Skip("a stall of the machine has let the subscription expire")
	}
}
