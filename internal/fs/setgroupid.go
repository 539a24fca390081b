package fs

import (
	"context"
	"syscall"
)

// clearPrivilegeBits returns r after a change of its bytes by a caller without CAP_FSETID.
func (r accessRecord) clearPrivilegeBits(credentials Credentials) accessRecord {
	r.mode &^= r.getPrivilegeBits()
	if r.mode&syscall.S_ISGID != 0 && !credentials.maySetGroupIDBit(r) {
		r.mode &^= syscall.S_ISGID
	}
	return r
}

// ClearPrivilegeBits must precede a change of the bytes of a file with set-group-ID that its group may not execute.
// The change itself keeps that bit, because its removal depends on the groups of the caller.
func (file *File) ClearPrivilegeBits(ctx context.Context, credentials Credentials) error {
	if err := file.checkWritable(); err != nil || !credentials.clearsPrivilegeBits() {
		return err
	}
	inode := file.GetInode()
	attributes, err := file.fileSystem.GetAttributes(ctx, inode)
	if err != nil || attributes.Mode&syscall.S_ISGID == 0 || credentials.isMember(attributes.GroupID) {
		return err
	}
	_, err = file.fileSystem.runTransaction(ctx, inode, func(a *attempt) error {
		access, err := a.getAccess(inode)
		if err == nil {
			a.putAccess(access.clearPrivilegeBits(credentials))
			a.addMutations(buildStatUpdate(inode))
		}
		return err
	})
	return err
}
