package treecopy

// A restore is a copy with Options.KeepsNewer from a snapshot of its destination. It only creates
// missing names, because a modification time does not tell whether a file was written after the snapshot.

import (
	"context"
	"errors"
	"os"
	"path"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

func getOrigin(ctx context.Context, parent directory, child *entry) (fs.Origin, error) {
	opened, err := parent.openInode(ctx, child)
	if err != nil {
		return fs.Origin{}, err
	}
	defer opened.close()
	return opened.getOrigin(ctx)
}

// isSnapshotOf reports whether l is in a snapshot, and is the inode of destination or has its path below a common directory.
func (l Location) isSnapshotOf(ctx context.Context, destination Location) (bool, error) {
	for level, sourcePath, destinationPath := 0, l.path, destination.path; ; level++ {
		sourceOrigin, sourceErr := l.getAncestorOrigin(ctx, level)
		if sourceErr == nil && !sourceOrigin.IsInSnapshot {
			return false, nil
		}
		destinationOrigin, err := destination.getAncestorOrigin(ctx, level)
		if err = errors.Join(sourceErr, err); err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, os.ErrPermission) {
			return false, err
		}
		if sourceOrigin.IsSnapshotOf(destinationOrigin) {
			return true, nil
		} else if sourcePath == "/" || path.Base(sourcePath) != path.Base(destinationPath) {
			return false, nil
		}
		sourcePath, destinationPath = path.Dir(sourcePath), path.Dir(destinationPath)
	}
}

// isSnapshotOfExisting reports whether t.source is the inode of t.existing in a snapshot.
func isSnapshotOfExisting(ctx context.Context, t task) (bool, error) {
	source, err := getOrigin(ctx, t.sourceParent, t.source)
	if err != nil {
		return false, markSourceError(err)
	}
	existing, err := getOrigin(ctx, t.destinationParent, t.existing)
	return source.IsSnapshotOf(existing), err
}

// detectRestore takes the task of an existing directory. If that is its own source, also one that was moved, it sets t.isRestore.
func (c *copier) detectRestore(ctx context.Context, t *task) (isSameDirectory bool, err error) {
	if c.KeepsNewer && c.sourceOrigin.IsInSnapshot {
		isSameDirectory, err = isSnapshotOfExisting(ctx, *t)
		t.isRestore = t.isRestore || isSameDirectory
	}
	return isSameDirectory, err
}

// restriction keeps restored entries from the users whom a directory of the snapshot excluded, and whom
// the directory that has since taken its name admits. That one must not change, so the entries lose permissions instead.
type restriction struct {
	// admittedGroupID is nil unless the members of that group could reach the entries.
	admittedGroupID *uint32
}

// restrictMode returns the mode of e under r, which may be nil.
func (r *restriction) restrictMode(e *entry) uint32 {
	switch {
	case r == nil || e.IsSymlink():
		return e.Mode
	case r.admittedGroupID != nil && *r.admittedGroupID == e.GroupID && e.ACLs.Access == "":
		return e.Mode &^ syscall.S_IRWXO
	default:
		return e.Mode &^ (syscall.S_IRWXG | syscall.S_IRWXO)
	}
}

// computeRestriction returns the restriction for the entries of t.existing, which is another directory than t.source.
func computeRestriction(t task) *restriction {
	inherited := t.restriction
	if isOwnerAdmitted(t) && inherited.restrictMode(t.existing) == t.existing.Mode {
		inherited = nil
	}
	isPublic := t.source.getPublicPermissions()&syscall.S_IXOTH != 0
	if isPublic || isOwnerAdmitted(t) && computeExcessReaderBits(t)&(syscall.S_IXGRP|syscall.S_IXOTH) == 0 {
		return inherited
	}
	isGroupAdmitted := t.source.ACLs.Access == "" && inherited.restrictMode(t.source)&syscall.S_IXGRP != 0
	if isGroupAdmitted {
		return &restriction{admittedGroupID: &t.source.GroupID}
	}
	return &restriction{}
}
