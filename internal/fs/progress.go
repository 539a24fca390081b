package fs

import "time"

// GetLastTransferTime returns when this client last finished sending or receiving staged bytes.
func (f *FileSystem) GetLastTransferTime() time.Time {
	return f.kv.GetLastTransferTime()
}
