package mapping

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// writableFiles counts the files with mayHaveStores, and tells the other mounts of the machine whether there are any.
// The buffer of a read on one mount can be a mapping of another, whose expiry drops the pinned pages.
//
// A mount with such a file holds a shared lock on directory, the root of fusectl. That is one
// inode for the whole kernel, so it also connects containers, and the lock ends with its process.
type writableFiles struct {
	directory *os.File
	// mutex orders the changes of fileCount with those of the lock.
	mutex     sync.Mutex
	fileCount atomic.Int32
}

// addCount adds delta, which is 1 or -1, to the number of files.
func (w *writableFiles) addCount(delta int32) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if w.fileCount.Add(delta) == 0 {
		lock.Type = unix.F_UNLCK
	}
	if err := unix.FcntlFlock(w.directory.Fd(), unix.F_OFD_SETLK, &lock); err != nil {
		return fmt.Errorf("set a lock of type %d on the root of fusectl: %w", lock.Type, err)
	}
	return nil
}

// existOnOtherMount reports whether another mount has a file. It reports true if the kernel does not answer.
func (w *writableFiles) existOnOtherMount() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(w.directory.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}

func (s *Server) addWritableFileCount(delta int32) {
	// EBADF follows Close, which has ended the lock.
	if err := s.writableFiles.addCount(delta); err != nil && !errors.Is(err, unix.EBADF) {
		s.config.Logger.Error("cannot tell the other mounts of this machine about writable mappings", "error", err)
	}
}

// HasWritableFiles reports whether MayHaveStores is true for any inode.
func (s *Server) HasWritableFiles() bool { return s != nil && s.writableFiles.fileCount.Load() > 0 }

// HasOtherMountWritableFiles reports whether HasWritableFiles is true for another mount of the machine.
func (s *Server) HasOtherMountWritableFiles() bool {
	return s != nil && s.writableFiles.existOnOtherMount()
}
