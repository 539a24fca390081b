package caller

import "errors"

// ChangeCall identifies the system call that has sent a request to change a file. The zero value is unknown.
type ChangeCall struct {
	threadID            uint32
	blockedCall         systemCall
	completedWriteCount int64
}

// FindChangeCall returns the call of threadID, which waits for the reply to its request.
func (i *Inspector) FindChangeCall(threadID uint32) ChangeCall {
	blockedCall, err := i.readSystemCall(threadID)
	if err != nil {
		return ChangeCall{}
	}
	completedWriteCount, err := i.readCompletedCallCount(&Call{threadID: threadID, isWrite: true})
	if err != nil {
		return ChangeCall{}
	}
	return ChangeCall{threadID, blockedCall, completedWriteCount}
}

// HasReturned reports whether call is known to have returned. It does not wait for its thread to block.
func (i *Inspector) HasReturned(call ChangeCall) bool {
	if call.threadID == 0 {
		return false
	}
	completedWriteCount, err := i.readCompletedCallCount(&Call{threadID: call.threadID, isWrite: true})
	if err != nil {
		return errors.Is(err, ErrNotInspectable) // The thread has exited.
	}
	// That count omits splice, fallocate and asynchronous writes.
	blockedCall, err := parseSystemCall([]byte(ReadBlockedCall(call.threadID)))
	return completedWriteCount != call.completedWriteCount || err == nil && translateCompatCall(blockedCall) != call.blockedCall
}
