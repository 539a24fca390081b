package acl

// Extension is what an access ACL adds to a mode: a List in which the owner, the mask and others
// have no permissions. It is empty if the mode alone decides.
type Extension string

// Join is the inverse of List.Split. An empty Extension gives the three entries that equal mode.
func (e Extension) Join(mode uint32) List {
	if e == "" {
		return Encode(Entry{Tag: TagOwner, Permissions: mode >> 6 & 7}, Entry{Tag: TagOwningGroup, Permissions: mode >> 3 & 7}, Entry{Tag: TagOther, Permissions: mode & 7})
	}
	var entries []Entry
	for entry := range List(e).iterateEntries() {
		if shift, isInMode := modeShifts[entry.Tag]; isInMode {
			entry.Permissions = mode >> shift & 7
		}
		entries = append(entries, entry)
	}
	return Encode(entries...)
}

// Caller is a user who does not own the inode.
type Caller struct {
	UserID   uint32
	IsMember func(groupID uint32) bool
}

// IsEffective reports whether e decides the access to an inode with mode. Linux ignores an ACL whose mask is empty.
func (e Extension) IsEffective(mode uint32) bool { return e != "" && mode&0o070 != 0 }

// IsPermitted reports whether one entry gives caller all of requested, on an inode with mode and owningGroupID. IsEffective must hold.
func (e Extension) IsPermitted(caller Caller, requested, mode, owningGroupID uint32) bool {
	isInAnyGroup := false
	for entry := range List(e).iterateEntries() {
		isSufficient := entry.Permissions&(mode>>3)&requested == requested
		switch {
		case entry.Tag == TagUser && entry.ID == caller.UserID:
			return isSufficient
		case entry.Tag == TagOwningGroup && caller.IsMember(owningGroupID), entry.Tag == TagGroup && caller.IsMember(entry.ID):
			if isSufficient {
				return true
			}
			isInAnyGroup = true
		}
	}
	return !isInAnyGroup && mode&requested == requested
}

// GetPublicPermissions returns the permissions that every user but the owner has on an inode with mode.
func (e Extension) GetPublicPermissions(mode uint32) uint32 {
	permissions := mode & (mode >> 3) & 7
	for entry := range List(e).iterateEntries() {
		if entry.Tag&(namedTags|TagOwningGroup) != 0 {
			permissions &= entry.Permissions
		}
	}
	return permissions
}
