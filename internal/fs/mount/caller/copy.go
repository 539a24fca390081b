package caller

import "golang.org/x/sys/unix"

// FindCopy returns the call of a thread whose COPY_FILE_RANGE request is outstanding. It serves only for IsInProgress.
func (i *Inspector) FindCopy(threadID uint32) (call Call, isInspectable bool) {
	call = Call{threadID: threadID, isWrite: true}
	var err error
	call.completedCallCount, err = i.readCompletedCallCount(&call)
	return call, err == nil
}

// IsCopyInProgress is IsInProgress for a result of FindCopy that may have outlasted its thread.
// A later thread with that ID can have completed as many calls.
func (i *Inspector) IsCopyInProgress(call *Call) bool {
	if isInProgress, _ := i.IsInProgress(call); !isInProgress {
		return false
	}
	blockedCall, err := i.readSystemCall(call.threadID)
	return err == nil && blockedCall.number == unix.SYS_COPY_FILE_RANGE
}
