package fs

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/acl"
)

// Credentials identifies the caller. The zero value is the superuser, who
// passes every permission check.
type Credentials struct {
	UserID  uint32
	GroupID uint32
	// Umask holds the permission bits that a new inode lacks, unless its directory has a default ACL.
	Umask uint32
	// ProtectsSymlinks makes a path obey the rule of fs.protected_symlinks.
	ProtectsSymlinks bool
	// ListGroups returns the supplementary groups, and may be nil. It is called
	// only when they decide a check, because they can be costly to obtain.
	ListGroups func() []uint32
	// HasCapability reports whether the caller has a CAP_* capability in scope. It too is called
	// only when it decides a check. If it is nil, user 0 has every capability and other users have none.
	HasCapability func(capability int, scope CapabilityScope) bool
	// ConfirmCheck may be nil. It precedes each check of a change whose result can depend on the two functions above, and can fail the call.
	ConfirmCheck func(CheckedState) error
	// GetProcessID may be nil. It returns the caller's Lock.ProcessID, or 0 for any process. A change of
	// the size or the attributes of an inode then fails if that process has lost a record lock that fences the inode.
	GetProcessID func() uint32
}

// CheckedState is what a permission check uses of an inode. Of Mode, that is only ModeMask.
type CheckedState struct {
	Inode                           uint64
	Mode, ModeMask, UserID, GroupID uint32
	ACL                             acl.Extension
}

func (c Credentials) confirmCheck(access accessRecord, modeMask uint32) error {
	if c.ConfirmCheck == nil {
		return nil
	}
	return c.ConfirmCheck(CheckedState{access.inode, access.mode, modeMask, access.userID, access.groupID, access.acls.Access})
}

// CapabilityScope holds the IDs that a caller's user namespace must map for a capability
// in it to count. The zero value requires the capability outside any user namespace.
type CapabilityScope struct{ UserID, GroupID *uint32 }

func (r accessRecord) getScope() CapabilityScope {
	return CapabilityScope{UserID: new(r.userID), GroupID: new(r.groupID)}
}

// GetProcessCredentials returns the effective IDs and the groups of this process, and fs.protected_symlinks of its machine.
func GetProcessCredentials() (Credentials, error) {
	groups, err := os.Getgroups()
	groupIDs := make([]uint32, len(groups))
	for index, group := range groups {
		groupIDs[index] = uint32(group)
	}
	setting, _ := os.ReadFile("/proc/sys/fs/protected_symlinks") // An unreadable one counts as on, which most distributions set.
	return Credentials{
		ProtectsSymlinks: string(setting) != "0\n",
		UserID:           uint32(os.Geteuid()),
		GroupID:          uint32(os.Getegid()),
		ListGroups:       func() []uint32 { return groupIDs },
	}, err
}

// The bits of a permission mask, as in access(2).
const (
	MayExecute uint32 = 1 << iota
	MayWrite
	MayRead
)

func (c Credentials) isCapable(capability int, scope CapabilityScope) bool {
	if c.HasCapability == nil {
		return c.UserID == 0
	}
	return c.HasCapability(capability, scope)
}

// clearsPrivilegeBits reports whether the caller's writes clear set-user-ID and set-group-ID.
func (c Credentials) clearsPrivilegeBits() bool {
	return !c.isCapable(unix.CAP_FSETID, CapabilityScope{})
}

func (c Credentials) isAdministrator() bool {
	return c.isCapable(unix.CAP_SYS_ADMIN, CapabilityScope{})
}

func (c Credentials) isMember(groupID uint32) bool {
	return c.GroupID == groupID || c.ListGroups != nil && slices.Contains(c.ListGroups(), groupID)
}

func (c Credentials) actsAsOwner(access accessRecord) bool {
	return c.UserID == access.userID || c.isCapable(unix.CAP_FOWNER, CapabilityScope{UserID: new(access.userID)})
}

// maySetGroupIDBit reports whether the caller may leave set-group-ID on a file with the group of access.
func (c Credentials) maySetGroupIDBit(access accessRecord) bool {
	return c.isMember(access.groupID) || c.isCapable(unix.CAP_FSETID, access.getScope())
}

func (c Credentials) hasPermission(access accessRecord, mask uint32) bool {
	const anyExecuteBit = 0o111
	executesFile := mask&MayExecute != 0 && !access.isDirectory()
	switch {
	case c.isPermittedByIdentity(access, mask):
		return true
	case executesFile && access.mode&anyExecuteBit == 0:
		return false
	}
	return c.isCapable(unix.CAP_DAC_OVERRIDE, access.getScope()) ||
		mask&MayWrite == 0 && !executesFile && c.isCapable(unix.CAP_DAC_READ_SEARCH, access.getScope())
}

func (c Credentials) isPermittedByIdentity(access accessRecord, mask uint32) bool {
	if c.UserID == access.userID {
		return (access.mode>>6)&mask == mask
	}
	if extension := access.acls.Access; extension.IsEffective(access.mode) {
		return extension.IsPermitted(acl.Caller{UserID: c.UserID, IsMember: c.isMember}, mask, access.mode, access.groupID)
	}
	allowsGroup, allowsOthers := (access.mode>>3)&mask == mask, access.mode&mask == mask
	if allowsGroup != allowsOthers && c.isMember(access.groupID) {
		return allowsGroup
	}
	return allowsOthers
}

// isPermittedInAnyGroups is isPermittedByIdentity whatever the supplementary groups.
func (c Credentials) isPermittedInAnyGroups(access accessRecord, mask uint32) bool {
	requiredBits := mask<<3 | mask
	if c.UserID == access.userID {
		requiredBits = mask << 6
	} else if access.acls.Access != "" {
		return access.acls.Access.GetPublicPermissions(access.mode)&mask == mask
	} else if c.GroupID == access.groupID {
		requiredBits = mask << 3
	}
	return access.mode&requiredBits == requiredBits
}

func (c Credentials) checkPermission(access accessRecord, mask uint32) error {
	if access.isImmutable && mask&MayWrite != 0 {
		return newImmutableError(access.inode)
	}
	if c.isPermittedInAnyGroups(access, mask) {
		return nil
	}
	modeMask := mask<<6 | mask<<3 | mask
	if access.acls.Access != "" {
		modeMask |= syscall.S_IRWXG // These bits decide whether the ACL is effective.
	}
	if err := c.confirmCheck(access, modeMask); err != nil {
		return err
	}
	if c.hasPermission(access, mask) {
		return nil
	}
	return fmt.Errorf("user %d lacks permission %#o on inode %#x with mode %#o: %w",
		c.UserID, mask, access.inode, access.mode, syscall.EACCES)
}

func (c Credentials) checkOwner(access accessRecord) error {
	if c.actsAsOwner(access) {
		return nil
	}
	return c.newOwnerError(access)
}

// isRestrictedIn reports whether the sticky bit of directory makes checkStickyOwner apply to its entries.
func (c Credentials) isRestrictedIn(directory accessRecord) bool {
	return directory.mode&syscall.S_ISVTX != 0 && c.UserID != directory.userID
}

// checkStickyOwner is checkOwner for a removal from a sticky directory, where CAP_FOWNER must cover the group too.
func (c Credentials) checkStickyOwner(directory, access accessRecord) error {
	if c.UserID == access.userID {
		return nil
	}
	if err := cmp.Or(c.confirmCheck(directory, syscall.S_ISVTX), c.confirmCheck(access, 0)); err != nil || c.isCapable(unix.CAP_FOWNER, access.getScope()) {
		return err
	}
	return c.newOwnerError(access)
}

func (c Credentials) newOwnerError(access accessRecord) error {
	return fmt.Errorf("user %d does not own inode %#x: %w", c.UserID, access.inode, syscall.EPERM)
}
