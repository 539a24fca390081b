package mapping

// An expiry also drops a page that a direct read has pinned as its buffer, and the bytes of that read then reach no file (N16).
// Neither the pin nor its end sends a request, but the pin dirties its page. So the next sync fails if an expiry has dropped the pages
// of a file that has had a dirty page, and that may be the buffer of a read which the mount cannot deliver itself.
// See journal/design/pinned-read-buffers.md.

import (
	"errors"
	"slices"
)

var errDroppedReadBuffer = errors.New("an expiry has dropped pages that an asynchronous or O_DIRECT read may have been filling")

// pinState is the part of mappedFile that decides whether an expiry may have lost the bytes of a read.
type pinState struct {
	// Either can be set first, because a pin can precede its READ by a whole outage. The last close clears both.
	mayBeReadBuffer, hasUnreportedDrop bool
	// pinChecks has a channel for each expiry whose result is unknown, and which is closed once it is known.
	pinChecks []chan struct{}
}

// RecordReadBuffers notes that a read may have pinned pages of inodes. It must precede the end of that read.
func (s *Server) RecordReadBuffers(inodes []uint64) {
	for _, inode := range inodes {
		if file := s.findFile(inode); file != nil {
			file.mutex.Lock()
			file.mayBeReadBuffer = file.mayHaveStores.Load()
			file.reportDropLocked()
			file.mutex.Unlock()
		}
	}
}

func (f *mappedFile) reportDropLocked() {
	if f.mayBeReadBuffer && f.hasUnreportedDrop {
		f.hasUnreportedDrop = false
		f.recordFailureLocked(errDroppedReadBuffer)
	}
}

// beginPinCheck precedes the drop of all pages, and endDrop must follow it. Neither waits.
func (f *mappedFile) beginPinCheck() (endDrop func()) {
	s, dropped, checked := f.server, make(chan struct{}), make(chan struct{})
	check := func() {
		// A descriptor can be opened or closed during a long drop.
		s.scanForeignReaders()
		<-dropped
		s.scanForeignReaders()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		// The drop has written back each dirty page, which sets isSharedMemory.
		f.hasUnreportedDrop = f.isSharedMemory
		f.reportDropLocked()
		f.pinChecks = slices.DeleteFunc(f.pinChecks, func(other chan struct{}) bool { return other == checked })
		close(checked)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isWritableLocked() && s.tasks.StartTask(check) {
		f.pinChecks = append(f.pinChecks, checked)
	}
	return func() { close(dropped) }
}

// waitForPinChecks returns once the expiries that have begun have recorded their failures.
func (f *mappedFile) waitForPinChecks() error {
	f.mutex.Lock()
	channels := slices.Clone(f.pinChecks)
	f.mutex.Unlock()
	if len(channels) == 0 {
		return nil
	}
	ctx, cancel := f.server.config.NewContext(0)
	defer cancel()
	return waitForAll(ctx, channels)
}

func (s *Server) scanForeignReaders() {
	ctx, cancel := s.config.NewContext(0)
	defer cancel()
	s.foreignReaders.ScanProcesses(ctx, s.config.MainConnection.GetDevice(), s.RecordReadBuffers)
}
