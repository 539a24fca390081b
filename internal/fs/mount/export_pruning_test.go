package mount

// HasNodeOf reports whether the kernel holds a node of inode.
func (m *Mount) HasNodeOf(inode uint64) bool { return m.server.nodes.hasNode(inode) }
