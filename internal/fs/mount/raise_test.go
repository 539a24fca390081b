package mount_test

import (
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
	if mount.CountExpiries(cache) > 0 || mount.GetSubscription(cache).HasExpired() || mount.GetSubscription(cache).CountLapses() > 1 {
		t.Skip("a stall of the machine has let the subscription expire")
	}
	require.EqualValues(t, len("oldnew"), cachedSize, "a readahead can reach the pages of the append")
}
