package mount_test

import (
	"bytes"
	"runtime"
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
