package mount

// Some kernels (Behavior.DetachesOnLookupError) take any failed LOOKUP of a
// cached name as its removal, except for EINTR and ENOMEM. getcwd then fails for
// every process below that name, and the mounts below it are gone for good.

import (
	"context"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// lookUpName returns the attributes of name in parent. bound is the node that the kernel may cache for it, or nil.
func (s *server) lookUpName(ctx context.Context, threadID uint32, parent *node, name string, bound *node) (*fs.Attributes, error) {
	if attributes := s.findRepeatableReply(threadID, parent, name, bound); attributes != nil {
		return attributes, nil
	}
	// The kernel asks again before it reports the times or the link count of a directory.
	var changing, previous *fs.Attributes
	if bound != nil {
		changing, previous = bound.findChangingDirectory(), bound.directoryAttributes.Load()
	}
	attributes, err := s.fileSystem.RepeatLookup(ctx, superuserCredentials, parent.inode, name, changing)
	if fs.GetErrno(err) != syscall.EIO || previous == nil || !s.kernel.DetachesOnLookupError {
		return attributes, err
	}
	// If only the directory's own range is unavailable, the GETATTR that follows fails the call.
	if entry, err := s.fileSystem.ReadEntry(ctx, parent.inode, name); err != nil {
		// No answer is safe. A repeated call fails at the GETATTR of parent.
		return nil, errInterrupted
	} else if entry.Inode == previous.Inode {
		return previous, nil
	}
	return nil, err
}
