package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

func (s *server) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if inserted := s.findPlaceholder(header); inserted != nil && inserted.answerLookup(s.nodes, header.NodeId, name, out) {
		return fuse.OK
	}
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		if move := s.findFileMove(header); move != nil && (move.oldName == nodeName{parent.id, name} || move.newName == nodeName{parent.id, name}) {
			return s.answerMoveLookup(ctx, move, parent, name, out)
		}
		for {
			if err := s.attemptLookup(ctx, header, parent, name, out); !errors.Is(err, errRebound) {
				return err
			}
			if !clock.Sleep(ctx, retryInterval) {
				return ctx.Err()
			}
		}
	})
}

// errRebound means that a lookup has overlapped a change of its name. Its result must not replace the node that others have opened.
var errRebound = errors.New("the name has been bound to another node")

func (s *server) attemptLookup(ctx context.Context, header *fuse.InHeader, parent *node, name string, out *fuse.EntryOut) error {
	bound, last := s.nodes.findLastBinding(nodeName{parent.id, name})
	move := bound.findMove(nodeName{parent.id, name})
	attributes, err := s.lookUpName(ctx, header.Pid, parent, name, bound)
	s.formerParents.Delete(header.Pid)
	// df finds a temporary name in the mount table.
	if bound != nil && bound.isRegular && fs.GetErrno(err) == syscall.ENOENT && name == getTemporaryName(bound) && s.answerWithCachedFile(bound, out) {
		return nil
	}
	if move = cmp.Or(move, bound.findMove(nodeName{parent.id, name})); move != nil && s.waitForMove(ctx, parent, move) {
		s.answerWithMovedDirectory(header.Pid, parent, bound, out)
		return nil
	}
	if err == nil || fs.GetErrno(err) == syscall.ENOENT {
		err = cmp.Or(s.keepSubmounts(ctx, header, parent, name, bound, attributes), err)
	}
	if (err == nil || fs.GetErrno(err) == syscall.ENOENT) && (bound == nil || attributes == nil || bound.inode != attributes.Inode) {
		err = cmp.Or(s.keepFileMounts(ctx, nodeName{parent.id, name}, last, attributes), err)
	}
	if last != nil && (attributes == nil || attributes.Inode != last.inode) {
		if move, isLate := s.isLateRevalidation(header.Pid, nodeName{parent.id, name}, last); move != nil && s.waitForMove(ctx, parent, move) {
			s.answerWithMovedDirectory(header.Pid, parent, last, out)
			return nil
		} else if isLate {
			err = errInterrupted
		}
	}
	if err != nil {
		s.pathWalks.recordLookup(header.Pid, parent, nil, nil)
		return err
	}
	s.lastLookups.record(header.Pid, nodeName{parent.id, name}, attributes)
	var appenderThreadID uint32
	switch attributes.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		// An unbound name gets a new node regardless, so a scan inspects nobody. Among
		// appenders a name is often unbound, because the kernel forgets replaced nodes.
		if (bound != nil || parent.hasAppenders.Load()) && s.isOpeningForAppend(header.Pid) {
			parent.hasAppenders.Store(true)
			appenderThreadID = header.Pid
		}
	case unix.S_IFDIR:
		if bound != nil {
			s.prefetchChangedNames(ctx, header.Pid, bound, name)
		}
	}
	found := s.nodes.lookUp(nodeName{parent.id, name}, bound, attributes.Inode, attributes.IsRegular(), appenderThreadID)
	if found != nil && appenderThreadID != 0 && s.replacesMountPoint(nodeName{parent.id, name}, found) {
		s.nodes.forget(found.id, 1)
		found = s.nodes.lookUp(nodeName{parent.id, name}, bound, attributes.Inode, true, 0)
	}
	if found == nil {
		return errRebound
	}
	s.retainFIFO(found, attributes)
	s.pathWalks.recordLookup(header.Pid, parent, found, attributes)
	if err := s.prepareEntry(ctx, header.Pid, out, found, attributes); err != nil {
		return err
	}
	if err = s.syncPermissions(ctx, header, found); err != nil {
		s.nodes.forget(found.id, 1)
	}
	return err
}

func (s *server) isOpeningForAppend(threadID uint32) bool {
	flags, isOpening := s.inspector.GetOpenFlags(threadID)
	return isOpening && flags&(unix.O_APPEND|unix.O_ACCMODE) == unix.O_APPEND|unix.O_WRONLY
}

func (s *server) Forget(nodeID, lookupCount uint64) {
	s.nodes.forget(nodeID, lookupCount)
}

// createEntry serves a request that adds name to a directory through create.
func (s *server) createEntry(header *fuse.InHeader, name string, out *fuse.EntryOut,
	create func(ctx context.Context, credentials fs.Credentials, parentInode uint64) (*fs.Attributes, error),
) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(header, nil, parent)
		defer endChange()
		attributes, err := create(ctx, credentials, parent.inode)
		if err != nil {
			return err
		}
		created := s.nodes.create(nodeName{parent.id, name}, attributes.Inode, attributes.IsRegular())
		s.retainFIFO(created, attributes)
		return s.prepareEntry(ctx, header.Pid, out, created, attributes)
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
				credentials = getChangeCredentials(&input.InHeader, []*node{s.nodes.findNode(input.NodeId)}, nil)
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
		source := s.nodes.findNode(input.Oldnodeid)
		if source == nil {
			return syscall.ESTALE
		}
		attributes, err := s.fileSystem.Link(ctx, credentials, source.inode, parent.inode, name)
		if err != nil {
			return err
		}
		return s.prepareEntry(ctx, input.Pid, out, s.nodes.link(nodeName{parent.id, name}, source), attributes)
	})
}

func (s *server) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	var target string
	status := s.serveNode(header, func(ctx context.Context, link *node) (err error) {
		target, err = s.fileSystem.ReadSymlink(ctx, link.inode)
		s.lastLookups.recordLink(header.Pid, target)
		return err
	})
	return []byte(target), status
}

// removeEntry serves a request that removes name from a directory through remove.
func (s *server) removeEntry(header *fuse.InHeader, name string,
	remove func(ctx context.Context, credentials fs.Credentials, parentInode uint64, name string) error,
) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(header, []*node{s.nodes.findBinding(nodeName{parent.id, name})}, parent)
		defer endChange()
		if err := remove(ctx, credentials, parent.inode, name); err != nil {
			return err
		}
		s.nodes.unbind(nodeName{parent.id, name})
		return nil
	})
}

func (s *server) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeEntry(header, name, s.fileSystem.Unlink)
}

func (s *server) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeEntry(header, name, func(ctx context.Context, credentials fs.Credentials, parentInode uint64, name string) error {
		if err := s.keepFormerChildMounts(ctx, header.Pid, s.nodes.findBinding(nodeName{header.NodeId, name})); err != nil {
			return err
		}
		victim := s.lastLookups.findDirectory(header.Pid, nodeName{header.NodeId, name})
		return s.fileSystem.RemoveDirectoryExpecting(ctx, credentials, parentInode, name, victim)
	})
}

// Rename passes names, not the nodes that the kernel looked up: another mount
// may have replaced either entry since, and fs checks both in its transaction.
func (s *server) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	if move := s.findFileMove(&input.InHeader); move != nil {
		s.nodes.rebind(move.file, move.newName, func(nodeName) {})
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, oldParent *node) (err error) {
		newParent := s.nodes.findNode(input.Newdir)
		if newParent == nil {
			return syscall.ESTALE
		}
		moved, displaced := s.nodes.findBinding(nodeName{oldParent.id, oldName}), s.nodes.findBinding(nodeName{newParent.id, newName})
		credentials, endChange := beginEntryChange(&input.InHeader, []*node{moved, displaced}, oldParent, newParent)
		defer endChange()
		if input.Flags&unix.RENAME_EXCHANGE == 0 {
			if err := s.keepFormerChildMounts(ctx, input.Pid, displaced); err != nil {
				return err
			}
		}
		if moved != nil {
			endMove := moved.beginMove(nodeName{oldParent.id, oldName}, input.Flags&unix.RENAME_EXCHANGE != 0)
			defer func() { endMove(err == nil) }()
		}
		if displaced != nil && input.Flags&unix.RENAME_EXCHANGE != 0 {
			endMove := displaced.beginMove(nodeName{newParent.id, newName}, true)
			defer func() { endMove(err == nil) }()
		}
		victim := s.lastLookups.findDirectory(input.Pid, nodeName{newParent.id, newName})
		if _, err := s.fileSystem.RenameExpecting(ctx, credentials, oldParent.inode, oldName, newParent.inode, newName, input.Flags, victim); err != nil {
			return err
		}
		newParent.recordChange()
		s.nodes.rename(nodeName{oldParent.id, oldName}, nodeName{newParent.id, newName}, input.Flags&unix.RENAME_EXCHANGE != 0)
		return nil
	})
}
