package mount

// The kernel applies RLIMIT_FSIZE to an append at its cached size, without a request. So a node whose
// appender has such a limit subscribes to its file even without a reader, and follows each truncation.

// watchSizeLimit precedes an append by threadID, or its open with O_APPEND. confirmVersion must follow.
func (c nodeCache) watchSizeLimit(threadID uint32) {
	if c.hasLimitedAppender.Load() || !c.server.inspector.HasFileSizeLimit(threadID) {
		return
	}
	c.hasLimitedAppender.Store(true)
	c.subscribe()
}
