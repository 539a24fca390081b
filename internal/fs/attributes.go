package fs

import (
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RootInode is the inode of the root directory.
const RootInode = schema.RootInode

// Attributes describes one inode at one instant.
type Attributes struct {
	Inode uint64
	// Parent is 0 unless the inode is a directory that has not been removed.
	Parent uint64
	// Mode holds the type and the permissions, encoded as in stat(2).
	Mode    uint32
	UserID  uint32
	GroupID uint32
	ACLs    ACLs
	// Device is the device number of a character or block device.
	Device    uint32
	LinkCount uint32
	Size      int64
	// AllocatedBytes is Size less the holes.
	AllocatedBytes int64
	// AccessTime changes only when it is set explicitly.
	AccessTime time.Time
	ModifyTime time.Time
	ChangeTime time.Time
	BirthTime  time.Time
	// IsImmutable is the flag of FileSystem.SetImmutable.
	IsImmutable bool
	// Version differs after any change to the inode. See FileSystem.WatchInode.
	Version int64
	// writableCacheCount is schema.StatFieldWritableCacheCount.
	writableCacheCount int64
}

// IsDirectory reports whether the inode is a directory.
func (a *Attributes) IsDirectory() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// IsRegular reports whether the inode is a regular file.
func (a *Attributes) IsRegular() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFREG }

// IsSymlink reports whether the inode is a symbolic link.
func (a *Attributes) IsSymlink() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFLNK }

const permissionMask = 0o7777

// accessRecord is the decoded value of an inode's access key.
type accessRecord struct {
	inode       uint64
	mode        uint32
	userID      uint32
	groupID     uint32
	device      uint32
	isImmutable bool
	// parent is 0 unless the inode is a directory that has not been removed.
	parent uint64
	target string
	acls   ACLs
	// project is the inode of the root directory of the inode's project, or 0.
	project uint64
	// conversionID is 0 unless an entry of the directory may have another project.
	conversionID int64
}

func decodeAccess(inode uint64, value *wire.Value) accessRecord {
	access := accessRecord{
		inode: inode,
		mode: uint32(value.GetField(schema.AccessFieldType) |
			value.GetField(schema.AccessFieldPermissions) |
			value.GetField(schema.AccessFieldPrivilegeBits)),
		userID:  uint32(value.GetField(schema.AccessFieldUserID)),
		groupID: uint32(value.GetField(schema.AccessFieldGroupID)),
		device:  uint32(value.GetField(schema.AccessFieldDevice)),
		parent:  uint64(value.GetField(schema.AccessFieldParent)),

		project:      uint64(value.GetField(schema.AccessFieldProject)),
		isImmutable:  value.GetField(schema.AccessFieldIsImmutable) != 0,
		conversionID: value.GetField(schema.AccessFieldConversionID),
	}
	if access.getType() == syscall.S_IFLNK {
		access.target = string(value.GetData())
	} else {
		access.acls = decodeACLs(value.GetData())
	}
	return access
}

func (r accessRecord) encode() *wire.Value {
	fields := make([]int64, schema.AccessFieldCount)
	fields[schema.AccessFieldType] = int64(r.getType())
	fields[schema.AccessFieldPermissions] = int64(r.mode & permissionMask &^ r.getPrivilegeBits())
	fields[schema.AccessFieldPrivilegeBits] = int64(r.getPrivilegeBits())
	fields[schema.AccessFieldUserID] = int64(r.userID)
	fields[schema.AccessFieldGroupID] = int64(r.groupID)
	fields[schema.AccessFieldDevice] = int64(r.device)
	fields[schema.AccessFieldParent] = int64(r.parent)
	if r.isImmutable {
		fields[schema.AccessFieldIsImmutable] = 1
	}
	fields[schema.AccessFieldProject] = int64(r.project)
	fields[schema.AccessFieldConversionID] = r.conversionID
	return &wire.Value{Fields: fields, Data: append(r.acls.encode(), r.target...)}
}

func (r accessRecord) getType() uint32 { return r.mode & syscall.S_IFMT }

func (r accessRecord) isDirectory() bool { return r.getType() == syscall.S_IFDIR }

// getPrivilegeBits returns the mode bits that chown and an unprivileged write
// clear. Set-group-ID grants no privilege unless the group may execute.
func (r accessRecord) getPrivilegeBits() uint32 {
	if r.isDirectory() {
		return 0
	}
	if r.mode&syscall.S_IXGRP == 0 {
		return r.mode & syscall.S_ISUID
	}
	return r.mode & (syscall.S_ISUID | syscall.S_ISGID)
}

func makeAttributes(access accessRecord, stat *wire.Value) *Attributes {
	attributes := &Attributes{
		Inode:          access.inode,
		Parent:         access.parent,
		Mode:           access.mode,
		UserID:         access.userID,
		GroupID:        access.groupID,
		ACLs:           access.acls,
		Device:         access.device,
		LinkCount:      uint32(stat.GetField(schema.StatFieldLinkCount)),
		Size:           stat.GetField(wire.ExtentFieldLength),
		AllocatedBytes: stat.GetField(wire.ExtentFieldCoveredBytes),
		AccessTime:     time.Unix(0, stat.GetField(schema.StatFieldAccessTime)),
		ModifyTime:     time.Unix(0, stat.GetField(schema.StatFieldModifyTime)),
		ChangeTime:     time.Unix(0, stat.GetField(schema.StatFieldChangeTime)),
		BirthTime:      time.Unix(0, stat.GetField(schema.StatFieldBirthTime)),
		IsImmutable:    access.isImmutable,
		Version:        stat.GetTimestamp(),

		writableCacheCount: stat.GetField(schema.StatFieldWritableCacheCount),
	}
	if attributes.IsSymlink() {
		attributes.Size = int64(len(access.target))
	}
	return attributes
}
