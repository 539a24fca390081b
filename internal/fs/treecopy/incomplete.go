package treecopy

// A repetition with Options.KeepsNewer must complete what an interrupted copy has left, and change nothing of a user's.
// An incomplete entry therefore has a marker: an access time, which the call that sets the final times removes.
//
// Any user can choose incompleteDirectoryMode, so a directory of Nereid needs the marker too. On another
// filesystem a listing can change the access time, so the mode alone decides there.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// incompleteAccessTime fits a 32-bit time_t. The mount option relatime keeps an access time that is in the future.
var incompleteAccessTime = time.Unix(2_100_000_000, 1700)

func hasIncompleteMarker(attributes *fs.Attributes) bool {
	return attributes.AccessTime.Equal(incompleteAccessTime)
}

// hasIncompleteMode ignores the bits of the owner, which a default ACL or the umask can remove from a new directory.
func (e *entry) hasIncompleteMode() bool {
	return e.IsDirectory() && e.Mode&(syscall.S_ISVTX|0o777)|syscall.S_IRWXU == incompleteDirectoryMode
}

// isIncompleteDirectory reports whether a copy has yet to give t.existing its metadata, which has expectedMode.
func isIncompleteDirectory(ctx context.Context, t task, expectedMode uint32) (bool, error) {
	if hasIncompleteMarker(t.existing.Attributes) && t.existing.Mode == expectedMode { // Through a mount, the times follow the mode in another call.
		return true, nil
	}
	if hasMode := t.existing.hasIncompleteMode(); !hasMode || t.isParentIncomplete || hasIncompleteMarker(t.existing.Attributes) {
		return hasMode, nil
	}
	isInNereid, err := t.destinationParent.isInNereid(ctx)
	return !isInNereid, err
}

// markDirectory gives child the marker if it is in Nereid.
func markDirectory(ctx context.Context, parent writableDirectory, child *entry) error {
	if hasIncompleteMarker(child.Attributes) {
		return nil
	}
	if isInNereid, err := parent.isInNereid(ctx); err != nil || !isInNereid {
		return err
	}
	return editInode(ctx, parent, child, func(ctx context.Context, destination writableInode) error {
		return destination.setAttributes(ctx, fs.AttributeChanges{AccessTime: &incompleteAccessTime})
	})
}

// getTemporaryDirectoryName is the same in each copy by one user, so that a repetition takes over the directory of a killed one.
func getTemporaryDirectoryName(name string) string {
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf(".nereid-cp-directory-%d-%x", os.Geteuid(), digest[:8])
}

// createDirectory returns a directory for which isIncompleteDirectory holds, or EEXIST.
func createDirectory(ctx context.Context, t task) (*entry, error) {
	parent := t.destinationParent
	if !t.isParentIncomplete {
		if isInNereid, err := parent.isInNereid(ctx); err != nil {
			return nil, err
		} else if isInNereid {
			return createMarkedDirectory(ctx, t)
		}
	}
	if err := t.changeParent(func() error { return parent.makeDirectory(ctx, t.name) }); err != nil {
		return nil, err
	}
	return parent.findEntry(ctx, t.name)
}

// createMarkedDirectory uses a temporary name, because mkdir(2) sets no time. Concurrent copies share that name.
func createMarkedDirectory(ctx context.Context, t task) (*entry, error) {
	parent, temporaryName := t.destinationParent, getTemporaryDirectoryName(t.name)
	if err := t.changeParent(func() error { return parent.makeDirectory(ctx, temporaryName) }); err != nil && !errors.Is(err, syscall.EEXIST) {
		return nil, err
	}
	created, err := parent.findEntry(ctx, temporaryName)
	if err != nil {
		return nil, convertDestinationError(err)
	}
	// The lookup can have raced with the rename, and have returned the attributes from after it.
	if !created.hasIncompleteMode() || created.UserID != uint32(os.Geteuid()) {
		return nil, fmt.Errorf("%q is not the temporary directory of a copy by this user: %w", temporaryName, errDestinationChanged)
	}
	if err = markDirectory(ctx, parent, created); err == nil {
		err = t.changeParent(func() error { return parent.renameDirectory(ctx, temporaryName, t.name) })
	}
	if errors.Is(err, syscall.EEXIST) {
		err = removeTemporaryDirectory(ctx, t)
	}
	if err != nil && !errors.Is(convertDestinationError(err), errDestinationChanged) {
		return nil, err
	}
	// If another copy has renamed created, the marker can have followed its completion, so this copy completes it too.
	named, err := parent.findEntry(ctx, t.name)
	if err == nil && !named.isSameInode(created) {
		err = syscall.EEXIST
	}
	return named, convertDestinationError(err)
}

// removeTemporaryDirectory takes a task whose name exists.
func removeTemporaryDirectory(ctx context.Context, t task) error {
	temporaryName := getTemporaryDirectoryName(t.name)
	err := t.changeParent(func() error { return t.destinationParent.removeDirectory(ctx, temporaryName) })
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("remove temporary directory %q: %w", temporaryName, err)
	}
	return nil
}
