package caller

import (
	"errors"

	"golang.org/x/sys/unix"
)

// errNoPosition means that a call has an explicit offset, or is no append.
var errNoPosition = errors.New("the call does not move the file position to the end")

// WritePosition is the position that a blocked write call will set.
type WritePosition struct {
	processID  uint32
	descriptor int32
	call       Call
}

// FindWritePosition returns that of the synchronous append that has made request.
func (i *Inspector) FindWritePosition(request Request) (*WritePosition, error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return nil, err
	}
	arguments, err := decodeTransfer(request.ThreadID, blockedCall)
	if err != nil {
		return nil, err
	}
	if !arguments.isWrite || !isAppendWith(request, arguments.flags) || arguments.offset != currentPosition {
		return nil, errNoPosition
	}
	if err := verifyFile(request, arguments.descriptor); err != nil {
		return nil, err
	}
	position := &WritePosition{FindProcessID(request.ThreadID), arguments.descriptor, Call{threadID: request.ThreadID, isWrite: true}}
	position.call.completedCallCount, err = i.readCompletedCallCount(&position.call)
	return position, err
}

// DuplicateDescriptor returns a descriptor that shares the position. It can run on a thread with its own descriptor table.
func (p *WritePosition) DuplicateDescriptor() (int, error) {
	process, err := unix.PidfdOpen(int(p.processID), 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, int(p.descriptor), 0)
}

// ReadWritePosition reads position without its lock, through the duplicate that thread ownerID has. hasEnded refers to the write call.
func (i *Inspector) ReadWritePosition(position *WritePosition, ownerID uint32, duplicate int) (offset int64, hasEnded bool) {
	isInProgress, _ := i.IsInProgress(&position.call)
	offset, _ = transfer{descriptor: int32(duplicate), offset: currentPosition}.readOffset(ownerID)
	return offset, !isInProgress
}
