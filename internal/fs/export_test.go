package fs

// StopHeartbeats stops the heartbeats and pin rounds, but does not end the session.
func (f *FileSystem) StopHeartbeats() {
	f.stopBackground()
	f.background.Wait()
}

// GetSessionID returns the ID of the current session.
func (f *FileSystem) GetSessionID() uint64 { return f.session.id.Load() }
