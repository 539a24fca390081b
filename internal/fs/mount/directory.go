package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

// changingDirectoryDuration is how long after a change the times of a directory are expected to change again.
const changingDirectoryDuration = 5 * time.Second

// findChangingDirectory returns the last reported attributes of n if it is a directory that has
// changed recently, or nil. No lease on its times would last, so a path walk should not read them.
func (n *node) findChangingDirectory() *fs.Attributes {
	if previous := n.directoryAttributes.Load(); previous != nil && time.Since(previous.ChangeTime) < changingDirectoryDuration {
		return previous
	}
	return nil
}

// readDirectoryAttributes returns the reply to a GETATTR or STATX request on a directory.
func (s *server) readDirectoryAttributes(ctx context.Context, threadID uint32, target *node) (attributes *fs.Attributes, err error) {
	parent := s.nodes.findParent(target)
	position := s.pathWalks.recordCheck(threadID, target)
	if err := s.checkAscent(threadID, target); err != nil {
		return nil, err
	}
	if attributes = s.fileSystem.GetLeasedAttributes(target.inode); attributes == nil {
		if previous := target.findChangingDirectory(); previous != nil && s.isCheckingPermission(threadID, position) {
			attributes, err = s.fileSystem.RefreshPermissions(ctx, previous)
		} else {
			attributes, err = s.fileSystem.GetAttributes(ctx, target.inode)
		}
	}
	if err == nil {
		return attributes, s.recordAncestry(threadID, target, parent, attributes)
	}
	if errors.Is(err, syscall.ESTALE) {
		// A working directory is not open, so it can be reclaimed. Calls in it must get as far as ENOENT.
		removed := *target.directoryAttributes.Load()
		removed.LinkCount = 0
		return &removed, nil
	}
	return attributes, err
}

func (s *server) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.isOwnThread(&input.InHeader) {
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		directory, err := s.fileSystem.OpenDirectory(ctx, getOpenCredentials(&input.InHeader, target), target.inode)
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
