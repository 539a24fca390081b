package mount

import (
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
)

// node is one kernel inode, with what the handlers know about it.
type node struct {
	*dentry.Node
	// isUnchecked is set from a CREATE to the first GETATTR.
	isUnchecked atomic.Bool
	permissions permissionState
	regularFileState
}

// getNode returns the node of entry, or nil if entry is nil.
func getNode(entry *dentry.Node) *node {
	if entry == nil {
		return nil
	}
	return entry.State.(*node)
}

// findNode returns the node with nodeID, or nil.
func (s *server) findNode(nodeID uint64) *node { return getNode(s.nodes.FindNode(nodeID)) }

// getLocation returns the location of name in the directory n.
func (n *node) getLocation(name string) dentry.Location {
	return dentry.Location{Parent: n.Node, Name: name}
}

// openNamespace sets s.nodes and s.resolver.
func (s *server) openNamespace(rootInode uint64) {
	s.nodes = dentry.NewTable(rootInode, func(entry *dentry.Node) any { return &node{Node: entry} }, s.fileSystem.RetainInode)
	s.resolver = dentry.NewResolver(dentry.Config{
		Nodes:                 s.nodes,
		FileSystem:            s.fileSystem,
		Connection:            s.connection,
		Inspector:             s.inspector,
		Logger:                s.logger,
		DetachesOnLookupError: s.kernel.DetachesOnLookupError,
		RunOwnCall:            func(function func() error) error { return s.runAsOwnCall(&ownCall{}, function) },
		IsOwnThread:           func(threadID uint32) bool { return s.findOwnCall(threadID) != nil },
		FindRepeatableReply:   s.findRepeatableReply,
		HasCachedPermissions:  hasCachedPermissions,
	})
}

// hasCachedPermissions reports whether the kernel has applied the mode and the owner of attributes to entry.
func hasCachedPermissions(entry *dentry.Node, attributes *fs.Attributes) bool {
	last := getNode(entry).permissions.last.Load()
	return last.isCached.Load() && last.permissions == makePermissions(attributes)
}
