package mount

// No lease lasts on the size and times of a file that is being written, or has just been.
// A stat would read them twice, for its LOOKUP and its GETATTR, and an open once more for
// its OPEN. Only the last request needs them, so the others repeat the previous reply.

import (
	"context"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
)

// findRepeatableReply returns the last attributes of bound if they can answer the LOOKUP of location by threadID, or nil.
func (s *server) findRepeatableReply(threadID uint32, location dentry.Location, entry *dentry.Node) *fs.Attributes {
	bound := getNode(entry)
	if !s.mayRepeatAttributes(bound) || !s.fileSystem.HasLeasedEntry(location.Parent.Inode, location.Name, bound.Inode) ||
		!s.inspector.WillRequestAttributes(threadID) {
		return nil
	}
	return s.getRepeatedAttributes(bound)
}

// readFileAttributes returns the attributes that a GETATTR of threadID needs of the regular file target.
func (s *server) readFileAttributes(ctx context.Context, threadID uint32, target *node) (*fs.Attributes, error) {
	if s.mayRepeatAttributes(target) && s.inspector.IsOpeningReadOnly(threadID) {
		return s.fileSystem.RefreshPermissions(ctx, s.getRepeatedAttributes(target))
	}
	return s.fileSystem.GetAttributes(ctx, target.Inode)
}

// mayRepeatAttributes reports whether the attributes of target cost a round trip, and no handle depends on them.
func (s *server) mayRepeatAttributes(target *node) bool {
	return target.LastAttributes.Load() != nil && !target.permissions.hasChangedRemotely.Load() &&
		!s.getCache(target).IsOpen() && !s.fileSystem.HasLeasedAttributes(target.Inode)
}

// getRepeatedAttributes returns the last reply for target with a true version and size. Its own size may be of another version.
func (s *server) getRepeatedAttributes(target *node) *fs.Attributes {
	repeated := *target.LastAttributes.Load()
	if version := s.getCache(target).GetVersion(); version.Timestamp > 0 {
		repeated.Version, repeated.Size = version.Timestamp, version.Length
	}
	return &repeated
}
