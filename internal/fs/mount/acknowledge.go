package mount

// acknowledgeChange replaces completeChange for a request whose call an earlier request has committed and completed.
// It cannot fail and does not need the cluster: the kernel would report the call as short.
func (c nodeCache) acknowledgeChange(threadID uint32, endOffset int64) {
	c.recordLockedRequest(threadID)
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.admitWriteEnd(threadID, endOffset)
}
