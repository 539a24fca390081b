package snapshotdiff

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// joinRenames turns each change that gains an inode with unchanged bytes into a rename, and drops the removal of its source.
func (c Comparison) joinRenames(ctx context.Context, changes []*Change) ([]*Change, error) {
	sourcesByInode := map[uint64][]*Change{}
	for _, change := range changes {
		if change.Old != nil && change.replacesFile() {
			sourcesByInode[change.Old.Inode] = append(sourcesByInode[change.Old.Inode], change)
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxTaskCount)
	var renamedSources sync.Map
	for _, target := range changes {
		if target.New == nil || !target.replacesFile() || len(sourcesByInode[target.New.Inode]) == 0 {
			continue
		}
		source := sourcesByInode[target.New.Inode][0]
		sourcesByInode[target.New.Inode] = sourcesByInode[target.New.Inode][1:]
		tasks.Go(func() error {
			hasSameBytes, err := c.hasSameBytes(ctx, source.Old, target.New)
			if err != nil {
				return fmt.Errorf("compare %q with %q: %w", source.Path, target.Path, err)
			}
			if hasSameBytes {
				target.Kind, target.OldPath = Renamed, source.Path
				renamedSources.Store(source, nil)
			}
			return nil
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(changes, func(change *Change) bool {
		_, isRenamed := renamedSources.Load(change)
		return isRenamed && change.Kind == Removed
	}), nil
}

// replacesFile reports whether the path gains or loses an inode that is no directory.
func (c *Change) replacesFile() bool {
	keepsInode := c.Old != nil && c.New != nil && c.Old.Inode == c.New.Inode
	return !keepsInode && !c.GetAttributes().IsDirectory()
}

// ListFiles returns the paths that a mirror of the regular files must delete, and the paths that it must then copy. Both are sorted.
func ListFiles(changes []*Change) (removedPaths, changedPaths []string) {
	for _, change := range changes {
		switch {
		case !change.GetAttributes().IsRegular():
		case change.Kind == Removed:
			removedPaths = append(removedPaths, change.Path)
		case change.Kind == Renamed:
			removedPaths, changedPaths = append(removedPaths, change.OldPath), append(changedPaths, change.Path)
		default:
			changedPaths = append(changedPaths, change.Path)
		}
	}
	slices.Sort(removedPaths)
	return slices.DeleteFunc(removedPaths, func(path string) bool {
		_, isReused := slices.BinarySearch(changedPaths, path)
		return isReused
	}), changedPaths
}
