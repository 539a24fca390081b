package caller

// FindCopy returns the call of a thread whose COPY_FILE_RANGE request is outstanding. It serves only for IsInProgress.
func (i *Inspector) FindCopy(threadID uint32) (call Call, isInspectable bool) {
	call = Call{threadID: threadID, isWrite: true}
	var err error
	call.completedCallCount, err = i.readCompletedCallCount(&call)
	return call, err == nil
}
