package treecopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// otherReaderBits let other users list and search a directory.
const otherReaderBits = syscall.S_IROTH | syscall.S_IXOTH

func (e *entry) getPublicPermissions() uint32 { return e.ACLs.Access.GetPublicPermissions(e.Mode) }

// computeExcessReaderBits returns the mode bits of t.existing that admit readers whom t.source does not admit.
func computeExcessReaderBits(t task) uint32 {
	allowedBits := t.source.Mode
	if t.existing.GroupID != t.source.GroupID || t.existing.ACLs.Access != t.source.ACLs.Access {
		publicBits := t.source.getPublicPermissions()
		allowedBits = publicBits<<3 | publicBits
	}
	return t.existing.Mode & (otherReaderBits<<3 | otherReaderBits) &^ allowedBits
}

// isOwnerAdmitted reports whether the owner of t.existing, who can always change its mode, may read t.source.
func isOwnerAdmitted(t task) bool {
	return t.existing.UserID == t.source.UserID || t.existing.UserID == 0 || t.source.getPublicPermissions()&otherReaderBits == otherReaderBits
}

// maySetGroupIDBit reports whether a chmod by this process keeps the set-group-ID bit of an inode of groupID.
func maySetGroupIDBit(groupID uint32) bool {
	groupIDs, _ := os.Getgroups() // It cannot fail with a valid buffer.
	return os.Geteuid() == 0 || slices.Contains(append(groupIDs, os.Getegid()), int(groupID))
}

// restrictDirectory makes the destination private to the owner of the source, if it has readers that the source lacks.
func restrictDirectory(ctx context.Context, t task) error {
	isOwnerAllowed := isOwnerAdmitted(t)
	if isOwnerAllowed && computeExcessReaderBits(t) == 0 {
		return nil
	}
	if err := markDirectory(ctx, t.destinationParent, t.existing); err != nil {
		return err
	}
	if err := changeMode(ctx, t, func(uint32) uint32 { return incompleteDirectoryMode }); err != nil || isOwnerAllowed {
		return err
	}
	err := editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
		return destination.setAttributes(ctx, fs.AttributeChanges{UserID: &t.source.UserID, GroupID: &t.source.GroupID})
	})
	if errors.Is(err, syscall.EPERM) { // An unprivileged caller that could change the mode is the owner, and reads the source anyway.
		return nil
	}
	return err
}

// removeExcessReaders is restrictDirectory for a destination that keeps its other metadata.
func removeExcessReaders(ctx context.Context, t task) error {
	if isOwnedByCaller := t.existing.UserID == uint32(syscall.Geteuid()); !isOwnedByCaller && !isOwnerAdmitted(t) {
		return fmt.Errorf("the destination belongs to user %d, expected user %d or root: change its owner first", t.existing.UserID, t.source.UserID)
	}
	excessBits := computeExcessReaderBits(t)
	if excessBits == 0 {
		return nil
	}
	return changeMode(ctx, t, func(mode uint32) uint32 { return mode &^ excessBits })
}
