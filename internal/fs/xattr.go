package fs

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The namespaces of extended attributes. Of "system.", only the two ACLs exist (acl.go).
const (
	userXattrPrefix     = "user."
	trustedXattrPrefix  = "trusted."
	securityXattrPrefix = "security."
)

// selinuxXattrName is not supported, because the kernel labels a FUSE mount as a
// whole. On EOPNOTSUPP, ls -l stops asking for the label of each file.
const selinuxXattrName = "security.selinux"

func validateXattrName(name string) error {
	if name == "" || len(name) > MaxXattrNameLength {
		return fmt.Errorf("attribute name has %d bytes, expected 1 to %d: %w", len(name), MaxXattrNameLength, syscall.ERANGE)
	}
	if name == selinuxXattrName {
		return fmt.Errorf("attribute %q: %w", name, syscall.EOPNOTSUPP)
	}
	for _, prefix := range []string{userXattrPrefix, trustedXattrPrefix, securityXattrPrefix} {
		if name == prefix || strings.Contains(name, "\x00") {
			return fmt.Errorf("attribute name %q is not valid: %w", name, syscall.EINVAL)
		}
		if strings.HasPrefix(name, prefix) || acl.IsName(name) {
			return nil
		}
	}
	return fmt.Errorf("namespace of attribute %q: %w", name, syscall.EOPNOTSUPP)
}

func validateXattrLength(length int) error {
	if length > MaxXattrValueLength {
		return fmt.Errorf("attribute value of %d bytes exceeds %d: %w", length, MaxXattrValueLength, syscall.E2BIG)
	}
	return nil
}

// checkXattrPermission applies the rules of xattr(7). mask is MayRead or MayWrite.
func (c Credentials) checkXattrPermission(access accessRecord, name string, mask uint32) error {
	var isAllowed bool
	switch {
	case strings.HasPrefix(name, trustedXattrPrefix):
		isAllowed = c.isAdministrator()
	case strings.HasPrefix(name, securityXattrPrefix):
		isAllowed = c.isAdministrator() || mask == MayRead
	case access.isDirectory() && mask == MayWrite && c.isRestrictedIn(access) && !c.actsAsOwner(access):
	case access.isDirectory() || access.getType() == syscall.S_IFREG:
		return c.checkPermission(access, mask)
	}
	switch {
	case isAllowed:
		return nil
	case mask == MayRead:
		return newXattrError(access.inode, name, syscall.ENODATA)
	default:
		return newXattrError(access.inode, name, syscall.EPERM)
	}
}

func newXattrError(inode uint64, name string, errno syscall.Errno) error {
	return fmt.Errorf("attribute %q of inode %#x: %w", name, inode, errno)
}

// isXattrSet reports whether the value of an attribute's key, which may be nil, holds the attribute.
func isXattrSet(value *wire.Value) bool {
	return value != nil && value.GetField(schema.XattrFieldIsRemoved) == 0
}

// buildCapabilityRemoval accompanies a change of the bytes of inode. The kernel omits that step for a direct write.
func buildCapabilityRemoval(inode uint64) *wire.Operation {
	return kvclient.Update(inode, schema.CapabilityKey(), kvclient.SetField(schema.XattrFieldIsRemoved, 1)).WithGuards(kvclient.Exists())
}

// hasNoXattrs reports whether a read lease shows that inode is alive and has no extended attribute, apart from ACLs.
func (f *FileSystem) hasNoXattrs(inode uint64) bool {
	var stat [1]*wire.Value
	return f.kv.GetLeased(inode, stat[:], schema.StatKey()) && stat[0] != nil && stat[0].GetField(schema.StatFieldXattrCount) == 0
}

// GetXattr returns the value of an extended attribute, or ENODATA.
func (f *FileSystem) GetXattr(ctx context.Context, credentials Credentials, inode uint64, name string) ([]byte, error) {
	if err := validateXattrName(name); err != nil {
		return nil, err
	}
	if acl.IsName(name) {
		access, _, err := f.readWithAccess(ctx, inode)
		if err != nil {
			return nil, err
		}
		return access.getACL(name)
	}
	if f.hasNoXattrs(inode) && !strings.HasPrefix(name, userXattrPrefix) {
		// The kernel asks for security.capability before each chown and truncate. No permission applies to it.
		return nil, newXattrError(inode, name, syscall.ENODATA)
	}
	access, results, err := f.readWithAccess(ctx, inode, kvclient.ReadKey(inode, schema.XattrKey(name)))
	if err != nil {
		return nil, err
	}
	return credentials.decodeXattr(access, name, results[0].Value)
}

// decodeXattr returns the attribute in value, which may be nil, if the caller may read it.
func (c Credentials) decodeXattr(access accessRecord, name string, value *wire.Value) ([]byte, error) {
	if acl.IsName(name) {
		return access.getACL(name)
	}
	if err := c.checkXattrPermission(access, name, MayRead); err != nil {
		return nil, err
	}
	if !isXattrSet(value) {
		return nil, newXattrError(access.inode, name, syscall.ENODATA)
	}
	return bytes.Clone(value.Data), nil
}

func (c Credentials) listVisibleXattrs(rows []*wire.Row) (names []string) {
	for _, row := range rows {
		if name := schema.ParseName(row.Key); isXattrSet(row.Value) && (c.isAdministrator() || !strings.HasPrefix(name, trustedXattrPrefix)) {
			names = append(names, name)
		}
	}
	return names
}

// ListXattrs returns the names of the extended attributes that the caller may see, in byte order.
func (f *FileSystem) ListXattrs(ctx context.Context, credentials Credentials, inode uint64) ([]string, error) {
	var access [1]*wire.Value
	if f.hasNoXattrs(inode) && f.kv.GetLeased(inode, access[:], schema.AccessKey()) {
		return decodeAccess(inode, access[0]).acls.listNames(), nil
	}
	return listXattrs(ctx, f.kv.Read, credentials, inode)
}

func listXattrs(ctx context.Context, read kvclient.ReadFunc, credentials Credentials, inode uint64) (names []string, _ error) {
	for startKey := schema.XattrPrefix(); ; {
		results, err := read(ctx, kvclient.ScanKeys(inode, startKey, wire.GetPrefixEnd(schema.XattrPrefix()), MaxXattrCount), kvclient.ReadKey(inode, schema.AccessKey()))
		if err != nil {
			return nil, err
		}
		if names = append(names, credentials.listVisibleXattrs(results[0].Rows)...); !results[0].IsTruncated {
			names = append(names, decodeAccess(inode, results[1].Value).acls.listNames()...)
			slices.Sort(names)
			return names, nil
		}
		startKey = getKeyAfter(results[0].Rows)
	}
}

// SetXattr sets an extended attribute. flags may hold XATTR_CREATE and XATTR_REPLACE.
func (f *FileSystem) SetXattr(ctx context.Context, credentials Credentials, inode uint64, name string, value []byte, flags uint32) error {
	if flags&^(unix.XATTR_CREATE|unix.XATTR_REPLACE) != 0 {
		return fmt.Errorf("setxattr flags %#x are not supported: %w", flags, syscall.EINVAL)
	}
	if err := validateXattrLength(len(value)); err != nil {
		return err
	}
	if acl.IsName(name) {
		return f.setACL(ctx, credentials, inode, name, string(value))
	}
	return f.changeXattr(ctx, credentials, inode, name, func(a *attempt, stored *wire.Value) error {
		var countDelta int64
		switch exists := isXattrSet(stored); {
		case exists && flags&unix.XATTR_CREATE != 0:
			return newXattrError(inode, name, syscall.EEXIST)
		case !exists && flags&unix.XATTR_REPLACE != 0:
			return newXattrError(inode, name, syscall.ENODATA)
		case stored == nil:
			if isBelowLimit, err := a.isStatFieldWithin(inode, schema.StatFieldXattrCount, 0, MaxXattrCount-1); err != nil {
				return err
			} else if !isBelowLimit {
				return fmt.Errorf("inode %#x has %d extended attributes: %w", inode, MaxXattrCount, syscall.ENOSPC)
			}
			countDelta = 1
		}
		a.addMutations(
			kvclient.Put(inode, schema.XattrKey(name), &wire.Value{Data: bytes.Clone(value)}).WithSpaceCheck(),
			buildStatUpdate(inode, kvclient.AddToField(schema.StatFieldXattrCount, countDelta)))
		return nil
	})
}

// RemoveXattr removes an extended attribute, or returns ENODATA.
func (f *FileSystem) RemoveXattr(ctx context.Context, credentials Credentials, inode uint64, name string) error {
	if acl.IsName(name) {
		return f.setACL(ctx, credentials, inode, name, "")
	}
	return f.changeXattr(ctx, credentials, inode, name, func(a *attempt, stored *wire.Value) error {
		if !isXattrSet(stored) {
			return newXattrError(inode, name, syscall.ENODATA)
		}
		a.addMutations(kvclient.Delete(inode, schema.XattrKey(name)), buildStatUpdate(inode, kvclient.AddToField(schema.StatFieldXattrCount, -1)))
		return nil
	})
}

func (f *FileSystem) changeXattr(ctx context.Context, credentials Credentials, inode uint64, name string, plan func(a *attempt, stored *wire.Value) error) error {
	if err := validateXattrName(name); err != nil {
		return err
	}
	key := makeStoreKey(inode, schema.XattrKey(name))
	_, err := f.runFencedTransaction(ctx, credentials, inode, func(a *attempt) error {
		if err := a.loadValues(makeAccessKey(inode), key); err != nil {
			return err
		}
		access, err := a.getAccess(inode)
		if err != nil {
			return err
		}
		if err := credentials.checkXattrPermission(access, name, MayWrite); err != nil {
			return err
		}
		value, err := a.getValue(key)
		if err != nil {
			return err
		}
		return plan(a, value)
	})
	return err
}
