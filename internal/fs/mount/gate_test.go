package mount_test

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// unblockedCallDelay lets a call that wrongly does not block return. A correct result does not depend on it.
const unblockedCallDelay = 200 * time.Millisecond

// startSplice copies the file of descriptor in the background. getResult waits for that.
func startSplice(t *testing.T, descriptor int) (getResult func() []byte) {
	var err error
	var call sync.WaitGroup
	destination := openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
	call.Go(func() { _, err = unix.Sendfile(destination, descriptor, new(int64), mebibyte) })
	t.Cleanup(call.Wait)
	return func() []byte {
		call.Wait()
		require.NoError(t, err)
		return readAt(t, destination, mebibyte, 0)
	}
}

// startBlockedCall returns once call is blocked in the system call with callNumber, or has ended. wait waits for its end.
func startBlockedCall(t *testing.T, callNumber int, call func()) (wait func()) {
	threadIDs, ended := make(chan int), make(chan struct{}, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer func() { ended <- struct{}{} }()
		threadIDs <- unix.Gettid()
		call()
	}()
	path := "/proc/self/task/" + strconv.Itoa(<-threadIDs) + "/syscall"
	waitUntil(t, "the call blocks", func() bool {
		content, _ := os.ReadFile(path)
		return len(ended) > 0 || strings.HasPrefix(string(content), strconv.Itoa(callNumber)+" ")
	})
	return func() { <-ended }
}

// startOutdatedFile returns a descriptor with flags of a file that has grown from "old" to "OLDnew" since its mount was cut off.
func startOutdatedFile(t *testing.T, flags int, beforeOutage func(file *remoteFile, descriptor int)) (*remoteFile, int) {
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	descriptor := openFile(t, file.path, flags)
	beforeOutage(file, descriptor)
	file.cluster.Network.Isolate(file.mountClient.Name)
	t.Cleanup(file.cluster.Heal)
	file.write(t, []byte("OLDnew"), 0) // This returns once the mount's subscription has expired.
	return file, descriptor
}

func TestSpliceOnIsolatedMountWaitsForTheRefresh(t *testing.T) {
	file, descriptor := startOutdatedFile(t, unix.O_RDONLY, func(_ *remoteFile, descriptor int) {
		require.Equal(t, "old", string(startSplice(t, descriptor)()))
	})
	getResult := startSplice(t, descriptor)
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	require.Equal(t, "OLDnew", string(getResult()))
}

// N35, and the dirty pages of K14
func TestSpliceOnIsolatedMountWithDirtyLastPageIsNotStale(t *testing.T) {
	requireWritableMappings(t)
	for name, isTruncating := range map[string]bool{"idle": false, "truncation": true} {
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
				require.NoError(t, unix.Fsync(descriptor)) // The truncation would commit the store first.
				file.runAfterNextCommit(t, func() {
					copyInKernel(t, mapping[1:2], []byte("L"))
					isolateMount()
				})
				truncation.Go(func() { assert.NoError(t, unix.Ftruncate(descriptor, int64(len("old")))) })
			} else {
				copyInKernel(t, mapping[1:2], []byte("L"))
				isolateMount()
			}
			isolation.wait(t, "isolation of the mount")
			file.write(t, []byte("Dnew"), 2)
			getResult := startSplice(t, descriptor)
			time.Sleep(unblockedCallDelay)
			file.cluster.Heal()
			require.Equal(t, "OLDnew", string(getResult()))
		})
	}
}

func TestIsolatedMountReportsNoOutdatedEndOfFile(t *testing.T) {
	for name, holdsInodeLock := range map[string]bool{"idle": false, "blocked write": true} {
		t.Run(name, func(t *testing.T) {
			file, descriptor := startOutdatedFile(t, unix.O_RDWR|unix.O_DIRECT, func(_ *remoteFile, descriptor int) {
				require.NoError(t, getError(unix.Seek(descriptor, 0, unix.SEEK_END)))
			})
			if holdsInodeLock {
				defer startBlockedCall(t, unix.SYS_PWRITE64, func() { writeAt(t, descriptor, []byte("OLDn"), 0) })()
			}
			waitForRead := startBlockedCall(t, unix.SYS_IO_SUBMIT, func() {
				data := make([]byte, 100)
				assert.Equal(t, "new", string(data[:runAIO(t, asyncRequest{descriptor: descriptor, data: data, offset: int64(len("old"))})]))
			})
			file.cluster.Heal()
			waitForRead()
			endOffset, err := unix.Seek(descriptor, 0, unix.SEEK_END)
			require.NoError(t, err)
			require.EqualValues(t, len("OLDnew"), endOffset)
		})
	}
}

// The kernel limits a copy by the cached size before it asks the gate.
func TestGateFailsOnlyACopyThatWouldReportAnOutdatedEnd(t *testing.T) {
	var destination int
	file, source := startOutdatedFile(t, unix.O_RDONLY, func(file *remoteFile, _ int) {
		destination = openFile(t, file.path+".copy", unix.O_RDWR|unix.O_CREAT)
	})
	copyFrom := func(offset int64) (int, error) {
		return unix.CopyFileRange(source, new(offset), destination, new(offset), 100, 0)
	}
	waitForHead := startBlockedCall(t, unix.SYS_COPY_FILE_RANGE, func() {
		length, err := copyFrom(0)
		assert.NoError(t, err)
		assert.GreaterOrEqual(t, length, len("old"))
	})
	waitForTail := startBlockedCall(t, unix.SYS_COPY_FILE_RANGE, func() {
		assert.Contains(t, []error{unix.EIO, unix.EPERM}, getError(copyFrom(int64(len("old")))))
		length, err := copyFrom(int64(len("old")))
		assert.NoError(t, err)
		assert.Equal(t, len("new"), length)
	})
	file.cluster.Heal()
	waitForHead()
	waitForTail()
	requireContent(t, file.path+".copy", []byte("OLDnew"))
}

// A write raises the cached size before it returns, so the next copy of its thread cannot use the outdated size.
func TestGateAdmitsACopyOfBytesThatItsThreadHasWritten(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var destination int
	file, source := startOutdatedFile(t, unix.O_RDWR, func(file *remoteFile, _ int) {
		destination = openFile(t, file.path+".copy", unix.O_RDWR|unix.O_CREAT)
	})
	file.cluster.Heal()
	writeAt(t, source, []byte("written"), int64(len("old")))
	length, err := unix.CopyFileRange(source, new(int64(len("old"))), destination, new(int64), 100, 0)
	require.NoError(t, err)
	require.Equal(t, len("written"), length)
	requireContent(t, file.path+".copy", []byte("written"))
}

// The cached size, from which the kernel derives both, is one that the file has had (K21, T25).
func TestIsolatedMountReportsNoInflatedLengthOrPosition(t *testing.T) {
	for _, length := range []int{5, 2*mebibyte + 5} {
		data := strings.Repeat("x", length)
		file, descriptor := startOutdatedFile(t, unix.O_RDWR, func(_ *remoteFile, descriptor int) {
			require.NoError(t, getError(unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_APPEND)))
		})
		readableLength, err := unix.IoctlGetUint32(descriptor, unix.TIOCINQ) // This is FIONREAD.
		require.NoError(t, err)
		require.EqualValues(t, len("old"), readableLength)

		waitForAppend := startBlockedCall(t, unix.SYS_WRITE, func() {
			assert.NoError(t, getError(unix.Write(descriptor, []byte(data))))
			position, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
			assert.NoError(t, err)
			assert.EqualValues(t, len("old")+length, position, "the position omits only the appends of others")
		})
		file.cluster.Heal()
		waitForAppend()
		require.EqualValues(t, len("OLDnew")+length, getCachedSize(t, descriptor))
		requireContent(t, file.path, []byte("OLDnew"+data))
	}
}

// The gate would report EPERM on older kernels, and only after a second timeout.
func TestReadOnIsolatedMountFailsWithEIO(t *testing.T) {
	file := startRemoteFileWithShortTimeout(t)
	file.write(t, []byte("old"), 0)
	descriptor, sink := openFile(t, file.path, unix.O_RDONLY), openFile(t, os.DevNull, unix.O_WRONLY)
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("new"), int64(len("old")))
	runConcurrently(2, func(index int) {
		if index == 0 {
			assert.ErrorIs(t, getError(unix.Pread(descriptor, make([]byte, 1), 0)), unix.EIO)
		} else {
			assert.Contains(t, []error{unix.EIO, unix.EPERM}, getError(unix.Sendfile(sink, descriptor, new(int64(len("old"))), 1)))
		}
	})
}
