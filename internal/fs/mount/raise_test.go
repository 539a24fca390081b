package mount_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// The kernel raises its size after that reply, whatever the mount has given it since.
func TestLateReplyToAWriteUndoesNoLowering(t *testing.T) {
	file := startGrowingFile(t)
	remote := openFileSystem(t, file.cluster)
	reply, release := blockNextCall(t, &file.afterWrite)
	file.calls.Go(func() { writeAt(t, file.descriptor, []byte("new"), 20000) })
	reply.wait(t, "reply to the write")
	truncateRemotely(t, remote, file.writer.GetInode(), int64(len("old")))
	getResult := startSplice(t, file.descriptor)
	time.Sleep(unblockedCallDelay)
	release()
	require.Equal(t, "old", string(getResult()))
	file.calls.Wait()
	require.Len(t, startSplice(t, file.descriptor)(), len("old"))
}

// After the reply, the kernel waits for the pages at the outdated offset, and raises its size to that.
func TestAppendAtAnOutdatedSizeExposesNoZeros(t *testing.T) {
	file := startGrowingFile(t)
	file.write(t, []byte("."), 10000)
	truncateRemotely(t, file.fileSystem, file.writer.GetInode(), int64(len("old")))
	reply, release := blockNextCall(t, &file.afterWrite)
	file.calls.Go(func() {
		assert.NoError(t, getError(unix.Pwritev2(file.descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)))
	})
	reply.wait(t, "reply to the append")
	getResult := startSplice(t, file.descriptor)
	time.Sleep(unblockedCallDelay)
	release()
	require.Equal(t, "oldnew", string(getResult()))
}

// The append needs the page that the splice reads, before it raises the size from its outdated offset (N36).
func TestSpliceAfterTruncationWaitsForOutdatedAppend(t *testing.T) {
	file := startGrowingFile(t)
	appender := openFile(t, file.path, unix.O_RDWR|unix.O_APPEND)
	request, releaseRequest := blockNextCall(t, &file.beforeWrite)
	reply, releaseReply := blockNextCall(t, &file.afterWrite)
	file.calls.Go(func() { assert.NoError(t, getError(unix.Write(appender, []byte("new")))) })
	request.wait(t, "request of the append")
	truncateRemotely(t, openFileSystem(t, file.cluster), file.writer.GetInode(), 1)
	releaseRequest()
	reply.wait(t, "reply to the append")
	getResult := startSplice(t, file.descriptor)
	time.Sleep(5 * unblockedCallDelay) // A page read would fail within this time.
	releaseReply()
	require.Equal(t, "onew", string(getResult()))
}

// The stat would wait for a page read that needs a lower size, or restore the size from before the truncation.
func TestPageReadOvertakesAnOutdatedLowering(t *testing.T) {
	for name, isStatRunning := range map[string]bool{"before its stat": false, "during its stat": true} {
		t.Run(name, func(t *testing.T) {
			file := startGrowingFile(t)
			ownCall, releaseLowering := file.startLowering(t)
			ownCall.wait(t, "lowering of the size")
			pageRead, releaseRead := blockNextCall(t, &file.beforeRead)
			getResult := startSplice(t, file.descriptor)
			if pageRead.wait(t, "page read"); isStatRunning {
				releaseLowering()
				waitUntil(t, "the size is lowered", func() bool { return getCachedSize(t, file.descriptor) == int64(len("old")) })
			}
			truncateRemotely(t, file.fileSystem, file.writer.GetInode(), 1)
			releaseRead()
			releaseLowering()
			require.Equal(t, "o", string(getResult()))
			file.calls.Wait()
			waitUntil(t, "the size is exact", func() bool { return getCachedSize(t, file.descriptor) == 1 })
		})
	}
}

// The notification of the raise waits for the page of the splice. The read of that page needs a size below the raised one (T400).
func TestRaiseDoesNotWaitForAPageRead(t *testing.T) {
	file := startGrowingFile(t)
	pageRead, releaseRead := blockNextCall(t, &file.beforeRead)
	defer releaseRead()
	getResult := startSplice(t, file.descriptor)
	pageRead.wait(t, "page read")
	// This client's changes wait for no refresh, and the read raises the cached size.
	truncateRemotely(t, file.fileSystem, file.writer.GetInode(), 100)
	require.Len(t, readAt(t, file.descriptor, 200, 0), 100)
	require.EqualValues(t, 100, getCachedSize(t, file.descriptor))
	truncateRemotely(t, file.fileSystem, file.writer.GetInode(), 1)
	releaseRead()
	require.Equal(t, "o", string(getResult()))
}

// A later write holds the inode lock and waits for the page, so only its thread shows that the first write has returned (T401).
func TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite(t *testing.T) {
	file := startGrowingFile(t)
	file.write(t, []byte("."), 20000)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	writeAt(t, file.descriptor, []byte("new"), 10000)
	pageRead, releaseRead := blockNextCall(t, &file.beforeRead)
	defer releaseRead()
	getResult := startSplice(t, file.descriptor)
	pageRead.wait(t, "page read")
	var cached unix.Cachestat_t
	// A raise of the cached size creates the page of the last byte, which has never been in this range.
	if unix.Cachestat(uint(file.descriptor), &unix.CachestatRange{Off: 5000, Len: 1}, &cached, 0) != nil || cached.Cache == 0 {
		releaseRead()
		getResult()
		t.Skip("this kernel splices without the page cache, so no write waits for a page")
	}
	var writerID atomic.Uint32
	file.calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		writerID.Store(uint32(unix.Gettid()))
		writeAt(t, file.descriptor, []byte("o"), 0)
	})
	waitUntil(t, "the later write waits for the page", func() bool { return caller.IsWaitingForPage(writerID.Load(), unix.SYS_PWRITE64) })
	truncateRemotely(t, file.fileSystem, file.writer.GetInode(), int64(len("old")))
	releaseRead()
	require.Equal(t, "old", string(getResult()))
}
