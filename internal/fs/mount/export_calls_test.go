package mount

// InvalidateOpenFiles drops the pages of each open file, whatever they wait for.
func (m *Mount) InvalidateOpenFiles() {
	for _, handle := range m.server.files.list() {
		m.server.connection.invalidatePages(handle.node.id, 0)
	}
}
