package fs

// Both ACLs of an inode are in its access key, so each lease and each condition on its mode covers them.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ACLSettingLifetime is how long a client may rely on a read that has found ACLs disabled, from the start of that read.
// The setting has no read leases, so EnableACLs returns only after that time.
const ACLSettingLifetime = time.Second

// EnableACLs lets inodes have ACLs. Nothing reverses it, because a snapshot or any file can then have one.
// It is off by default because a mount that enforces ACLs gets one more request for each permission check
// of a user who is not the owner. See journal/design/access-control-lists.md.
func (f *FileSystem) EnableACLs(ctx context.Context, credentials Credentials) error {
	if !credentials.isAdministrator() {
		return fmt.Errorf("user %d is not root, and may not enable ACLs: %w", credentials.UserID, syscall.EPERM)
	}
	if _, err := f.kv.CommitIdempotent(ctx, BuildACLEnabling()); err != nil {
		return err
	}
	clock.Sleep(ctx, ACLSettingLifetime)
	return nil
}

// BuildACLEnabling returns the operation of EnableACLs.
func BuildACLEnabling() *wire.Operation {
	return kvclient.Put(schema.CounterGroup, schema.ACLSettingKey(), &wire.Value{Fields: []int64{1}})
}

// IsACLSettingOperation reports whether operation has the key of BuildACLEnabling.
func IsACLSettingOperation(operation *wire.Operation) bool {
	return operation.GetGroup() == schema.CounterGroup && bytes.Equal(operation.GetKey(), schema.ACLSettingKey())
}

// AreACLsEnabled reports whether any client has called EnableACLs.
func (f *FileSystem) AreACLsEnabled(ctx context.Context) (bool, error) {
	if f.cache.areACLsEnabled.Load() {
		return true, nil
	}
	results, err := f.kv.Read(ctx, kvclient.ReadKey(schema.CounterGroup, schema.ACLSettingKey()))
	if err != nil || results[0].Value == nil {
		return false, err
	}
	f.cache.areACLsEnabled.Store(true)
	return true, nil
}

func (f *FileSystem) checkACLsEnabled(ctx context.Context) error {
	if isEnabled, err := f.AreACLsEnabled(ctx); err != nil || isEnabled {
		return err
	}
	return fmt.Errorf("the cluster stores no ACL before 'nereid acl enable': %w", syscall.EOPNOTSUPP)
}

// ACLs are the access control lists of an inode. A symbolic link has none.
type ACLs struct {
	Access acl.Extension
	// Default is empty unless the inode is a directory.
	Default acl.List
}

// encode returns the length of l.Access in two bytes and then both lists, or nothing if both are empty.
func (l ACLs) encode() []byte {
	if l == (ACLs{}) {
		return nil
	}
	return append(append(binary.BigEndian.AppendUint16(nil, uint16(len(l.Access))), l.Access...), l.Default...)
}

func decodeACLs(data []byte) ACLs {
	if len(data) == 0 {
		return ACLs{}
	}
	accessLength, lists := binary.BigEndian.Uint16(data), string(data[2:])
	return ACLs{acl.Extension(lists[:accessLength]), acl.List(lists[accessLength:])}
}

func (l ACLs) listNames() (names []string) {
	if l.Access != "" {
		names = append(names, acl.AccessName)
	}
	if l.Default != "" {
		names = append(names, acl.DefaultName)
	}
	return names
}

// GetACL returns the extended attribute with name, for which acl.IsName holds, or ENODATA.
func (a *Attributes) GetACL(name string) ([]byte, error) { return a.getAccess().getACL(name) }

func (r accessRecord) getACL(name string) ([]byte, error) {
	switch {
	case name == acl.AccessName && r.acls.Access != "":
		return []byte(r.acls.Access.Join(r.mode)), nil
	case name == acl.DefaultName && r.acls.Default != "":
		return []byte(r.acls.Default), nil
	default:
		return nil, newXattrError(r.inode, name, syscall.ENODATA)
	}
}

// setACL removes the ACL with name if value is empty. As on Linux, it does not matter whether that ACL exists.
func (f *FileSystem) setACL(ctx context.Context, credentials Credentials, inode uint64, name, value string) error {
	if err := f.checkACLsEnabled(ctx); err != nil {
		return err
	}
	_, err := f.runFencedTransaction(ctx, credentials, inode, func(a *attempt) error {
		oldAccess, err := a.getAccess(inode)
		if err != nil {
			return err
		}
		access, err := oldAccess.applyACL(credentials, name, value)
		if err != nil {
			return err
		}
		// Like chmod, a revocation must work on a full disk, so it has no space check.
		if access != oldAccess {
			a.putAccess(access)
		}
		a.addMutations(buildStatUpdate(inode))
		return nil
	})
	return err
}

func (r accessRecord) applyACL(credentials Credentials, name, value string) (accessRecord, error) {
	list, err := acl.Parse(value)
	switch {
	case err != nil:
		return r, err
	case r.getType() == syscall.S_IFLNK:
		return r, newXattrError(r.inode, name, syscall.EOPNOTSUPP)
	case name == acl.DefaultName && list != "" && !r.isDirectory():
		return r, newXattrError(r.inode, name, syscall.EACCES)
	case name == acl.DefaultName:
		r.acls.Default = list
	case list == "":
		r.acls.Access = ""
	default:
		var permissionBits uint32
		permissionBits, r.acls.Access = list.Split()
		return (&AttributeChanges{Mode: new(r.mode&^0o777 | permissionBits)}).applyMode(credentials, r)
	}
	return r, credentials.checkOwner(r)
}

// inheritPermissions limits the mode of the new inode r by the default ACL of directory, or else by umask.
func (r accessRecord) inheritPermissions(directory accessRecord, umask uint32) accessRecord {
	if r.getType() == syscall.S_IFLNK {
		return r
	}
	allowedBits := ^umask
	if directory.acls.Default != "" {
		allowedBits, r.acls.Access = directory.acls.Default.Split()
	}
	if r.mode &^= 0o777 &^ allowedBits; r.isDirectory() {
		r.acls.Default = directory.acls.Default
	}
	return r
}

// CheckSearch returns EACCES unless the caller may look up names in the directory with attributes.
func (c Credentials) CheckSearch(attributes *Attributes) error {
	return c.checkPermission(attributes.getAccess(), MayExecute)
}

// IsLimitedByACL reports whether the mode of attributes, without its ACL, would give the caller a permission that it lacks.
func (c Credentials) IsLimitedByACL(attributes *Attributes) bool {
	if attributes.ACLs.Access == "" || c.UserID == attributes.UserID {
		return false
	}
	modePermissions := attributes.Mode
	if c.isMember(attributes.GroupID) {
		modePermissions >>= 3
	}
	return !c.hasPermission(attributes.getAccess(), modePermissions&(MayRead|MayWrite|MayExecute))
}
