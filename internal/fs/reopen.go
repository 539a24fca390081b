package fs

import "syscall"

// ReopenForPages returns another File of the same inode, for reading and for WriteChanges. It has no locks, and checks
// no permission: it serves the pages that all users of the inode share. The caller must close it.
func (file *File) ReopenForPages() *File {
	return file.fileSystem.newFile(file.GetInode(), syscall.O_RDWR)
}
