package snapshotdiff

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
)

// maxTaskCount bounds the directories and files that are compared at once.
const maxTaskCount = 32

// Kind tells how a path has changed.
type Kind string

// The kinds of changes.
const (
	// Added means that only the new snapshot has the path.
	Added Kind = "added"
	// Removed means that only the old snapshot has the path. A change of the type is a removal and an addition.
	Removed Kind = "removed"
	// Modified means that the path has other bytes, or another inode.
	Modified Kind = "modified"
	// Metadata means that only attributes have changed, which for a directory includes the inode.
	Metadata Kind = "metadata"
	// Renamed means that the path has the inode and the bytes that OldPath had, and no longer has.
	Renamed Kind = "renamed"
)

// Change describes one path, which is relative to the compared directory.
type Change struct {
	Kind    Kind
	Path    string
	OldPath string
	// Old and New describe Path in each snapshot. One of them may be nil.
	Old, New *fs.Attributes
}

// GetAttributes returns the latest attributes of the path.
func (c *Change) GetAttributes() *fs.Attributes { return cmp.Or(c.New, c.Old) }

// Comparison selects what ListChanges compares.
type Comparison struct {
	Old, New *fs.Snapshot
	// Credentials must permit listing every directory.
	Credentials fs.Credentials
}

// ListChanges returns the changes at and below root, sorted by path. A removal precedes an addition of the same path.
func (c Comparison) ListChanges(ctx context.Context, root string) ([]*Change, error) {
	var roots versions
	for index, snapshot := range c.listSnapshots() {
		attributes, err := snapshot.ResolvePath(ctx, c.Credentials, fs.RootInode, root, true)
		if err != nil && !errors.Is(err, syscall.ENOENT) {
			return nil, fmt.Errorf("look up %q in snapshot %q: %w", root, snapshot.Name, err)
		}
		roots[index] = attributes
	}
	if roots == (versions{}) {
		return nil, fmt.Errorf("neither snapshot has %q: %w", root, syscall.ENOENT)
	}
	tasks, walkContext := errgroup.WithContext(ctx)
	tasks.SetLimit(maxTaskCount)
	w := &walker{Comparison: c, tasks: tasks}
	tasks.Go(func() error { return w.comparePath(walkContext, ".", roots) })
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(w.changes, func(a, b *Change) int { return cmp.Compare(a.Path, b.Path) })
	return c.joinRenames(ctx, w.changes)
}

func (c Comparison) listSnapshots() [2]*fs.Snapshot { return [2]*fs.Snapshot{c.Old, c.New} }

// hasSameBytes compares two versions of one inode.
func (c Comparison) hasSameBytes(ctx context.Context, oldVersion, newVersion *fs.Attributes) (bool, error) {
	if !oldVersion.IsRegular() || hasSameAttributes(oldVersion, newVersion) {
		return true, nil
	}
	return c.Old.NewReader(oldVersion).HasSameBytes(ctx, c.New.NewReader(newVersion))
}

// hasSameAttributes ignores what maintenance changes.
func hasSameAttributes(oldVersion, newVersion *fs.Attributes) bool {
	expected := *oldVersion
	expected.Version, expected.AllocatedBytes = newVersion.Version, newVersion.AllocatedBytes
	return expected == *newVersion
}

// versions holds the old and the new attributes at one path, or nil where it is absent.
type versions [2]*fs.Attributes

func isDirectory(attributes *fs.Attributes) bool {
	return attributes != nil && attributes.IsDirectory()
}

type walker struct {
	Comparison
	tasks *errgroup.Group

	mutex   sync.Mutex
	changes []*Change
}

func (w *walker) comparePath(ctx context.Context, filePath string, pair versions) error {
	changes, err := w.classifyPath(ctx, filePath, pair[0], pair[1])
	if err != nil {
		return fmt.Errorf("compare %q: %w", filePath, err)
	}
	w.mutex.Lock()
	w.changes = append(w.changes, changes...)
	w.mutex.Unlock()
	if !slices.ContainsFunc(pair[:], isDirectory) {
		return nil
	}
	children, err := w.listChildren(ctx, pair)
	if err != nil {
		return fmt.Errorf("list %q: %w", filePath, err)
	}
	for name, child := range children {
		compareChild := func() error { return w.comparePath(ctx, path.Join(filePath, name), child) }
		if !w.tasks.TryGo(compareChild) {
			if err := compareChild(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *walker) classifyPath(ctx context.Context, filePath string, oldVersion, newVersion *fs.Attributes) (changes []*Change, _ error) {
	if oldVersion == nil || newVersion == nil || oldVersion.Mode&syscall.S_IFMT != newVersion.Mode&syscall.S_IFMT {
		if oldVersion != nil {
			changes = append(changes, &Change{Kind: Removed, Path: filePath, Old: oldVersion})
		}
		if newVersion != nil {
			changes = append(changes, &Change{Kind: Added, Path: filePath, New: newVersion})
		}
		return changes, nil
	}
	if hasSameAttributes(oldVersion, newVersion) {
		return nil, nil
	}
	change := &Change{Kind: Modified, Path: filePath, Old: oldVersion, New: newVersion}
	if oldVersion.IsDirectory() || oldVersion.Inode == newVersion.Inode {
		if hasSameBytes, err := w.hasSameBytes(ctx, oldVersion, newVersion); err != nil {
			return nil, err
		} else if hasSameBytes {
			change.Kind = Metadata
		}
	}
	return []*Change{change}, nil
}

func (w *walker) listChildren(ctx context.Context, directories versions) (map[string]versions, error) {
	children := map[string]versions{}
	for snapshotIndex, snapshot := range w.listSnapshots() {
		directory := directories[snapshotIndex]
		if !isDirectory(directory) {
			continue
		}
		if err := w.Credentials.CheckAccess(fs.MayRead|fs.MayExecute, directory); err != nil {
			return nil, err
		}
		entries, err := snapshot.ListEntries(ctx, directory.Inode)
		if err != nil {
			return nil, err
		}
		attributes, err := snapshot.ListAttributes(ctx, fs.ListInodes(entries))
		if err != nil {
			return nil, err
		}
		for index, entry := range entries {
			if attributes[index] == nil {
				return nil, fmt.Errorf("snapshot %q lacks the inode of entry %q: %w", snapshot.Name, entry.Name, syscall.EIO)
			}
			child := children[entry.Name]
			child[snapshotIndex] = attributes[index]
			children[entry.Name] = child
		}
	}
	return children, nil
}
