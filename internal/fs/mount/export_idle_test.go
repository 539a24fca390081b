package mount

// CountLapsedFiles counts the open files for which writers do not wait.
func (m *Mount) CountLapsedFiles() (count int) {
	for _, handle := range m.server.files.list() {
		set := m.server.fileSystem.AddCache(handle.node.Inode, emptyCache{})
		if set.HasExpired() {
			count++
		}
		set.RemoveCache(emptyCache{})
	}
	return count
}
