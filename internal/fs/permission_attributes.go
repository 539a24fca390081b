package fs

import "syscall"

// CheckAccess fails with EACCES unless the caller has every permission in mask on each of inodes.
func (c Credentials) CheckAccess(mask uint32, inodes ...*Attributes) error {
	for _, attributes := range inodes {
		if err := c.checkPermission(attributes.getAccess(), mask); err != nil {
			return err
		}
	}
	return nil
}

// CheckReadOpen applies the rules of open(2) with O_RDONLY.
func (c Credentials) CheckReadOpen(attributes *Attributes) error {
	return checkOpen(c, attributes.getAccess(), syscall.O_RDONLY)
}

// getAccess omits the target of a symbolic link.
func (a *Attributes) getAccess() accessRecord {
	return accessRecord{inode: a.Inode, mode: a.Mode, userID: a.UserID, groupID: a.GroupID, device: a.Device, parent: a.Parent, acls: a.ACLs}
}
