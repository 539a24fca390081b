package caller

// WriteID identifies a write system call of several requests to another process.
type WriteID struct {
	ThreadID           uint32
	_                  uint32
	CompletedCallCount int64
}

// GetWriteID requires that c is such a call.
func (c *Call) GetWriteID() WriteID {
	return WriteID{ThreadID: c.threadID, CompletedCallCount: c.completedCallCount}
}

// IsWriteInProgress is IsInProgress, and reports false after an error.
func (i *Inspector) IsWriteInProgress(id WriteID) bool {
	isInProgress, _ := i.IsInProgress(&Call{threadID: id.ThreadID, isWrite: true, completedCallCount: id.CompletedCallCount})
	return isInProgress
}
