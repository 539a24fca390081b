package mount

import (
	"context"
	"errors"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
)

func (s *server) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if entry, isServed := s.resolver.LookUpPlaceholder(header.Pid, header.NodeId, name); isServed {
		fillRepeatedEntry(out, entry)
		return fuse.OK
	}
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		if err := s.repeatSearchCheck(ctx, header, parent); err != nil {
			return err
		}
		lookUp := s.resolver.LookUp
		if int(header.Length) != int(unsafe.Sizeof(*header))+len(name)+1 {
			lookUp = s.resolver.LookUpMalformed
		}
		entry, err := lookUp(ctx, header.Pid, parent.Node, name)
		switch {
		case errors.Is(err, dentry.ErrKeepEntry):
			return errInterrupted
		case err != nil:
			return err
		case entry.IsRepeated:
			fillRepeatedEntry(out, entry)
			return nil
		}
		found := getNode(entry.Node)
		if err := s.prepareEntry(ctx, header.Pid, out, found, entry.Attributes); err != nil {
			return err
		}
		if err = s.syncPermissions(ctx, header, found); err != nil {
			s.nodes.Forget(found.ID, 1)
			return err
		}
		if !s.mayCacheMask(parent) {
			// A reply with the mask that follows this second check waits for the grant.
			if timeout := s.resolver.GrantEntry(header.Pid, parent.getLocation(name), found.Node); !s.mayCacheMask(parent) {
				out.SetEntryTimeout(timeout)
			}
		}
		return nil
	})
}

func fillRepeatedEntry(out *fuse.EntryOut, entry dentry.Entry) {
	out.NodeId = entry.Node.ID
	if target := getNode(entry.Node); target.IsRegular {
		encodeAttributes(&out.Attr, target, entry.Attributes) // The kernel discards them.
	} else {
		fillAttributes(&out.Attr, target, entry.Attributes)
	}
}

func (s *server) Forget(nodeID, lookupCount uint64) {
	s.nodes.Forget(nodeID, lookupCount)
}

// createEntry serves a request that adds name to a directory through create.
func (s *server) createEntry(header *fuse.InHeader, name string, out *fuse.EntryOut,
	create func(ctx context.Context, credentials fs.Credentials, parentInode uint64) (*fs.Attributes, error),
) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(header, nil, parent)
		defer endChange()
		attributes, err := create(ctx, credentials, parent.Inode)
		if err != nil {
			return err
		}
		created := s.nodes.CreateNode(parent.getLocation(name), attributes)
		return s.prepareEntry(ctx, header.Pid, out, getNode(created), attributes)
	})
}

func (s *server) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.createEntry(&input.InHeader, name, out,
		func(ctx context.Context, credentials fs.Credentials, parentInode uint64) (*fs.Attributes, error) {
			return s.fileSystem.MakeDirectory(ctx, credentials, parentInode, name, input.Mode)
		})
}

func (s *server) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.createEntry(&input.InHeader, name, out,
		func(ctx context.Context, credentials fs.Credentials, parentInode uint64) (*fs.Attributes, error) {
			if input.Mode&unix.S_IFMT == unix.S_IFSOCK {
				// The kernel does not repeat bind, so a change that it has seen earlier must not fail that.
				credentials = getChangeCredentials(&input.InHeader, []*node{s.findNode(input.NodeId)}, nil)
			}
			return s.fileSystem.MakeNode(ctx, credentials, parentInode, name, input.Mode, input.Rdev)
		})
}

func (s *server) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return s.createEntry(header, name, out,
		func(ctx context.Context, credentials fs.Credentials, parentInode uint64) (*fs.Attributes, error) {
			return s.fileSystem.MakeSymlink(ctx, credentials, parentInode, name, target)
		})
}

func (s *server) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(&input.InHeader, nil, parent)
		defer endChange()
		source := s.findNode(input.Oldnodeid)
		if source == nil {
			return syscall.ESTALE
		}
		if err := s.publishLockedFile(ctx, source); err != nil {
			return err
		}
		attributes, err := s.fileSystem.Link(ctx, credentials, source.Inode, parent.Inode, name)
		if err != nil {
			return err
		}
		return s.prepareEntry(ctx, input.Pid, out, getNode(s.nodes.LinkNode(parent.getLocation(name), source.Node)), attributes)
	})
}

func (s *server) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	var target string
	status := s.serveNode(header, func(ctx context.Context, link *node) (err error) {
		target, err = s.fileSystem.ReadSymlink(ctx, link.Inode)
		s.resolver.RecordLink(header.Pid, target)
		return err
	})
	return []byte(target), status
}

// removeEntry serves a request that removes name from a directory through remove.
func (s *server) removeEntry(header *fuse.InHeader, name string, remove func(context.Context, dentry.Caller, dentry.Location) error) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		location := parent.getLocation(name)
		credentials, endChange := beginEntryChange(header, []*node{getNode(s.nodes.FindChild(location))}, parent)
		defer endChange()
		return remove(ctx, dentry.Caller{ThreadID: header.Pid, Credentials: credentials}, location)
	})
}

func (s *server) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeEntry(header, name, s.resolver.Unlink)
}

func (s *server) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeEntry(header, name, s.resolver.RemoveDirectory)
}

func (s *server) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	if isServed, err := s.resolver.FinishOwnRename(input.Pid); isServed {
		return s.getStatus(&input.InHeader, err)
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, oldParent *node) error {
		newParent := s.findNode(input.Newdir)
		if newParent == nil {
			return syscall.ESTALE
		}
		source, target := oldParent.getLocation(oldName), newParent.getLocation(newName)
		entries := []*node{getNode(s.nodes.FindChild(source)), getNode(s.nodes.FindChild(target))}
		credentials, endChange := beginEntryChange(&input.InHeader, entries, oldParent, newParent)
		defer endChange()
		if err := s.publishRenamedFiles(ctx, source, target, input.Flags); err != nil {
			return err
		}
		return s.resolver.Rename(ctx, dentry.Caller{ThreadID: input.Pid, Credentials: credentials}, source, target, input.Flags)
	})
}
