package dentry

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// changingDirectoryDuration is how long after a change the times of a directory are expected to change again.
const changingDirectoryDuration = 5 * time.Second

// findChangingDirectory returns the last reported attributes of n if it is a directory that has
// changed recently, or nil. No lease on its times would last, so a path walk should not read them.
func (n *Node) findChangingDirectory() *fs.Attributes {
	if previous := n.getDirectoryAttributes(); previous != nil && time.Since(previous.ChangeTime) < changingDirectoryDuration {
		return previous
	}
	return nil
}

// ReadDirectoryAttributes returns the reply to a GETATTR or STATX request on a directory.
func (r *Resolver) ReadDirectoryAttributes(ctx context.Context, threadID uint32, target *Node) (*fs.Attributes, error) {
	r.Nodes.grants.RecordRequest(threadID)
	target.isInstantiated.Store(true)
	if err := r.waitForChildMove(ctx, threadID, target); err != nil {
		return nil, err
	}
	attributes, err := r.readAttributes(ctx, threadID, target)
	if err != nil {
		return nil, err
	}
	// The entries are checked after the permissions, as by a LOOKUP.
	return attributes, r.confirmGrants(ctx, target)
}

func (r *Resolver) readAttributes(ctx context.Context, threadID uint32, target *Node) (attributes *fs.Attributes, err error) {
	parent := r.Nodes.findParent(target)
	position := r.pathWalks.recordCheck(threadID, target, target.grantParentID.Load())
	if err := r.checkAscent(threadID, target); err != nil {
		return nil, err
	}
	if attributes = r.FileSystem.GetLeasedAttributes(target.Inode); attributes == nil {
		if previous := target.findChangingDirectory(); previous != nil && r.isCheckingPermission(threadID, target, position) {
			attributes, err = r.FileSystem.RefreshPermissions(ctx, previous)
		} else {
			attributes, err = r.FileSystem.GetAttributes(ctx, target.Inode)
		}
	}
	if err == nil {
		return attributes, r.recordAncestry(threadID, target, parent, attributes)
	}
	if errors.Is(err, syscall.ESTALE) {
		// A working directory is not open, so it can be reclaimed. Calls in it must get as far as ENOENT.
		removed := *target.getDirectoryAttributes()
		removed.LinkCount = 0
		return &removed, nil
	}
	return attributes, err
}
