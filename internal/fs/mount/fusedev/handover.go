package fusedev

// The kernel drops a dirty page only after the reply to its writeback. So the guard of a stopped mount reads the device, and
// answers the writebacks. It first appends each request to a log in shared memory, from which the mount serves it later.
//
// The mount may have read a writeback before its stop. Each worker therefore reads the headers of its request into a shared slot.
// The guard answers such a writeback too, after it has logged a reference to the slot.
//
// The mount queues the logged writebacks in order, and before anything that their replies can have caused (WaitForHandover).
// It always replies itself too, which fails without harm if the guard has. Both processes can therefore run at once.

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// handoverSlotCount bounds the requests in service that the guard can see.
	handoverSlotCount = 4096
	// HandoverFileCount is the length of the result of GetHandoverFiles.
	HandoverFileCount = 3
	// WriteFlagAnswered marks a WRITE that the guard has answered. The kernel does not use this bit.
	WriteFlagAnswered = 1 << 31
)

// requestSlot has the start of a request, and is zero while it has none. A READ has the same layout.
type requestSlot = fuse.WriteIn

const slotLength = int(unsafe.Sizeof(requestSlot{}))

// handoverState is the start of the memfd. The log follows.
type handoverState struct {
	// The mount has taken the entries below startOffset, and the guard has written those below endOffset.
	startOffset, endOffset atomic.Int64
	slots                  [handoverSlotCount]requestSlot
	// The guard reads into staged, so that its replacement can log a request if it is killed. Its length is 0 once that is logged.
	staged [smallDataLength + messageOverhead]byte
	// stagedEndOffset is 0, or the end of the entry of staged from just before it is appended.
	stagedEndOffset atomic.Int64
}

// logOffset is the offset of the log in the memfd.
const logOffset = int64(unsafe.Sizeof(handoverState{}))

// logEntry precedes a request of requestLength bytes, or else refers to the WRITE with unique in a slot.
type logEntry struct {
	unique                   uint64
	requestLength, slotIndex int32
}

const entryLength = int64(unsafe.Sizeof(logEntry{}))

// handoverLog is either side's view of the log.
type handoverLog struct {
	// file is the memfd, and event an eventfd that wakes the mount.
	file, event *os.File
	state       *handoverState
}

// viewBytes returns the memory of value.
func viewBytes[Value any](value *Value) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

func createHandoverLog() (*handoverLog, error) {
	file, err := unix.MemfdCreate("handover", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the memfd of the guard's log: %w", err)
	}
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the eventfd of the guard's log: %w", err), unix.Close(file))
	}
	log := &handoverLog{file: os.NewFile(uintptr(file), "handover"), event: os.NewFile(uintptr(event), "handover")}
	if err := errors.Join(log.file.Truncate(logOffset), log.mapState()); err != nil {
		log.close()
		return nil, err
	}
	return log, nil
}

func (l *handoverLog) mapState() error {
	memory, err := unix.MmapPtr(int(l.file.Fd()), 0, nil, uintptr(logOffset), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map the guard's log: %w", err)
	}
	l.state = (*handoverState)(memory)
	return nil
}

func (l *handoverLog) close() {
	if l.state != nil {
		_ = unix.MunmapPtr(unsafe.Pointer(l.state), uintptr(logOffset))
	}
	_ = l.file.Close()
	_ = l.event.Close()
}

func (l *handoverLog) wakeMount() {
	increment := uint64(1)
	_, _ = l.event.Write(viewBytes(&increment)) // Only an overflow fails.
}
