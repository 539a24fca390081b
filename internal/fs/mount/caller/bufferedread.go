package caller

import (
	"golang.org/x/sys/unix"
)

// FindBufferedRead returns the read call of a thread on the file with device and inode, and its offset.
// The call has transferred nothing yet. The result serves only for IsInProgress.
func (i *Inspector) FindBufferedRead(threadID uint32, device, inode uint64) (call Call, offset int64, err error) {
	blockedCall, err := i.readSystemCall(threadID)
	if err != nil {
		return call, 0, err
	}
	arguments, err := decodeTransfer(threadID, blockedCall)
	if err != nil {
		return call, 0, err
	}
	if err := verifyFile(Request{ThreadID: threadID, Device: device, Inode: inode}, arguments.descriptor); err != nil {
		return call, 0, err
	}
	if offset, err = arguments.readOffset(threadID); err != nil {
		return call, 0, err
	}
	call = Call{threadID: threadID, Length: sumLengths(arguments.segments)}
	call.completedCallCount, err = i.readCompletedCallCount(&call)
	return call, offset, err
}

// IsSeeking reports whether a thread is blocked in lseek(2).
func (i *Inspector) IsSeeking(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && call.number == unix.SYS_LSEEK
}

// IsInIoctl reports whether a thread is known to be in ioctl(2).
func (i *Inspector) IsInIoctl(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && call.number == unix.SYS_IOCTL
}
