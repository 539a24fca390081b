package fs

import "time"

// StopHeartbeats stops the heartbeats and pin rounds, but does not end the session.
func (f *FileSystem) StopHeartbeats() {
	f.stopBackground()
	f.background.Wait()
}

// GetSessionID returns the ID of the current session.
func (f *FileSystem) GetSessionID() uint64 { return f.session.id.Load() }

// SuspendPinRounds has the effect of a pin round that does not end.
func (f *FileSystem) SuspendPinRounds() (resume func()) {
	for f.session.isPinRoundRunning.Swap(true) {
		time.Sleep(pinDelay)
	}
	return func() { f.session.isPinRoundRunning.Store(false) }
}
