package fs

// RetainInode keeps inode from reclamation as an open file does, until release is called.
func (f *FileSystem) RetainInode(inode uint64) (release func()) {
	open := f.openTable.addHandle(inode)
	return func() { f.openTable.removeHandle(open) }
}
