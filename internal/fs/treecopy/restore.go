package treecopy

// A restore is a copy with Options.KeepsNewer from a snapshot into the same cluster. It only creates
// missing names, because a modification time does not tell whether a file was written after the snapshot.
// The rule ignores paths: a directory can be created again, and a mount can hide its ancestors.

import (
	"context"
	"errors"
	"os"
	"slices"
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

// getRootOrigin identifies the cluster of child.
func getRootOrigin(ctx context.Context, parent directory, child *entry) (fs.Origin, error) {
	opened, err := parent.openInode(ctx, child)
	if err != nil {
		return fs.Origin{}, err
	}
	defer opened.close()
	return opened.getRootOrigin(ctx)
}

// inspectRestore takes a source that is in a snapshot.
func (c *copier) inspectRestore(ctx context.Context, source, destination Location) (err error) {
	if c.sourceRootOrigin, err = getRootOrigin(ctx, source.parent, c.root.source); err != nil {
		return err
	}
	parent := task{destinationParent: c.root.destinationParent}
	if parent.existing, err = destination.parent.findEntry(ctx, "."); err != nil {
		return err
	}
	if err = c.detectRestore(ctx, &parent); err == nil && parent.isRestore {
		c.root.isRestore = true
		c.root.restriction, err = computeAncestorRestriction(ctx, source, destination)
	}
	return err
}

// computeAncestorRestriction returns the restriction by the directories above destination that have
// taken the names of those above source, which is in a snapshot. It is nil if the paths are known to differ.
func computeAncestorRestriction(ctx context.Context, source, destination Location) (*restriction, error) {
	nextSource, nextDestination := source.walkAncestors(), destination.walkAncestors()
	var recreated []task
	for level := 0; ; level++ {
		former, sourceErr := nextSource(ctx)
		current, err := nextDestination(ctx)
		if err = errors.Join(sourceErr, err); err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, os.ErrPermission) {
			return nil, err
		}
		if former.origin.IsSnapshotOf(current.origin) {
			break
		}
		if !former.origin.IsInSnapshot || level > 0 && current.origin.Inode == 0 {
			return nil, nil
		}
		if level > 0 {
			recreated = append(recreated, task{source: &entry{Attributes: former.attributes}, existing: &entry{Attributes: current.attributes}})
		}
		if former.hidesAncestors || current.hidesAncestors {
			break
		}
		formerName, sourceErr := former.findName(ctx)
		currentName, err := current.findName(ctx)
		if err = errors.Join(sourceErr, err); err != nil || formerName != currentName || formerName == "" {
			return nil, err
		}
	}
	var inherited *restriction
	for _, t := range slices.Backward(recreated) {
		t.restriction = inherited
		inherited = computeRestriction(t)
	}
	return inherited, nil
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

// detectRestore sets t.isRestore if t.existing is in the cluster of the source snapshot.
// Each directory needs it, because a local destination can have a mount below it.
func (c *copier) detectRestore(ctx context.Context, t *task) error {
	if t.isRestore || t.existing == nil || !c.sourceRootOrigin.IsInSnapshot {
		return nil
	}
	root, err := getRootOrigin(ctx, t.destinationParent, t.existing)
	t.isRestore = c.sourceRootOrigin.IsSnapshotOf(root)
	return convertDestinationError(err)
}

// restriction keeps restored entries from the users whom a directory of the snapshot excluded, and whom
// the directory that has since taken its name admits. That one must not change, so the entries lose permissions instead.
type restriction struct {
	// admittedGroupID is nil unless the members of that group could list and reach the entries.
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
	isPublic := t.source.getPublicPermissions()&otherReaderBits == otherReaderBits
	if isPublic || isOwnerAdmitted(t) && computeExcessReaderBits(t) == 0 {
		return inherited
	}
	isGroupAdmitted := t.source.ACLs.Access == "" && inherited.restrictMode(t.source)>>3&otherReaderBits == otherReaderBits
	if isGroupAdmitted {
		return &restriction{admittedGroupID: &t.source.GroupID}
	}
	return &restriction{}
}
