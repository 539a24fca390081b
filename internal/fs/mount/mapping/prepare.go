package mapping

import "sync"

// Preparation registers the backing files of new inodes while their creation commits. OpenHandle
// would do that afterwards, with two LOOKUP requests, while the kernel still locks the directory.
type Preparation struct {
	// Server is nil if the kernel lacks mapping inodes.
	Server   *Server
	BaseName string

	files         []*mappedFile
	registrations sync.WaitGroup
}

// AddInode starts to register the empty file inode. OpenHandle repeats a registration that has failed.
func (p *Preparation) AddInode(inode uint64) {
	if p.Server == nil {
		return
	}
	file := p.Server.findOrAddFile(inode, p.BaseName, 0)
	p.files = append(p.files, file)
	p.registrations.Go(func() {
		file.lifetimeMutex.Lock()
		defer file.lifetimeMutex.Unlock()
		if !file.isRemoved {
			_ = file.registerBackingFile()
		}
	})
}

// Close frees the registrations that no OpenHandle has used.
func (p *Preparation) Close() {
	p.registrations.Wait()
	for _, file := range p.files {
		file.lifetimeMutex.Lock()
		if file.content == nil {
			file.unregisterBackingFile()
		}
		file.lifetimeMutex.Unlock()
	}
}
