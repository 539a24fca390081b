package mount_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
)

// A ring resumes a short read, and some kernels do so at the initial offset.
func TestRingReadPastTheEndReturnsEachByteOnce(t *testing.T) {
	path, _ := startAdaptedPair(t, mount.LimitRequests, nil).getPaths("file")
	for _, test := range []struct{ size, bufferLength int }{{1024, 4096}, {8192, 4 * mebibyte}, {3*mebibyte/2 + 1, 4 * mebibyte}, {mebibyte, 4 * mebibyte}} {
		data, buffer := generateBytes(test.size), allocateAlignedBuffer(t, test.bufferLength)
		writeFile(t, path, data)
		for _, flags := range []int{unix.O_RDWR, unix.O_RDONLY | unix.O_DIRECT} {
			descriptor := openFile(t, path, flags)
			for range 2 {
				require.Equal(t, test.size, runIOURing(t, asyncRequest{descriptor: descriptor, data: buffer}), "%+v with flags %#o", test, flags)
				require.True(t, bytes.HasPrefix(buffer, data))
			}
		}
	}
}

func TestPartlyFailedRingWriteStoresNoBytesAtAnotherOffset(t *testing.T) {
	file, data := startOutcomeFile(t), allocateAlignedBuffer(t, 2*mebibyte)
	copy(data, generateBytes(len(data)))
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		file.failsRefreshes.Store(input.Offset > 0)
		return fuse.OK
	})
	descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_DIRECT)
	require.Equal(t, mebibyte, runIOURing(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true}))
	file.failsRefreshes.Store(false)
	require.True(t, bytes.Equal(data[:mebibyte], readAt(t, descriptor, mebibyte, 0)))
}

func TestKernelThatKeepsRingOffsetsRefusesOnlyCallsAtTheFilePosition(t *testing.T) {
	path, _ := startAdaptedPair(t, func(kernel *kernelprobe.Behavior, _ *mount.Config) {
		kernel.AdvancesRingOffset, kernel.AdvancesDirectRingOffset = false, false
	}, nil).getPaths("file")
	for _, flags := range []int{unix.O_RDWR | unix.O_CREAT, unix.O_RDWR | unix.O_DIRECT} {
		request := asyncRequest{descriptor: openFile(t, path, flags)}
		for _, request.isWrite = range []bool{true, false} {
			request.data, request.offset = []byte("explicit"), 0
			require.Equal(t, len(request.data), runIOURing(t, request))
			request.data, request.offset = []byte("position"), -1
			require.Equal(t, -int(unix.EOPNOTSUPP), runIOURing(t, request))
		}
		requireContent(t, path, []byte("explicit"))
	}
}

// A ring runs an entry on the return path of any system call of its thread, which /proc then shows.
// The test gives the request the ID of a thread that is writing the same bytes to a pipe.
func TestRingAppendIsNotTakenForTheCallThatItsThreadShows(t *testing.T) {
	file, data, threadIDs := startOutcomeFile(t), generateBytes(mebibyte/2), make(chan int)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	go func() {
		runtime.LockOSThread()
		defer unix.Close(pipe[1])
		threadIDs <- unix.Gettid()
		for err := error(nil); err == nil; {
			_, err = unix.Write(pipe[1], data)
		}
	}()
	threadID := <-threadIDs
	require.NoError(t, getError(unix.Read(pipe[0], make([]byte, 1))))
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	file.appendRemotely(t, "remote")
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		input.Pid = uint32(threadID)
		return fuse.OK
	})
	assert.Equal(t, len(data), runIOURing(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: unix.RWF_APPEND}))
	file.requireContent(t, append([]byte("remote"), data...))
}

func TestRingTruncationToOutdatedCachedSizeTakesEffect(t *testing.T) {
	const opcodeTruncate = 55
	if !isKernelAtLeast(6, 9) {
		t.Skip("needs IORING_OP_FTRUNCATE")
	}
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	file.appendRemotely(t, "remote")
	require.Zero(t, runIOURing(t, asyncRequest{data: []byte{0}, editSubmission: func(submission *ringSubmission, _ []byte) {
		*submission = ringSubmission{Opcode: opcodeTruncate, Descriptor: int32(descriptor)}
	}}))
	file.requireContent(t, nil)
}

// readAttributor gives each READ the thread ID threadID, unless that is 0.
type readAttributor struct {
	fuse.RawFileSystem
	threadID atomic.Uint32
}

func (a *readAttributor) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	input.Pid = cmp.Or(a.threadID.Load(), input.Pid)
	return a.RawFileSystem.Read(cancel, input, destination)
}

// The test gives the ring's request the ID of a thread that reads a pipe, through a former descriptor of the file.
func TestRingReadAtTheFilePositionIsRefusedAfterOrdinaryReads(t *testing.T) {
	file, attributor, mountPoint := startRemoteFile(t), &readAttributor{}, createMountPoint(t)
	startMountWith(t, mount.NewAdaptedStart(func(kernel *kernelprobe.Behavior, _ *mount.Config) { kernel.AdvancesRingOffset = false },
		func(handler fuse.RawFileSystem) fuse.RawFileSystem {
			attributor.RawFileSystem = handler
			return attributor
		}), openFileSystem(t, file.cluster), mountPoint)
	file.write(t, generateBytes(100), 0)
	request := asyncRequest{descriptor: openFile(t, mountPoint+"/file", getUncachedReadMode()), data: make([]byte, 10), offset: -1}
	duplicate, err := unix.FcntlInt(uintptr(request.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(duplicate)
	for range 2 {
		require.NoError(t, getError(unix.Read(duplicate, request.data)))
	}
	require.Equal(t, -int(unix.EOPNOTSUPP), runIOURing(t, request))

	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	require.NoError(t, errors.Join(unix.Dup3(pipe[0], duplicate, unix.O_CLOEXEC), unix.Close(pipe[0])))
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		attributor.threadID.Store(uint32(unix.Gettid()))
		_, _ = unix.Read(duplicate, make([]byte, len(request.data)))
	}()
	waitUntil(t, "the thread reads the pipe", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", attributor.threadID.Load()))
		return bytes.HasPrefix(call, fmt.Appendf(nil, "%d %#x ", unix.SYS_READ, duplicate))
	})
	require.Equal(t, -int(unix.EOPNOTSUPP), runIOURing(t, request))
}
