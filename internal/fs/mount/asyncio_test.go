package mount_test

import (
	"encoding/binary"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// asyncRequest is one asynchronous read or write. flags are those of pwritev2.
type asyncRequest struct {
	// editSubmission, if set, can change the io_uring entry, and the unused ones after it.
	editSubmission func(_ *ringSubmission, laterEntries []byte)
	descriptor     int
	data           []byte
	offset         int64
	isWrite        bool
	flags          uint32
	// staleLength, if positive, is the length of an earlier use of data whose entry is still in the ring.
	staleLength int
	// isRegistered passes descriptor to io_uring as a registered file.
	isRegistered bool
}

// aioControlBlock is struct iocb.
type aioControlBlock struct {
	index      uint64
	_, flags   uint32
	opcode, _  uint16
	descriptor uint32
	buffer     *byte
	length     uint64
	offset     int64
	_          [16]byte
}

// runAIO runs request through Linux AIO, and returns its count or a negative errno.
func runAIO(t *testing.T, request asyncRequest) int {
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	return runInAIOContext(t, contextID, request)
}

func createAIOContext(t *testing.T) (contextID uintptr, destroyContext func()) {
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&contextID)), 0)
	require.Zero(t, errno)
	// io_destroy takes tens of milliseconds.
	return contextID, func() { go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) }() }
}

func runInAIOContext(t *testing.T, contextID uintptr, request asyncRequest) int {
	return submitAIO(t, contextID, request)()[0]
}

// submitAIO passes requests to one io_submit, and returns a function that waits for their results.
func submitAIO(t *testing.T, contextID uintptr, requests ...asyncRequest) (collectResults func() []int) {
	var pinner runtime.Pinner
	var blocks []*aioControlBlock
	for index, request := range requests {
		block := &aioControlBlock{
			index: uint64(index), flags: request.flags, descriptor: uint32(request.descriptor),
			buffer: &request.data[0], length: uint64(len(request.data)), offset: request.offset,
		}
		if request.isWrite {
			block.opcode = 1
		}
		pinner.Pin(block)
		blocks = append(blocks, block)
	}
	_, _, submitErrno := unix.Syscall(unix.SYS_IO_SUBMIT, contextID, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	return func() []int {
		defer pinner.Unpin()
		if submitErrno != 0 {
			return []int{-int(submitErrno)}
		}
		results := make([]int, len(requests))
		for range results {
			var event struct{ index, _, result, _ int64 }
			errno := unix.EINTR
			for errno == unix.EINTR {
				_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, contextID, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
			}
			require.Zero(t, errno)
			results[event.index] = int(event.result)
		}
		return results
	}
}

// ringParameters is struct io_uring_params. Its other named fields are offsets in the ring.
type ringParameters struct {
	_, _, flags                            uint32
	_                                      [7]uint32
	_, submissionTail, _, _, _, _, array   uint32
	_                                      [3]uint32
	_, completionTail, _, _, _, completion uint32
	_                                      [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	Opcode, EntryFlags uint8
	_                  [2]byte
	Descriptor         int32
	Offset, Address    uint64
	Length, Flags      uint32
	_                  [32]byte
}

// testRing is an io_uring whose entries are filled circularly.
type testRing struct {
	descriptor        uintptr
	parameters        ringParameters
	queues, entries   []byte
	hasRegisteredFile bool
}

// openRing returns a ring for up to 64 requests, which the caller must close.
func openRing(t *testing.T) *testRing { return openRingWithFlags(t, 0) }

func openRingWithFlags(t *testing.T, setupFlags uint32) *testRing {
	const submissionsOffset, mappedLength = 0x10000000, 4096
	r := &testRing{parameters: ringParameters{flags: setupFlags}}
	var errno unix.Errno
	r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, mappedLength/unsafe.Sizeof(ringSubmission{}), uintptr(unsafe.Pointer(&r.parameters)), 0)
	require.Zero(t, errno)
	var err error
	r.queues, err = unix.Mmap(int(r.descriptor), 0, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	r.entries, err = unix.Mmap(int(r.descriptor), submissionsOffset, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	return r
}

func (r *testRing) close() {
	_, _, _ = unix.Munmap(r.queues), unix.Munmap(r.entries), unix.Close(int(r.descriptor))
}

// runIOURing runs request through a new io_uring, and returns its count or a negative errno.
func runIOURing(t *testing.T, request asyncRequest) int {
	ring := openRing(t)
	defer ring.close()
	return ring.runRequest(t, request)
}

// runRequest returns the count of request or a negative errno. The ring registers only its first file.
func (r *testRing) runRequest(t *testing.T, request asyncRequest) int {
	const opcodeRead, opcodeWrite, enterGetEvents, enterWakePoller, resultOffset, completionLength = 22, 23, 1, 2, 8, 16
	// A signal interrupts the creation of the thread's io_uring worker. After
	// four such attempts, the kernel fails the request with ECANCELED, without sending it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var formerMask unix.Sigset_t
	require.NoError(t, unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{1<<(unix.SIGURG-1) | 1<<(unix.SIGCHLD-1)}}, &formerMask))
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &formerMask, nil) }()
	descriptor, ring, parameters := r.descriptor, r.queues, &r.parameters
	index := binary.NativeEndian.Uint32(ring[parameters.submissionTail:])
	submissions := r.entries[int(index)*binary.Size(ringSubmission{}):]

	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&request.data[0])
	submission := ringSubmission{
		Opcode: opcodeRead, Descriptor: int32(request.descriptor), Offset: uint64(request.offset),
		Address: uint64(uintptr(unsafe.Pointer(&request.data[0]))), Length: uint32(len(request.data)), Flags: request.flags,
	}
	if request.isWrite {
		submission.Opcode = opcodeWrite
	}
	if request.editSubmission != nil {
		request.editSubmission(&submission, submissions[binary.Size(submission):])
	}
	const registerFiles, fixedFileFlag = 2, 1
	if request.isRegistered && !r.hasRegisteredFile {
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, descriptor, registerFiles, uintptr(unsafe.Pointer(&submission.Descriptor)), 1, 0, 0)
		require.Zero(t, errno)
		r.hasRegisteredFile = true
	}
	if request.isRegistered {
		submission.EntryFlags, submission.Descriptor = fixedFileFlag, 0
	}
	_, err := binary.Encode(submissions, binary.NativeEndian, submission)
	require.NoError(t, err)
	if submission.Length = uint32(request.staleLength); request.staleLength > 0 {
		_, err = binary.Encode(submissions[binary.Size(submission):], binary.NativeEndian, submission)
		require.NoError(t, err)
	}
	binary.NativeEndian.PutUint32(ring[parameters.array+4*index:], index)
	binary.NativeEndian.PutUint32(ring[parameters.submissionTail:], index+1)
	for submitCount := uintptr(1); binary.NativeEndian.Uint32(ring[parameters.completionTail:]) == index; submitCount = 0 {
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, descriptor, submitCount, 1, enterGetEvents|enterWakePoller, 0, 0)
		require.Contains(t, []unix.Errno{0, unix.EINTR}, errno)
	}
	return int(int32(binary.NativeEndian.Uint32(ring[parameters.completion+index*completionLength+resultOffset:])))
}
