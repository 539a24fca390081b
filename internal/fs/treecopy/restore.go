package treecopy

// A restore is a copy with Options.KeepsNewer from a snapshot of its destination. It only creates
// missing names, because a modification time does not tell whether a file was written after the snapshot.

import (
	"context"
	"errors"
	"os"
	"regexp"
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

// compareAncestors reports whether source, which is in a snapshot, is the inode of destination or has its path below a
// common directory. It also returns the restriction by the directories between that one and destination.
func compareAncestors(ctx context.Context, source, destination Location) (isRestore bool, _ *restriction, _ error) {
	nextSource, nextDestination := source.walkAncestors(), destination.walkAncestors()
	var recreated []task
	for level := 0; ; level++ {
		former, sourceErr := nextSource(ctx)
		current, err := nextDestination(ctx)
		if err = errors.Join(sourceErr, err); err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, os.ErrPermission) {
			return false, nil, err
		}
		if former.origin.IsSnapshotOf(current.origin) {
			break
		}
		isSameName := false
		if former.origin.IsInSnapshot && (level == 0 || current.origin.Inode != 0) {
			formerName, sourceErr := former.findName(ctx)
			currentName, err := current.findName(ctx)
			if err = errors.Join(sourceErr, err); err != nil {
				return false, nil, err
			}
			isSameName = formerName == currentName && formerName != ""
		}
		if !isSameName {
			// A bind mount hides the common directory, so the paths must do.
			if isSamePath, err := hasSameClusterPath(ctx, source, destination); err != nil || !isSamePath {
				return false, nil, err
			}
			break
		}
		if level > 0 {
			recreated = append(recreated, task{source: &entry{Attributes: former.attributes}, existing: &entry{Attributes: current.attributes}})
		}
	}
	var inherited *restriction
	for _, t := range slices.Backward(recreated) {
		t.restriction = inherited
		inherited = computeRestriction(t)
	}
	return true, inherited, nil
}

// hasSameClusterPath reports whether source, without the components that name its snapshot, has the path of destination in the same cluster.
func hasSameClusterPath(ctx context.Context, source, destination Location) (bool, error) {
	if !source.isLocal && !destination.isLocal { // Nothing hides their ancestors.
		return false, nil
	}
	destinationRoot, destinationPath, err := destination.findClusterPath(ctx)
	if err != nil || destinationPath == "" {
		return false, err
	}
	sourceRoot, sourcePath, err := source.findClusterPath(ctx)
	return snapshotComponents.ReplaceAllString(sourcePath, "") == destinationPath && sourceRoot.IsSnapshotOf(destinationRoot), err
}

var snapshotComponents = regexp.MustCompile("/" + regexp.QuoteMeta(fs.SnapshotDirectoryName) + "/[^/]+")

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
