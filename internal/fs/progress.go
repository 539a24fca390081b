package fs

import "time"

// GetLastTransferTime returns when this client last finished sending or receiving staged bytes.
func (f *FileSystem) GetLastTransferTime() time.Time {
	return f.content.GetChunkClient().GetLastTransferTime()
}

// GetStoreTimeout returns the time after which a call to an unavailable range fails.
func (f *FileSystem) GetStoreTimeout() time.Duration {
	return f.kv.GetTimeout()
}

// HasBlockedCall reports whether a call of this client keeps failing, as in an outage. A slow call does not count.
func (f *FileSystem) HasBlockedCall() bool {
	return f.kv.HasBlockedCall()
}
