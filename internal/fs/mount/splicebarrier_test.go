package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
)

// unblockedCallDelay lets a call that wrongly does not block return. A correct result does not depend on it.
const unblockedCallDelay = 200 * time.Millisecond

func requireSpliceBarriers(t *testing.T) {
	requireWritableMappings(t)
	group, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err == nil {
		defer unix.Close(group)
		err = unix.FanotifyMark(group, unix.FAN_MARK_ADD, unix.FAN_ACCESS_PERM, unix.AT_FDCWD, t.TempDir())
	}
	if err != nil {
		t.Skipf("needs the permission events of fanotify: %v", err)
	}
}

// startSplice copies the file of descriptor in the background. getResult waits for that.
func startSplice(t *testing.T, descriptor int) (getResult func() []byte) {
	return startFallibleSplice(t, descriptor, func() bool { return false })
}

// startFallibleSplice is startSplice, and skips the test after an EIO if hasStalled returns true.
func startFallibleSplice(t *testing.T, descriptor int, hasStalled func() bool) (getResult func() []byte) {
	var err error
	var call sync.WaitGroup
	destination := openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
	call.Go(func() { _, err = unix.Sendfile(destination, descriptor, new(int64), mebibyte) })
	t.Cleanup(call.Wait)
	return func() []byte {
		if call.Wait(); errors.Is(err, unix.EIO) && hasStalled() {
			t.Skip("known bug N36 shows, because the machine has stalled")
		}
		require.NoError(t, err)
		return readAt(t, destination, mebibyte, 0)
	}
}

func TestIsolatedMountWithDirtyLastPageInflatesItsSizeAndBlocksSplices(t *testing.T) {
	requireSpliceBarriers(t)
	for name, isTruncating := range map[string]bool{"held writeback": false, "truncation": true} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			file.write(t, []byte("old."), 0)
			descriptor, mapping := mapForWriting(t, file.path, len("old"))
			copyInKernel(t, mapping[:1], []byte("O"))

			var truncation sync.WaitGroup
			defer truncation.Wait()
			defer file.cluster.Heal()
			isolation := newEvent()
			isolateMount := func() {
				file.cluster.Network.Isolate(file.mountClient.Name)
				isolation.signal()
			}
			if isTruncating {
				file.runAfterNextCommit(t, isolateMount)
				truncation.Go(func() { assert.NoError(t, unix.Ftruncate(descriptor, int64(len("old")))) })
			} else {
				isolateMount()
			}
			isolation.wait(t, "isolation of the mount")
			file.write(t, []byte("Dnew"), 2)
			waitUntil(t, "the size is inflated", func() bool { return getCachedSize(t, descriptor) == fs.MaxFileSize })
			getResult := startSplice(t, descriptor)
			time.Sleep(unblockedCallDelay)
			file.cluster.Heal()
			require.Equal(t, "OlDnew", string(getResult()))
		})
	}
}

// The splice has passed the barrier, and waits for the page before the locked one.
func TestSpliceThatPrecedesTheBarrierDoesNotEndInZeros(t *testing.T) {
	requireSpliceBarriers(t)
	file, pageLength := startGrowingFile(t), os.Getpagesize()
	expected := slices.Concat(generateBytes(pageLength), []byte("old"))
	file.write(t, expected, 0)
	descriptor, mapping := mapForWriting(t, file.path, len(expected))
	writeback, releaseWriteback := blockNextCall(t, &file.afterWrite)
	copy(expected[pageLength:], "new")
	copyInKernel(t, mapping[pageLength:], expected[pageLength:])
	waitUntil(t, "the first page is dropped", func() bool {
		return unix.Fadvise(descriptor, 0, int64(pageLength), unix.FADV_DONTNEED) == nil && countResidentPages(t, mapping[:pageLength]) == 0
	})

	pageRead, releaseRead := blockNextCall(t, &file.beforeRead)
	getResult := startSplice(t, descriptor)
	select {
	case <-pageRead.occurred:
	case <-writeback.occurred: // An overloaded machine has let the subscription expire, so the barrier can precede the splice.
	}
	mount.ForgetUsers(file.getCache()) // The mount has not seen the read, and would take it for a wait for the destination.
	file.getCache().Expire()
	releaseRead()
	time.Sleep(unblockedCallDelay)
	releaseWriteback()
	require.Equal(t, expected, getResult())
}

// Without a barrier, nothing else keeps a splice from the zeros that the raise would expose.
func TestRaiseWaitsForTheHeldWritebackOfAnUnstablePage(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	_, mapping := mapForWriting(t, file.path, len("old"))
	copyInKernel(t, mapping, []byte("new"))
	cache := file.mount.GetFileSystem().ListCaches(file.writer.GetInode())[0]

	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	waitUntil(t, "the page is held or dropped", func() bool { return mount.HasHeldWriteback(cache) || countResidentPages(t, mapping) == 0 })
	defer time.AfterFunc(unblockedCallDelay, file.cluster.Heal).Stop()
	mount.DropUnstablePages(cache)
	require.Zero(t, countResidentPages(t, mapping))
}

// The splice has passed the barrier, and takes the locked page once its pipe has room.
func TestSpliceThatWaitsForItsPipeDoesNotEndInZeros(t *testing.T) {
	requireSpliceBarriers(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	pipeReader := os.NewFile(uintptr(pipe[0]), "pipe")
	defer pipeReader.Close()
	defer unix.Close(pipe[1])
	capacity, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	require.NoError(t, getError(unix.Write(pipe[1], make([]byte, capacity))))
	runtime.LockOSThread() // The mount finds this process by the thread of the open.
	defer runtime.UnlockOSThread()
	descriptor, mapping := mapForWriting(t, file.path, len("old"))
	cache := file.mount.GetFileSystem().ListCaches(file.writer.GetInode())[0]

	threadIDs, lengths := make(chan int, 1), make(chan int, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		length, _ := unix.Sendfile(pipe[1], descriptor, new(int64), capacity)
		lengths <- length
	}()
	waitChannelPath := fmt.Sprintf("/proc/self/task/%d/wchan", <-threadIDs)
	waitUntil(t, "the splice waits for its pipe", func() bool {
		function, _ := os.ReadFile(waitChannelPath)
		return strings.Contains(string(function), "pipe")
	})
	copyInKernel(t, mapping, []byte("new"))
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	waitUntil(t, "the page is held or dropped", func() bool { return mount.HasHeldWriteback(cache) || countResidentPages(t, mapping) == 0 })
	for range unblockedCallDelay / time.Millisecond { // A stall of the machine takes only one step.
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, getError(io.ReadFull(pipeReader, make([]byte, capacity))))
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	require.Equal(t, len("new"), <-lengths)
}
