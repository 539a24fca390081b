package treecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// maxNameAttemptCount bounds the attempts for a name whose destination keeps changing.
const maxNameAttemptCount = 4

var errNameCollision = errors.New("the destination takes this name for another one that it has, as a case-insensitive filesystem does")

func (c *copier) copyDirectory(ctx context.Context, t task) error {
	if t.path != c.root.path && c.isDestinationRoot(t) { // In a second pass, the root of a clone looks like its original.
		return errors.New("the directory is the destination, and cannot be copied into itself")
	}
	expected, err := c.readExpectedMetadata(ctx, t)
	if err != nil {
		return err
	}
	isNew := t.existing == nil
	if isNew {
		if t.existing, err = createDirectory(ctx, t); errors.Is(err, syscall.EEXIST) {
			return errDestinationChanged // Another shard creates it too.
		} else if err != nil {
			return fmt.Errorf("create the directory: %w", err)
		}
	}
	if !t.existing.IsDirectory() {
		return fmt.Errorf("the destination exists: %w", syscall.ENOTDIR)
	}
	if c.destinationRoot == nil {
		c.destinationRoot = t.existing
	}
	if err := c.detectRestore(ctx, &t); err != nil {
		return err
	}
	isSameDirectory := false
	if t.isRestore && !isNew {
		if isSameDirectory, err = isSnapshotOfExisting(ctx, t); err != nil {
			return err
		}
	}
	if t.isIncomplete, err = isIncompleteDirectory(ctx, t, expected.Mode); err != nil {
		return err
	}
	if isSameDirectory || c.KeepsNewer && !t.isIncomplete && !isNew {
		t.isIncomplete = false
		return c.updateEntries(ctx, t, isSameDirectory)
	}
	if t.isIncomplete { // It can outlast the marker of its parent.
		if err := markDirectory(ctx, t.destinationParent, t.existing); err != nil {
			return fmt.Errorf("mark the directory as incomplete: %w", err)
		}
	}
	if t.existing.hasIncompleteMode() && t.existing.Mode&syscall.S_IRWXU != syscall.S_IRWXU {
		if err := changeMode(ctx, t, func(mode uint32) uint32 { return mode | syscall.S_IRWXU }); err != nil {
			return fmt.Errorf("give the owner access to the directory: %w", err)
		}
		t.existing = new(*t.existing)
		t.existing.Attributes = new(*t.existing.Attributes)
		t.existing.Mode |= syscall.S_IRWXU
	}
	t.restriction = nil // expected has it.
	var hasFailedName atomic.Bool
	if err := restrictDirectory(ctx, t); err != nil {
		return fmt.Errorf("restrict the destination to the readers of the source: %w", err)
	}
	if err := c.copyEntries(ctx, t, &hasFailedName, func(mode uint32) uint32 { return mode | syscall.S_IRWXU }); err != nil {
		return err
	}
	if c.deferred.deferDirectory(t.path, &hasFailedName) {
		return nil
	}
	if err := c.checkDirectoryFlag(ctx, t, expected, hasFailedName.Load()); err != nil {
		return err
	}
	expected.isShared = c.ShardCount > 1
	for range c.ShardCount { // Each other shard can make the directory read-only during an attempt.
		if err = editInode(ctx, t.destinationParent, t.existing, expected.applyTo); err == nil || errors.Is(err, kvclient.ErrUnavailable) {
			break
		}
	}
	if err != nil {
		return err
	}
	return c.applyFlag(ctx, t, expected.IsImmutable, nil)
}

// updateEntries is copyEntries for a directory that keeps its metadata.
func (c *copier) updateEntries(ctx context.Context, t task, isSameDirectory bool) error {
	switch {
	case isSameDirectory: // Its owner has admitted its present readers.
		t.restriction = nil
	case t.isRestore:
		t.restriction = computeRestriction(t)
	default:
		if err := removeExcessReaders(ctx, t); err != nil {
			return fmt.Errorf("remove the readers that the source lacks: %w", err)
		}
	}
	var addedBits atomic.Uint32
	err := c.copyEntries(ctx, t, nil, func(mode uint32) uint32 {
		addedBits.Or(syscall.S_IRWXU &^ mode)
		return mode | syscall.S_IRWXU
	})
	if addedBits.Load() == 0 {
		return err
	}
	// A repeated copy would not know addedBits, so an interruption must not prevent this.
	return errors.Join(err, changeMode(context.WithoutCancel(ctx), t, func(mode uint32) uint32 { return mode &^ addedBits.Load() }))
}

// changeMode applies computeMode to the current mode of t.existing.
func changeMode(ctx context.Context, t task, computeMode func(mode uint32) uint32) error {
	return editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
		current, err := destination.getAttributes(ctx)
		if err != nil {
			return err
		}
		return destination.setAttributes(ctx, fs.AttributeChanges{Mode: new(computeMode(current.Mode))})
	})
}

// isDestinationRoot also recognizes a directory that one side reaches through a mount, by its birth time.
func (c *copier) isDestinationRoot(t task) bool {
	root := c.destinationRoot
	if c.sourceOrigin.IsInSnapshot || root == nil {
		return false
	}
	return root.getFileID() == t.source.getFileID() || root.Inode == t.source.Inode && root.Inode > fs.RootInode &&
		(root.BirthTime.Equal(t.source.BirthTime) || root.BirthTime.IsZero() || t.source.BirthTime.IsZero())
}

// copyEntries returns when the tree below the directory of t is complete. A read-only directory gets the mode of computeWritableMode.
func (c *copier) copyEntries(ctx context.Context, t task, hasFailedName *atomic.Bool, computeWritableMode func(mode uint32) uint32) error {
	listed, err := listDirectories(ctx, t)
	if err != nil {
		return err
	}
	defer listed.close()
	var parent targetName
	if !c.KeepsNewer || t.existing.Mode&syscall.S_ISGID == 0 || maySetGroupIDBit(t.existing.GroupID) { // Otherwise the bit could not return.
		parent.unlockParent = func() error { return changeMode(ctx, t, computeWritableMode) }
	}
	names := slices.Collect(maps.Keys(listed.sourceEntries))
	if c.deferred.isSecondPass {
		names = slices.DeleteFunc(names, func(name string) bool { return !c.deferred.hasPath(path.Join(t.path, name)) })
	} else {
		err = parent.changeParent(func() error {
			return listed.destination.removeTemporaryFiles(listed.existingEntries, listed.sourceEntries)
		})
	}
	if errors.As(err, &displacedFileError{}) {
		c.recordResult(ctx, t, err)
	} else if err != nil {
		return err
	}
	// A name whose destination has changed since the listing is tried again, after one new listing for all such names.
	for attemptCount := 1; ; attemptCount++ {
		var children sync.WaitGroup
		var changed nameList
		for _, name := range names {
			child := listed.newTask(t, name)
			if child.unlockParent, child.hasFailedName = parent.unlockParent, hasFailedName; attemptCount < maxNameAttemptCount {
				child.changedNames = &changed
			}
			if attemptCount == 1 && listed.hasTemporaryDirectory(child) {
				c.recordResult(ctx, t, removeTemporaryDirectory(ctx, child))
			}
			if attemptCount > 1 && hasCollision(ctx, child) {
				c.recordResult(ctx, child, errNameCollision)
			} else {
				c.startTask(ctx, child, &children)
			}
		}
		children.Wait()
		if names = changed.names; len(names) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		if listed.existingEntries, err = listed.destination.listEntries(ctx); err != nil {
			return fmt.Errorf("list the destination: %w", err)
		}
	}
}

// hasCollision reports a name that the destination resolves but has not listed, because it takes it for another name.
func hasCollision(ctx context.Context, t task) bool {
	if t.existing != nil {
		return false
	}
	_, err := t.destinationParent.findEntry(ctx, t.name)
	return err == nil
}

type nameList struct {
	mutex sync.Mutex
	names []string
}

func (l *nameList) addName(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.names = append(l.names, name)
}

// listing holds both open directories of a task. Only the survey lists a task without an existing one.
type listing struct {
	source                         directory
	destination                    writableDirectory
	sourceEntries, existingEntries map[string]*entry
}

func listDirectories(ctx context.Context, t task) (listing, error) {
	source, sourceEntries, err := openAndList(ctx, t.sourceParent, t.source)
	if err != nil {
		return listing{}, fmt.Errorf("list the source: %w", markSourceError(err))
	}
	if t.existing == nil {
		return listing{source: source, sourceEntries: sourceEntries}, nil
	}
	destination, existingEntries, err := openAndList(ctx, t.destinationParent, t.existing)
	if err != nil {
		source.close()
		return listing{}, fmt.Errorf("list the destination: %w", err)
	}
	return listing{source, destination.(writableDirectory), sourceEntries, existingEntries}, nil
}

func (l listing) close() {
	l.source.close()
	if l.destination != nil {
		l.destination.close()
	}
}

// hasTemporaryDirectory reports one that a killed copy has left beside the existing directory of t.
func (l listing) hasTemporaryDirectory(t task) bool {
	if !t.source.IsDirectory() || t.existing == nil {
		return false
	}
	name := getTemporaryDirectoryName(t.name)
	return l.existingEntries[name] != nil && l.sourceEntries[name] == nil
}

func (l listing) newTask(parent task, name string) task {
	return task{
		path: path.Join(parent.path, name), targetName: targetName{name: name}, isRestore: parent.isRestore, restriction: parent.restriction, isParentIncomplete: parent.isIncomplete,
		sourceParent: l.source, source: l.sourceEntries[name], destinationParent: l.destination, existing: l.existingEntries[name],
	}
}

func openAndList(ctx context.Context, parent directory, child *entry) (directory, map[string]*entry, error) {
	opened, err := parent.openDirectory(ctx, child)
	if err != nil {
		return nil, nil, err
	}
	entries, err := opened.listEntries(ctx)
	if err != nil {
		opened.close()
	}
	return opened, entries, err
}

func (c *copier) startTask(ctx context.Context, t task, group *sync.WaitGroup) {
	switch {
	case ctx.Err() != nil:
	case t.source.IsDirectory() && c.directorySlots.TryAcquire(1):
		group.Go(func() {
			defer c.directorySlots.Release(1)
			c.recordResult(ctx, t, c.copyDirectory(ctx, t))
		})
	case t.source.IsDirectory():
		c.recordResult(ctx, t, c.copyDirectory(ctx, t))
	case !c.isInShard(t):
		c.reusedFiles.recordOtherShard(t)
	case c.fileSlots.Acquire(ctx, 1) == nil:
		group.Go(func() {
			defer c.fileSlots.Release(1)
			c.recordResult(ctx, t, c.copyName(ctx, t))
		})
	}
}
