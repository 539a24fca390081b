package mount

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

const (
	// preferredCallLength is st_blksize, from which many programs size their buffers. A writer usually opens an empty file.
	preferredCallLength = 4 << 20
	// preferredReadLength replaces it for a file that is not empty. A buffered reader
	// fills its whole buffer after each seek, and readahead serves a sequential one at any length.
	preferredReadLength = 128 << 10
	// sectorLength is the unit of st_blocks.
	sectorLength = 512
	// spaceBlockLength is the unit of statfs.
	spaceBlockLength = 4096
)

func (s *server) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if s.answerGateStat(&input.InHeader, &out.Attr) {
		return fuse.OK
	}
	if placeholder := s.resolver.FindPlaceholder(input.Pid, input.NodeId); placeholder != nil {
		encodeAttributes(&out.Attr, getNode(placeholder), placeholder.LastAttributes.Load())
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		s.resolver.WaitBeforeRetry(ctx, input.Pid)
		attributes, err := s.readNodeAttributes(ctx, input.Pid, target, input.Flags(), input.Fh())
		if err != nil {
			return err
		}
		fillAttributes(&out.Attr, target, attributes)
		return s.preparePermissionCheck(ctx, &input.InHeader, target, attributes)
	})
}

func (s *server) Statx(_ <-chan struct{}, input *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		attributes, err := s.readNodeAttributes(ctx, input.Pid, target, input.GetattrFlags, input.Fh)
		if err != nil {
			return err
		}
		var basic fuse.Attr
		fillAttributes(&basic, target, attributes)
		out.Statx = encodeStatx(&basic, attributes)
		return s.preparePermissionCheck(ctx, &input.InHeader, target, attributes)
	})
}

func (s *server) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		if input.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE {
			if err := s.checkNotRunning(target.Inode); err != nil {
				return err
			}
		}
		update := s.changeAttributes
		if target.IsRegular {
			update = s.updateFile
		}
		attributes, err := update(ctx, input, target)
		if err == nil {
			target.permissions.recordReply(attributes, input.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0)
			fillAttributes(&out.Attr, target, attributes)
		}
		return err
	})
}

func (s *server) changeAttributes(ctx context.Context, input *fuse.SetAttrIn, target *node) (*fs.Attributes, error) {
	changes := decodeChanges(input)
	if handleID, hasHandle := input.GetFh(); hasHandle && changes.Size != nil {
		if handle := s.files.find(handleID); handle != nil {
			handle.file.InheritFence(input.LockOwner)
			request := s.newRequest(&input.InHeader, handle, input.Size, 0)
			if attributes, err := s.transfers.Truncate(ctx, getOwnerCredentials(input, target), handle.transfers, request); attributes != nil || err != nil {
				return attributes, s.settleAfterRefusal(target, err)
			}
			changes.File = handle.file
		}
	}
	attributes, err := s.fileSystem.SetAttributes(ctx, getOwnerCredentials(input, target), target.Inode, changes)
	if input.Valid == 0 && errors.Is(err, unix.EPERM) {
		// An empty request also precedes fallocate and copy_file_range, which need no ownership and clear the bits themselves.
		return s.fileSystem.GetAttributes(ctx, target.Inode)
	}
	if target.permissions.confirmOwner() && errors.Is(err, unix.EPERM) && !(&requestCaller{Caller: input.Caller}).isInspectable() {
		return nil, fmt.Errorf("the kernel may have checked a former owner of inode %#x: %w", target.Inode, unix.ESTALE)
	}
	return attributes, err
}

func decodeChanges(input *fuse.SetAttrIn) fs.AttributeChanges {
	changes := fs.AttributeChanges{
		SetsAccessTimeToNow: input.Valid&fuse.FATTR_ATIME_NOW != 0,
		SetsModifyTimeToNow: input.Valid&fuse.FATTR_MTIME_NOW != 0,
		// chown with both IDs -1 sends an empty request.
		ClearsPrivilegeBits: input.Valid == 0,
	}
	if mode, isSet := input.GetMode(); isSet {
		changes.Mode = &mode
	}
	if userID, isSet := input.GetUID(); isSet {
		changes.UserID = &userID
	}
	if groupID, isSet := input.GetGID(); isSet {
		changes.GroupID = &groupID
	}
	if size, isSet := input.GetSize(); isSet {
		changes.Size = new(int64(size))
	}
	if accessTime, isSet := input.GetATime(); isSet && !changes.SetsAccessTimeToNow {
		changes.AccessTime = &accessTime
	}
	if modifyTime, isSet := input.GetMTime(); isSet && !changes.SetsModifyTimeToNow {
		changes.ModifyTime = &modifyTime
	}
	return changes
}

func (s *server) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return s.serveNode(header, func(ctx context.Context, target *node) error {
		space, err := s.fileSystem.GetCapacity(ctx, target.Inode)
		if err != nil {
			return err
		}
		*out = fuse.StatfsOut{
			Blocks:  space.CapacityBytes / spaceBlockLength,
			Bfree:   (space.CapacityBytes - min(space.UsedBytes, space.CapacityBytes)) / spaceBlockLength,
			Bavail:  space.AvailableBytes / spaceBlockLength,
			Files:   space.MaxInodeCount,
			Ffree:   space.AvailableInodeCount,
			Bsize:   spaceBlockLength,
			Frsize:  spaceBlockLength,
			NameLen: fs.MaxNameLength,
		}
		return nil
	})
}

// fillEntry fills the reply that gives the kernel a reference to target. It sets no timeout.
func fillEntry(out *fuse.EntryOut, target *node, attributes *fs.Attributes) {
	out.NodeId = target.ID
	fillAttributes(&out.Attr, target, attributes)
}

// fillAttributes fills every reply that reports attributes of target.
func fillAttributes(out *fuse.Attr, target *node, attributes *fs.Attributes) {
	target.LastAttributes.Store(attributes)
	target.permissions.recordReply(attributes, false)
	encodeAttributes(out, target, attributes)
}

func encodeAttributes(out *fuse.Attr, target *node, attributes *fs.Attributes) {
	encodeStat(out, target.IsRegular, attributes)
}

func encodeStat(out *fuse.Attr, isRegular bool, attributes *fs.Attributes) {
	*out = fuse.Attr{
		Ino:     attributes.Inode,
		Size:    uint64(attributes.Size),
		Blocks:  uint64(attributes.AllocatedBytes+sectorLength-1) / sectorLength,
		Mode:    attributes.Mode,
		Nlink:   attributes.LinkCount,
		Owner:   fuse.Owner{Uid: attributes.UserID, Gid: attributes.GroupID},
		Rdev:    attributes.Device,
		Blksize: preferredCallLength,
	}
	if isRegular && attributes.Size > 0 {
		out.Blksize = preferredReadLength
	}
	out.SetTimes(&attributes.AccessTime, &attributes.ModifyTime, &attributes.ChangeTime)
}

// encodeStatx takes the result of encodeStat for attributes.
func encodeStatx(basic *fuse.Attr, attributes *fs.Attributes) fuse.Statx {
	return fuse.Statx{
		Mask:      unix.STATX_BASIC_STATS | unix.STATX_BTIME,
		Blksize:   basic.Blksize,
		Nlink:     basic.Nlink,
		Uid:       basic.Uid,
		Gid:       basic.Gid,
		Mode:      uint16(basic.Mode),
		Ino:       basic.Ino,
		Size:      basic.Size,
		Blocks:    basic.Blocks,
		Atime:     encodeTime(attributes.AccessTime),
		Btime:     encodeTime(attributes.BirthTime),
		Ctime:     encodeTime(attributes.ChangeTime),
		Mtime:     encodeTime(attributes.ModifyTime),
		RdevMajor: unix.Major(uint64(basic.Rdev)),
		RdevMinor: unix.Minor(uint64(basic.Rdev)),
	}
}

func encodeTime(value time.Time) fuse.SxTime {
	return fuse.SxTime{Sec: uint64(value.Unix()), Nsec: uint32(value.Nanosecond())}
}
