package mount

// PruneNodes drops every unused node. It returns false if the kernel cannot.
func (m *Mount) PruneNodes() bool { return m.server.pruneOldNodes(0) }

// HasNodeOf reports whether the kernel holds a node of inode.
func (m *Mount) HasNodeOf(inode uint64) bool { return m.server.nodes.HasNode(inode) }
