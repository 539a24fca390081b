package dentry

// Some kernels (Config.DetachesOnLookupError) take any failed LOOKUP of a
// cached name as its removal, except for EINTR and ENOMEM. getcwd then fails for
// every process below that name, and the mounts below it are gone for good.

import (
	"context"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// lookUpName returns the attributes of name in parent. bound is the node that the kernel may cache for it, or nil.
func (r *Resolver) lookUpName(ctx context.Context, threadID uint32, parent *Node, name string, bound *Node) (*fs.Attributes, error) {
	// The kernel asks again before it reports the times or the link count of a directory.
	var changing, previous *fs.Attributes
	if bound != nil {
		if attributes := r.FindRepeatableReply(threadID, Location{parent, name}, bound); attributes != nil {
			return attributes, nil
		}
		changing, previous = bound.findChangingDirectory(), bound.getDirectoryAttributes()
	}
	attributes, err := r.FileSystem.RepeatLookup(ctx, fs.Credentials{}, parent.Inode, name, changing)
	if fs.GetErrno(err) != syscall.EIO || previous == nil || !r.DetachesOnLookupError {
		return attributes, err
	}
	// If only the directory's own range is unavailable, the GETATTR that follows fails the call.
	if entry, err := r.FileSystem.ReadEntry(ctx, parent.Inode, name); err != nil {
		// No answer is safe. A repeated call fails at the GETATTR of parent.
		return nil, ErrKeepEntry
	} else if entry.Inode == previous.Inode {
		return previous, nil
	}
	return nil, err
}
