package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// openCreatedElsewhere opens inode for a CREATE request that has found its name taken, of which the kernel
// has checked only the directory. On ESTALE the kernel starts over, but only once, and then checks the file itself.
// The file may be open here under a former name, so this takes the steps of an OPEN, and for O_TRUNC those of a SETATTR.
func (s *server) openCreatedElsewhere(ctx context.Context, input *fuse.CreateIn, parent *node, inode uint64) (*fs.File, *fs.Attributes, error) {
	if parent.permissions.last.Load().mode&unix.S_ISVTX != 0 {
		// fs.protected_regular may forbid the open.
		if attributes, err := s.fileSystem.GetAttributes(ctx, inode); err != nil {
			return nil, nil, err
		} else if attributes.UserID != input.Uid {
			return nil, nil, fs.ErrLookupRequired
		}
	}
	if input.Flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY {
		if err := s.checkNotRunning(inode); err != nil {
			return nil, nil, err
		}
	}
	truncates := input.Flags&unix.O_TRUNC != 0
	if truncates {
		defer s.fileSystem.RetainLocksUntilSettled(inode) // The request names only the directory.
		if err := s.mappings.FlushStores(ctx, inode); err != nil {
			return nil, nil, err
		}
	}
	file, attributes, err := s.fileSystem.OpenFile(ctx, getUncheckedCredentials(&input.InHeader), inode, int(input.Flags))
	if errors.Is(err, syscall.EACCES) {
		err = fs.ErrLookupRequired
	}
	if err != nil || !truncates {
		return file, attributes, err
	}
	s.mappings.ForgetFailure(inode)
	if err = s.mappings.UpdatePages(ctx, inode, pagereads.NewSuffix(0)); err == nil {
		err = s.sizeCaches.RefreshNodes(ctx, inode, nil)
	}
	if err != nil {
		s.closeFile(ctx, file)
		return nil, nil, err
	}
	return file, attributes, nil
}
