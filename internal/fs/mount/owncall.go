package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// callOwnMount opens target with flags and passes the descriptor to function.
// The resulting requests are answered at once, GETATTR with attributes unless that is nil. A
// failure is only logged: it leaves the kernel's cache uncorrected, which matters only if calls race.
func (s *server) callOwnMount(target *node, flags int, attributes *fs.Attributes, function func(descriptor int) error) {
	err := s.connection.runIsolated(func() error {
		threadID := uint32(unix.Gettid())
		s.ownThreads.Store(threadID, attributes)
		defer s.ownThreads.Delete(threadID)
		descriptor, err := s.connection.openNode(target.id, flags)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return function(descriptor)
	})
	// ESTALE means that the kernel has dropped the inode, and its size with it.
	if err != nil && !errors.Is(err, unix.ESTALE) && s.ctx.Err() == nil {
		s.countAndLog(&s.failedOwnCallCount, "cannot correct the kernel's cache of a file", err)
	}
}

// isOwnThread reports whether a request results from callOwnMount. It is answered with handle ID 0.
func (s *server) isOwnThread(header *fuse.InHeader) bool {
	_, isOwnThread := s.ownThreads.Load(header.Pid)
	return isOwnThread
}
