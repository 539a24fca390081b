package fs

// StopHeartbeats stops the heartbeats and pin rounds, but does not end the session.
func (f *FileSystem) StopHeartbeats() {
	f.stopBackground()
	f.background.Wait()
}
