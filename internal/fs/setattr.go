package fs

import (
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// AttributeChanges selects what SetAttributes changes. A nil field is kept.
type AttributeChanges struct {
	Mode    *uint32
	UserID  *uint32
	GroupID *uint32
	Size    *int64
	// AccessTime and ModifyTime are clamped to the years 1678 to 2262.
	AccessTime *time.Time
	ModifyTime *time.Time
	// SetsAccessTimeToNow and SetsModifyTimeToNow use the commit timestamp, and override the fields above.
	SetsAccessTimeToNow bool
	SetsModifyTimeToNow bool
	// ClearsPrivilegeBits has the effect of chown(2) with both IDs -1. UserID and GroupID imply it.
	ClearsPrivilegeBits bool
	// File makes a change of Size depend on how File was opened, as in
	// ftruncate(2), instead of on the inode's permissions.
	File *File
}

// SetAttributes applies all of changes atomically, with the rules of chmod(2),
// chown(2), truncate(2) and utimensat(2).
func (f *FileSystem) SetAttributes(ctx context.Context, credentials Credentials, inode uint64, changes AttributeChanges) (*Attributes, error) {
	if changes.Size != nil && changes.File != nil {
		err := changes.File.checkWritable()
		if err == nil {
			changes.File, err = changes.File.fenceByOpener(ctx)
		}
		if err != nil {
			return nil, err
		}
		credentials.GetProcessID = nil // File has the fence.
	}
	var access accessRecord
	outcome, err := f.runFencedTransaction(ctx, credentials, inode, func(a *attempt) error {
		oldAccess, err := a.getAccess(inode)
		if err != nil {
			return err
		}
		access = oldAccess
		if changes.Size != nil {
			if err := a.truncateFile(credentials, access, *changes.Size, changes.File); err != nil {
				return err
			}
			if err := a.checkGrowth(access, *changes.Size); err != nil {
				return err
			}
			if access.mode&(syscall.S_ISUID|syscall.S_ISGID) != 0 && credentials.clearsPrivilegeBits() {
				access = access.clearPrivilegeBits(credentials)
			}
		}
		if access, err = changes.applyOwner(credentials, access); err != nil {
			return err
		}
		if access, err = changes.applyMode(credentials, access); err != nil {
			return err
		}
		if err := changes.checkTimes(credentials, oldAccess); err != nil {
			return err
		}
		if access != oldAccess {
			a.putAccess(access)
			a.chargeOwner(access, oldAccess.userID)
		}
		timeChanges := appendTimeChange(nil, schema.StatFieldAccessTime, changes.AccessTime, changes.SetsAccessTimeToNow)
		timeChanges = appendTimeChange(timeChanges, schema.StatFieldModifyTime, changes.ModifyTime, changes.SetsModifyTimeToNow)
		a.addMutations(buildStatUpdate(inode, timeChanges...).WithReturnedValue())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return makeAttributes(access, outcome.Values[len(outcome.Values)-1]), nil
}

// chargeOwner moves the usage of an inode to the owner in access. An inode that is not counted yet stays so.
func (a *attempt) chargeOwner(access accessRecord, oldUserID uint32) {
	if access.userID != oldUserID {
		change := kvclient.Update(access.inode, schema.StatKey(), kvclient.SetField(schema.StatFieldOwner, schema.EncodeOwner(access.userID)))
		a.addMutations(change.WithGuards(kvclient.FieldAtLeast(schema.StatFieldOwner, 1)))
	}
}

func (a *attempt) truncateFile(credentials Credentials, access accessRecord, size int64, file *File) error {
	if access.isDirectory() {
		return newInodeError(access.inode, syscall.EISDIR)
	}
	if access.getType() != syscall.S_IFREG {
		return fmt.Errorf("inode %#x is not a regular file: %w", access.inode, syscall.EINVAL)
	}
	if err := content.ValidateSpan(size, 0); err != nil {
		return err
	}
	a.addMutations(content.BuildTruncate(access.inode, size)...)
	a.addMutations(buildCapabilityRemoval(access.inode))
	if file == nil {
		return credentials.checkPermission(access, MayWrite)
	}
	if sessionID := file.getLockSession(); sessionID != 0 {
		return a.checkPinned(access.inode, sessionID)
	}
	return nil
}

func (c *AttributeChanges) applyOwner(credentials Credentials, access accessRecord) (accessRecord, error) {
	setsID := c.UserID != nil || c.GroupID != nil
	if !setsID && !c.ClearsPrivilegeBits {
		return access, nil
	}
	changed := access
	if c.UserID != nil {
		changed.userID = *c.UserID
	}
	if c.GroupID != nil {
		changed.groupID = *c.GroupID
	}
	isUnprivileged := credentials.UserID == access.userID && changed.userID == access.userID &&
		(changed.groupID == access.groupID || credentials.isMember(changed.groupID))
	if setsID && !isUnprivileged && !credentials.isCapable(unix.CAP_CHOWN, access.getScope()) {
		return access, fmt.Errorf("user %d may not give inode %#x of user %d to user %d and group %d: %w",
			credentials.UserID, access.inode, access.userID, changed.userID, changed.groupID, syscall.EPERM)
	}
	changed.mode &^= access.getPrivilegeBits()
	if !access.isDirectory() && changed.mode&syscall.S_ISGID != 0 && !credentials.maySetGroupIDBit(access) {
		changed.mode &^= syscall.S_ISGID
	}
	if changed.mode != access.mode {
		return changed, credentials.checkOwner(access)
	}
	return changed, nil
}

func (c *AttributeChanges) applyMode(credentials Credentials, access accessRecord) (accessRecord, error) {
	if c.Mode == nil {
		return access, nil
	}
	if access.getType() == syscall.S_IFLNK {
		return access, fmt.Errorf("symbolic link %#x has no mode to change: %w", access.inode, syscall.EOPNOTSUPP)
	}
	if err := credentials.checkOwner(access); err != nil {
		return access, err
	}
	access.mode = access.getType() | *c.Mode&permissionMask
	if access.mode&syscall.S_ISGID != 0 && !credentials.maySetGroupIDBit(access) {
		access.mode &^= syscall.S_ISGID
	}
	return access, nil
}

func (c *AttributeChanges) checkTimes(credentials Credentials, access accessRecord) error {
	setsAccessTime := c.AccessTime != nil || c.SetsAccessTimeToNow
	setsModifyTime := c.ModifyTime != nil || c.SetsModifyTimeToNow
	isImpliedByTruncate := c.Size != nil && c.SetsModifyTimeToNow
	switch {
	case !setsAccessTime && (!setsModifyTime || isImpliedByTruncate), credentials.actsAsOwner(access):
		return nil
	case c.SetsAccessTimeToNow && c.SetsModifyTimeToNow:
		return credentials.checkPermission(access, MayWrite)
	default:
		return credentials.checkOwner(access)
	}
}

func appendTimeChange(changes []*wire.FieldChange, fieldIndex uint32, value *time.Time, setsToNow bool) []*wire.FieldChange {
	switch {
	case setsToNow:
		return append(changes, kvclient.SetFieldToTimestamp(fieldIndex))
	case value == nil:
		return changes
	case value.Unix() >= 0 && value.Before(time.Unix(0, 0)): // time.Unix has overflowed, which the method Unix undoes.
		return append(changes, kvclient.SetField(fieldIndex, math.MaxInt64))
	case value.Before(time.Unix(0, math.MinInt64)):
		return append(changes, kvclient.SetField(fieldIndex, math.MinInt64))
	case value.After(time.Unix(0, math.MaxInt64)):
		return append(changes, kvclient.SetField(fieldIndex, math.MaxInt64))
	default:
		return append(changes, kvclient.SetField(fieldIndex, value.UnixNano()))
	}
}
