package fs

import (
	"fmt"
	"os"
	"slices"
	"syscall"
)

// Credentials identifies the caller. The zero value is the superuser, who
// passes every permission check.
type Credentials struct {
	UserID  uint32
	GroupID uint32
	// ListGroups returns the supplementary groups, and may be nil. It is called
	// only when they decide a check, because they can be costly to obtain.
	ListGroups func() []uint32
}

// GetProcessCredentials returns the effective IDs and the groups of this process.
func GetProcessCredentials() (Credentials, error) {
	groups, err := os.Getgroups()
	groupIDs := make([]uint32, len(groups))
	for index, group := range groups {
		groupIDs[index] = uint32(group)
	}
	return Credentials{
		UserID:     uint32(os.Geteuid()),
		GroupID:    uint32(os.Getegid()),
		ListGroups: func() []uint32 { return groupIDs },
	}, err
}

// The bits of a permission mask, as in access(2).
const (
	MayExecute uint32 = 1 << iota
	MayWrite
	MayRead
)

func (c Credentials) isSuperuser() bool { return c.UserID == 0 }

func (c Credentials) isMember(groupID uint32) bool {
	return c.GroupID == groupID || c.ListGroups != nil && slices.Contains(c.ListGroups(), groupID)
}

func (c Credentials) actsAsOwner(access accessRecord) bool {
	return c.isSuperuser() || c.UserID == access.userID
}

// maySetGroupIDBit reports whether the caller may leave set-group-ID on a file of groupID.
func (c Credentials) maySetGroupIDBit(groupID uint32) bool {
	return c.isSuperuser() || c.isMember(groupID)
}

func (c Credentials) hasPermission(access accessRecord, mask uint32) bool {
	const anyExecuteBit = 0o111
	if c.isSuperuser() {
		return mask&MayExecute == 0 || access.isDirectory() || access.mode&anyExecuteBit != 0
	}
	if c.UserID == access.userID {
		return (access.mode>>6)&mask == mask
	}
	allowsGroup, allowsOthers := (access.mode>>3)&mask == mask, access.mode&mask == mask
	if allowsGroup != allowsOthers && c.isMember(access.groupID) {
		return allowsGroup
	}
	return allowsOthers
}

func (c Credentials) checkPermission(access accessRecord, mask uint32) error {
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
	return fmt.Errorf("user %d does not own inode %#x: %w", c.UserID, access.inode, syscall.EPERM)
}

// isRestrictedIn reports whether the sticky bit of directory limits the caller to the entries that it owns.
func (c Credentials) isRestrictedIn(directory accessRecord) bool {
	return directory.mode&syscall.S_ISVTX != 0 && !c.actsAsOwner(directory)
}
