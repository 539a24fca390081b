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
	descriptor int
	data       []byte
	offset     int64
	isWrite    bool
	flags      uint32
	// staleLength, if positive, is the length of an earlier use of data whose entry is still in the ring.
	staleLength int
}

// aioControlBlock is struct iocb.
type aioControlBlock struct {
	_          uint64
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
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&contextID)), 0)
	require.Zero(t, errno)
	// io_destroy takes tens of milliseconds.
	return contextID, func() { go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) }() }
}

func runInAIOContext(t *testing.T, contextID uintptr, request asyncRequest) int {
	var errno unix.Errno
	block := &aioControlBlock{flags: request.flags, descriptor: uint32(request.descriptor), buffer: &request.data[0], length: uint64(len(request.data)), offset: request.offset}
	if request.isWrite {
		block.opcode = 1
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(block)
	if _, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, contextID, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		return -int(errno)
	}
	var event struct{ _, _, result, _ int64 }
	for errno = unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, contextID, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno)
	return int(event.result)
}

// ringParameters is struct io_uring_params. Its other named fields are offsets in the ring.
type ringParameters struct {
	_                                      [10]uint32
	_, submissionTail                      uint32
	_                                      [8]uint32
	_, completionTail, _, _, _, completion uint32
	_                                      [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	Opcode          uint8
	_               [3]byte
	Descriptor      int32
	Offset, Address uint64
	Length, Flags   uint32
	_               [32]byte
}

// runIOURing runs request through io_uring, and returns its count or a negative errno.
func runIOURing(t *testing.T, request asyncRequest) int {
	const opcodeRead, opcodeWrite, submissionsOffset, enterGetEvents, resultOffset, mappedLength = 22, 23, 0x10000000, 1, 8, 4096
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	require.Zero(t, errno)
	defer unix.Close(int(descriptor))
	ring, err := unix.Mmap(int(descriptor), 0, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	submissions, err := unix.Mmap(int(descriptor), submissionsOffset, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { _, _ = unix.Munmap(ring), unix.Munmap(submissions) }()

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
	_, err = binary.Encode(submissions, binary.NativeEndian, submission)
	require.NoError(t, err)
	if submission.Length = uint32(request.staleLength); request.staleLength > 0 {
		_, err = binary.Encode(submissions[binary.Size(submission):], binary.NativeEndian, submission)
		require.NoError(t, err)
	}
	binary.NativeEndian.PutUint32(ring[parameters.submissionTail:], 1)
	for submitCount := uintptr(1); binary.NativeEndian.Uint32(ring[parameters.completionTail:]) == 0; submitCount = 0 {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, descriptor, submitCount, 1, enterGetEvents, 0, 0)
		require.Contains(t, []unix.Errno{0, unix.EINTR}, errno)
	}
	return int(int32(binary.NativeEndian.Uint32(ring[parameters.completion+resultOffset:])))
}
