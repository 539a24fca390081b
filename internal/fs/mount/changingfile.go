package mount

// No lease lasts on the attributes of a file that is being written. A stat or an open
// would read them for its LOOKUP, and again for the GETATTR that replaces that reply.

import (
	"github.com/nereidfs/nereid/internal/fs"
)

// findRepeatableReply returns the last attributes of bound if they can answer the LOOKUP of name by threadID, or nil.
func (s *server) findRepeatableReply(threadID uint32, parent *node, name string, bound *node) *fs.Attributes {
	if bound == nil || !bound.isRegular || bound.permissions.hasChangedRemotely.Load() ||
		s.fileSystem.GetLeasedAttributes(bound.inode) != nil || !s.fileSystem.HasLeasedEntry(parent.inode, name, bound.inode) {
		return nil
	}
	if bound.cache.isInUse() || !s.inspector.WillRequestAttributes(threadID) {
		return nil
	}
	return bound.cache.lastAttributes.Load()
}

// isInUse reports whether a handle or a page depends on the kernel's cached attributes.
func (c *kernelCache) isInUse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handleCount > 0 || c.hasPages
}
