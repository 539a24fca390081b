package mount

import (
	"context"
	"encoding/binary"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// getXattrCredentials leaves the namespaces that depend on capabilities and security modules to the kernel.
func getXattrCredentials(header *fuse.InHeader, name string) fs.Credentials {
	if strings.HasPrefix(name, "user.") {
		return getCredentials(header)
	}
	return superuserCredentials
}

// getXattrChangeCredentials is getXattrCredentials for a change of target.
func getXattrChangeCredentials(header *fuse.InHeader, name string, target *node) fs.Credentials {
	if strings.HasPrefix(name, "user.") {
		return getChangeCredentials(header, []*node{target}, nil)
	}
	return superuserCredentials
}

func (s *server) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if acl.IsName(name) {
		return s.getACL(header, name, destination)
	}
	return s.serveBytes(header, destination, func(ctx context.Context, target *node) ([]byte, error) {
		if name == fs.OriginXattrName || name == fs.RootOriginXattrName {
			inode := target.Inode
			if name == fs.RootOriginXattrName {
				inode = fs.RootInode
			}
			attributes, err := s.fileSystem.GetAttributes(ctx, inode)
			if err != nil {
				return nil, err
			}
			return binary.Append(nil, binary.NativeEndian, attributes.GetOrigin(false))
		}
		value, err := s.fileSystem.GetXattr(ctx, getXattrCredentials(header, name), target.Inode, name)
		if name == capabilityName && len(destination) == 0 && fs.GetErrno(err) != syscall.EIO {
			s.prepareTruncation(ctx, header.Pid, target)
		}
		return value, err
	})
}

func (s *server) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	return s.serveBytes(header, destination, func(ctx context.Context, target *node) ([]byte, error) {
		names, err := s.fileSystem.ListXattrs(ctx, getCredentials(header), target.Inode)
		var encodedNames []byte
		for _, name := range names {
			encodedNames = append(append(encodedNames, name...), 0)
		}
		return encodedNames, err
	})
}

// serveBytes copies the result of read to destination. If it does not fit, the
// status is ERANGE, which go-fuse turns into a success for a query of the length.
func (s *server) serveBytes(header *fuse.InHeader, destination []byte, read func(context.Context, *node) ([]byte, error)) (uint32, fuse.Status) {
	var value []byte
	status := s.serveNode(header, func(ctx context.Context, target *node) (err error) {
		value, err = read(ctx, target)
		if err == nil && copy(destination, value) < len(value) {
			return syscall.ERANGE
		}
		return err
	})
	return uint32(len(value)), status
}

func (s *server) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		if err := s.publishLockedFile(ctx, target); err != nil {
			return err
		}
		if acl.IsName(name) {
			return s.changeACL(ctx, &input.InHeader, target, name, value)
		}
		return s.fileSystem.SetXattr(ctx, getXattrChangeCredentials(&input.InHeader, name, target), target.Inode, name, value, input.Flags)
	})
}

func (s *server) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if call := s.findOwnCall(header.Pid); call != nil {
		call.holdInodeLock()
		return fuse.ENODATA
	}
	return s.serveNode(header, func(ctx context.Context, target *node) error {
		if acl.IsName(name) {
			return s.changeACL(ctx, header, target, name, nil)
		}
		return s.fileSystem.RemoveXattr(ctx, getXattrChangeCredentials(header, name, target), target.Inode, name)
	})
}
