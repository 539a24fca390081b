package fs

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// timeFields are the stat fields that a new inode sets to its commit timestamp.
var timeFields = [...]uint32{
	schema.StatFieldModifyTime, schema.StatFieldChangeTime, schema.StatFieldAccessTime, schema.StatFieldBirthTime,
}

// MakeDirectory creates a directory.
func (f *FileSystem) MakeDirectory(ctx context.Context, credentials Credentials, parent uint64, name string, mode uint32) (*Attributes, error) {
	mode &= 0o777 | syscall.S_ISVTX
	return f.makeInode(ctx, credentials, parent, name, accessRecord{mode: syscall.S_IFDIR | mode, parent: parent})
}

// MakeSymlink creates a symbolic link to target.
func (f *FileSystem) MakeSymlink(ctx context.Context, credentials Credentials, parent uint64, name, target string) (*Attributes, error) {
	if err := validatePath(target); err != nil {
		return nil, err
	}
	return f.makeInode(ctx, credentials, parent, name, accessRecord{mode: syscall.S_IFLNK | 0o777, target: target})
}

// MakeNode creates a regular file, a FIFO, a socket or a device, as the type in mode selects.
func (f *FileSystem) MakeNode(ctx context.Context, credentials Credentials, parent uint64, name string, mode, device uint32) (*Attributes, error) {
	template := accessRecord{mode: mode & (syscall.S_IFMT | permissionMask)}
	switch template.getType() {
	case 0:
		template.mode |= syscall.S_IFREG
	case syscall.S_IFREG, syscall.S_IFIFO, syscall.S_IFSOCK:
	case syscall.S_IFCHR, syscall.S_IFBLK:
		if err := credentials.checkDeviceCreation(); err != nil {
			return nil, err
		}
		template.device = device
	default:
		return nil, fmt.Errorf("mode %#o is not that of a file, FIFO, socket or device: %w", mode, syscall.EINVAL)
	}
	return f.makeInode(ctx, credentials, parent, name, template)
}

func (c Credentials) checkDeviceCreation() error {
	if !c.isCapable(unix.CAP_MKNOD, CapabilityScope{}) {
		return fmt.Errorf("user %d may not create a device: %w", c.UserID, syscall.EPERM)
	}
	return nil
}

func (f *FileSystem) makeInode(ctx context.Context, credentials Credentials, parent uint64, name string, template accessRecord) (attributes *Attributes, err error) {
	err = f.allocator.createWithNewInode(ctx, parent, template.mode, func(inode uint64) (err error) {
		template.inode = inode
		attributes, _, err = f.createEntry(ctx, credentials, parent, name, template)
		return err
	})
	return attributes, err
}

// createEntry creates the inode of template under name. With EEXIST it returns the existing entry.
func (f *FileSystem) createEntry(ctx context.Context, credentials Credentials, parent uint64, name string, template accessRecord) (*Attributes, Entry, error) {
	if name == "." || name == ".." {
		return nil, Entry{Name: name, Type: syscall.S_IFDIR}, newEntryError(parent, name, syscall.EEXIST)
	}
	linkCount := int64(1)
	if template.isDirectory() {
		linkCount = 2
	}
	var access accessRecord
	var entry locatedEntry
	outcome, err := f.runTransaction(ctx, parent, func(a *attempt) (err error) {
		if entry, err = a.getEntry(credentials, parent, name); err != nil {
			return err
		}
		if entry.exists() {
			return entry.newError(syscall.EEXIST)
		}
		if err := credentials.checkNewName(entry); err != nil {
			return err
		}
		if access, err = a.addInode(credentials, entry.directory, template, linkCount); err != nil {
			return err
		}
		a.setEntry(entry, Entry{Inode: access.inode, Type: access.getType()})
		return nil
	})
	if err != nil {
		return nil, entry.Entry, err
	}
	return makeNewAttributes(access, linkCount, outcome), Entry{}, nil
}

// createOrphan creates the inode of template with no name, as if in parent.
func (f *FileSystem) createOrphan(ctx context.Context, credentials Credentials, parent uint64, template accessRecord, retention time.Duration) (*Attributes, error) {
	var access accessRecord
	outcome, err := f.runTransaction(ctx, parent, func(a *attempt) error {
		directory, err := a.getDirectory(credentials, parent)
		if err != nil {
			return err
		}
		access, err = a.addInode(credentials, directory, template, 0)
		a.addMutations(buildOrphanRecord(template.inode, retention, a.buildAncestorChanges(directory)...))
		return err
	})
	if err != nil {
		return nil, err
	}
	return makeNewAttributes(access, 0, outcome), nil
}

// addInode creates the inode of template with the owner that it gets in directory.
func (a *attempt) addInode(credentials Credentials, directory, template accessRecord, linkCount int64) (accessRecord, error) {
	if err := credentials.checkPermission(directory, MayWrite); err != nil {
		return accessRecord{}, err
	}
	if err := a.admitGrowth(a.ctx, directory.project, growth{addsInode: true}); err != nil {
		return accessRecord{}, err
	}
	if err := a.requireUnusedInode(template.inode); err != nil {
		return accessRecord{}, err
	}
	access := template
	access.userID, access.groupID, access.project = credentials.UserID, credentials.GroupID, directory.project
	if directory.mode&syscall.S_ISGID != 0 {
		access.groupID = directory.groupID
		if access.isDirectory() {
			access.mode |= syscall.S_ISGID
		} else if access.getPrivilegeBits()&syscall.S_ISGID != 0 && !credentials.maySetGroupIDBit(directory) {
			access.mode &^= syscall.S_ISGID
		}
	}
	access = access.inheritPermissions(directory, credentials.Umask)
	a.addLeasedMutations(buildInode(access, linkCount)...)
	return access, nil
}

func buildInode(access accessRecord, linkCount int64) []*wire.Operation {
	changes := []*wire.FieldChange{kvclient.SetField(schema.StatFieldLinkCount, linkCount), kvclient.SetField(schema.StatFieldOwner, schema.EncodeOwner(access.userID))}
	if access.project != 0 {
		changes = append(changes, kvclient.SetField(schema.StatFieldProject, int64(access.project)))
	}
	for _, fieldIndex := range timeFields {
		changes = append(changes, kvclient.SetFieldToTimestamp(fieldIndex))
	}
	return []*wire.Operation{
		kvclient.Put(access.inode, schema.AccessKey(), access.encode()).WithSpaceCheck(),
		kvclient.Update(access.inode, schema.StatKey(), changes...),
	}
}

// makeNewAttributes returns what the operations of buildInode stored when they committed at timestamp.
func makeNewAttributes(access accessRecord, linkCount int64, outcome *wire.Outcome) *Attributes {
	fields := make([]int64, schema.StatFieldBirthTime+1)
	fields[schema.StatFieldLinkCount] = linkCount
	for _, fieldIndex := range timeFields {
		fields[fieldIndex] = outcome.GetTime()
	}
	return makeAttributes(access, &wire.Value{Timestamp: outcome.Timestamp, Fields: fields})
}
