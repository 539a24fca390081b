package snapshotdir

import (
	"context"
	"encoding/binary"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// getInodeNumber returns st_ino. The mount of one snapshot has its own st_dev, so it
// keeps the live numbers, by which backup programs recognize an unchanged file.
func (s *Server) getInodeNumber(timestamp int64, inode uint64) uint64 {
	if s.config.Root != nil {
		return inode
	}
	return fs.GetSnapshotInodeNumber(timestamp, inode)
}

func (s *Server) encodeAttributes(target *node) (fuse.Attr, fuse.Statx) {
	attributes := *target.attributes
	attributes.Inode = s.getInodeNumber(target.getTimestamp(), attributes.Inode)
	return s.live.EncodeAttributes(&attributes)
}

// getAttributeTimeout is 0 if each permission check must send a GETATTR, for CheckUnenforcedACL.
func (s *Server) getAttributeTimeout(target *node) time.Duration {
	if !s.config.EnforcesACLs && target.attributes.ACLs.Access != "" {
		return 0
	}
	return cacheTimeout
}

// serveConfirmedNode runs a request that the node itself can answer, unless its snapshot has been deleted.
func (s *Server) serveConfirmedNode(header *fuse.InHeader, handler func(*node)) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, target *node) error {
		// The mount point stays visible, so that programs can find and unmount it.
		if !s.live.IsGateThread(header.Pid) && target.id != fuse.FUSE_ROOT_ID {
			if err := target.checkSnapshot(ctx); err != nil {
				return err
			}
		}
		handler(target)
		return s.live.CheckUnenforcedACL(header, target.attributes)
	})
}

func (s *Server) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.GetAttr(cancel, input, out)
	}
	return s.serveConfirmedNode(&input.InHeader, func(target *node) {
		out.Attr, _ = s.encodeAttributes(target)
		out.SetTimeout(s.getAttributeTimeout(target))
	})
}

func (s *Server) Statx(cancel <-chan struct{}, input *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.Statx(cancel, input, out)
	}
	return s.serveConfirmedNode(&input.InHeader, func(target *node) {
		_, out.Statx = s.encodeAttributes(target)
		out.SetTimeout(s.getAttributeTimeout(target))
	})
}

func (s *Server) Readlink(cancel <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	if s.isLive(header.NodeId) {
		return s.live.Readlink(cancel, header)
	}
	var target string
	status := s.serveNode(header, func(ctx context.Context, link *node) (err error) {
		target, err = link.snapshot.ReadSymlink(ctx, link.attributes.Inode)
		return err
	})
	return []byte(target), status
}

func (s *Server) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if s.isLive(header.NodeId) {
		return s.live.GetXAttr(cancel, header, name, destination)
	}
	var value []byte
	status := s.serveNode(header, func(ctx context.Context, target *node) (err error) {
		switch {
		case acl.IsName(name) && !s.config.EnforcesACLs && target.attributes.ACLs == fs.ACLs{}:
			err = syscall.EOPNOTSUPP
		case acl.IsName(name):
			value, err = target.attributes.GetACL(name)
		case target.isIndex():
			err = syscall.ENODATA
		case name == fs.RootOriginXattrName:
			var root *fs.Attributes
			if root, err = target.snapshot.GetAttributes(ctx, fs.RootInode); err == nil {
				value, err = binary.Append(nil, binary.NativeEndian, root.GetOrigin(true))
			}
		case name == fs.OriginXattrName:
			if err = target.checkSnapshot(ctx); err == nil {
				value, err = binary.Append(nil, binary.NativeEndian, target.attributes.GetOrigin(true))
			}
		default:
			value, err = target.snapshot.GetXattr(ctx, fs.Credentials{}, target.attributes.Inode, name)
		}
		return err
	})
	return copyValue(destination, value, status)
}

func (s *Server) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	if s.isLive(header.NodeId) {
		return s.live.ListXAttr(cancel, header, destination)
	}
	var encodedNames []byte
	status := s.serveNode(header, func(ctx context.Context, target *node) error {
		if target.isIndex() {
			return nil
		}
		names, err := target.snapshot.ListXattrs(ctx, s.live.GetCredentials(header, true), target.attributes.Inode)
		for _, name := range names {
			encodedNames = append(append(encodedNames, name...), 0)
		}
		return err
	})
	return copyValue(destination, encodedNames, status)
}

// copyValue gives ERANGE if value does not fit, which go-fuse turns into a success for a query of the length.
func copyValue(destination, value []byte, status fuse.Status) (uint32, fuse.Status) {
	if copy(destination, value) < len(value) {
		status = fuse.ERANGE
	}
	return uint32(len(value)), status
}
