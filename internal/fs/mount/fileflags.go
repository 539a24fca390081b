package mount

// chattr and lsattr. The kernel serves their ioctls through a handle of its own (fuse_priv_ioctl).

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// flagIoctl describes a command whose argument begins with 32 bits of flags.
type flagIoctl struct {
	isChange      bool
	immutableFlag uint32
}

const (
	ioctlGetExtendedFlags = 0x801c581f // FS_IOC_FSGETXATTR
	ioctlSetExtendedFlags = 0x401c5820 // FS_IOC_FSSETXATTR
	immutableFlag         = 0x10       // FS_IMMUTABLE_FL
	extendedImmutableFlag = 0x08       // FS_XFLAG_IMMUTABLE
)

var flagIoctls = map[uint32]flagIoctl{
	unix.FS_IOC_GETFLAGS:  {false, immutableFlag},
	unix.FS_IOC_SETFLAGS:  {true, immutableFlag},
	ioctlGetExtendedFlags: {false, extendedImmutableFlag},
	ioctlSetExtendedFlags: {true, extendedImmutableFlag},
}

// isOpenForIoctl reports whether input is the kernel's own open, which can hold the inode lock, and so must correct no cache.
// Every open of a 64-bit program has O_LARGEFILE.
func (s *server) isOpenForIoctl(input *fuse.OpenIn) bool {
	return input.Flags == unix.O_RDONLY && s.inspector.IsInIoctl(input.Pid)
}

func (s *server) serveFlagIoctl(header *fuse.InHeader, command flagIoctl, argument, result []byte) fuse.Status {
	if max(len(argument), len(result)) < binary.Size(command.immutableFlag) {
		return fuse.EINVAL
	}
	return s.serveNode(header, func(ctx context.Context, target *node) error {
		if command.isChange {
			flags := binary.NativeEndian.Uint32(argument)
			if flags&^command.immutableFlag != 0 || slices.ContainsFunc(argument[binary.Size(flags):], func(value byte) bool { return value != 0 }) {
				return fmt.Errorf("file attributes %x have more than the immutable flag: %w", argument, unix.EOPNOTSUPP)
			}
			return s.setImmutable(ctx, header, target, flags != 0)
		}
		attributes, err := s.fileSystem.GetAttributes(ctx, target.Inode)
		if clear(result); err == nil && attributes.IsImmutable {
			binary.NativeEndian.PutUint32(result, command.immutableFlag)
		}
		return err
	})
}

func (s *server) setImmutable(ctx context.Context, header *fuse.InHeader, target *node, isImmutable bool) error {
	defer target.lockedRequests.beginRequest().endRequest()
	if target.IsRegular {
		s.getCache(target).RecordExclusiveRequest()
	}
	// The flag would fail later writebacks. Its removal must succeed even after that, because nothing else permits a deletion.
	if isImmutable {
		if err := s.mappings.PublishStores(ctx, target.Inode); err != nil {
			return err
		}
	} else if err := s.mappings.FlushStores(ctx, target.Inode); err != nil {
		return err
	}
	return s.fileSystem.SetImmutable(ctx, getUncheckedCredentials(header), target.Inode, isImmutable)
}

// checkWriteAccess fails the GETATTR with which access(2) tests W_OK of an immutable inode. FUSE cannot give the flag to the kernel.
func (s *server) checkWriteAccess(header *fuse.InHeader, attributes *fs.Attributes) error {
	if attributes.IsImmutable && s.inspector.IsCheckingWriteAccess(header.Pid, attributes.IsDirectory()) {
		return fmt.Errorf("inode %#x is immutable: %w", attributes.Inode, unix.EPERM)
	}
	return nil
}
