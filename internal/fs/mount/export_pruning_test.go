package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// PruneNodes drops every unused node. It returns false if the kernel cannot.
func (m *Mount) PruneNodes() bool { return m.server.pruneOldNodes(0) }

// HasNodeOf reports whether the kernel holds a node of inode.
func (m *Mount) HasNodeOf(inode uint64) bool { return m.server.nodes.HasNode(inode) }

// InterceptLookupsOf makes hook follow each read of a name by handler.
func InterceptLookupsOf(handler fuse.RawFileSystem, hook func(name string)) {
	handler.(*server).resolver.InterceptLookups(hook)
}
