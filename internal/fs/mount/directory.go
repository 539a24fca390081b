package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func (s *server) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.isOwnThread(&input.InHeader) {
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		directory, err := s.fileSystem.OpenDirectory(ctx, getOpenCredentials(&input.InHeader, target), target.Inode)
		if err == nil {
			out.Fh = s.directories.add(directory)
		}
		return err
	})
}

// ReadDir returns entries of the snapshot that the handle took at offset 0.
func (s *server) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, _ *node) error {
		directory := s.directories.find(input.Fh)
		if directory == nil {
			return syscall.EBADF
		}
		entries, err := directory.ReadEntries(ctx, int64(input.Offset))
		for _, entry := range entries {
			if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Ino: entry.Inode, Mode: entry.Type}) {
				break
			}
		}
		return err
	})
}

func (s *server) ReleaseDir(input *fuse.ReleaseIn) {
	if directory := s.directories.remove(input.Fh); directory != nil {
		directory.Close()
	}
}

// FsyncDir is like Fsync.
func (s *server) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	return fuse.ENOSYS
}
