package kernelprobe

import (
	"math"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringParameters is struct io_uring_params.
type ringParameters struct {
	_                    [11]uint32
	submissionTailOffset uint32
	_                    [18]uint32
}

// ringEntry is the start of struct io_uring_sqe.
type ringEntry struct {
	opcode          uint8
	descriptor      int32
	offset, address uint64
	length          uint32
}

// readByteThroughRing returns once an io_uring has completed a read of one byte at the position of descriptor.
// It blocks all signals of its thread, which must end afterwards.
func readByteThroughRing(descriptor int) error {
	const entriesOffset, mappedLength, opcodeRead, enterGetEvents = 0x10000000, 4096, 22, 1
	// A signal would end the wait, or the creation of a worker.
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, nil); err != nil {
		return err
	}
	var parameters ringParameters
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(ring))
	queues, err := unix.Mmap(int(ring), 0, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(queues) }()
	entries, err := unix.Mmap(int(ring), entriesOffset, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(entries) }()

	var pinner runtime.Pinner
	defer pinner.Unpin()
	buffer := new(byte)
	pinner.Pin(buffer)
	*(*ringEntry)(unsafe.Pointer(&entries[0])) = ringEntry{
		opcode: opcodeRead, descriptor: int32(descriptor), offset: math.MaxUint64, address: uint64(uintptr(unsafe.Pointer(buffer))), length: 1,
	}
	*(*uint32)(unsafe.Pointer(&queues[parameters.submissionTailOffset])) = 1
	for {
		if _, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 1, enterGetEvents, 0, 0); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}
