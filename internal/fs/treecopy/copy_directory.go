package treecopy

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func (c *copier) copyDirectory(ctx context.Context, t task) error {
	if c.isDestinationRoot(t) {
		return errors.New("the directory is the destination, and cannot be copied into itself")
	}
	expected, err := c.filter.readMetadata(ctx, t.sourceParent, t.source)
	if err != nil {
		return err
	}
	isNew := t.existing == nil
	if isNew {
		// Another shard may create it too.
		if err := t.changeParent(func() error { return t.destinationParent.makeDirectory(ctx, t.name) }); errors.Is(err, syscall.EEXIST) {
			isNew = false
		} else if err != nil {
			return fmt.Errorf("create the directory: %w", err)
		}
		if t.existing, err = t.destinationParent.findEntry(ctx, t.name); err != nil {
			return err
		}
	}
	if !t.existing.IsDirectory() {
		return fmt.Errorf("the destination exists: %w", syscall.ENOTDIR)
	}
	if c.destinationRoot == nil {
		c.destinationRoot = t.existing
	}
	if isComplete := t.existing.Mode&(syscall.S_ISVTX|0o777) != incompleteDirectoryMode; c.KeepsNewer && isComplete && !isNew {
		return c.updateEntries(ctx, t)
	}
	if err := restrictDirectory(ctx, t); err != nil {
		return fmt.Errorf("restrict the destination to the readers of the source: %w", err)
	}
	if err := c.copyEntries(ctx, t, func(mode uint32) uint32 { return mode | syscall.S_IRWXU }); err != nil {
		return err
	}
	expected.isShared = c.ShardCount > 1
	for range c.ShardCount { // Each other shard can make the directory read-only during an attempt.
		if err = editInode(ctx, t.destinationParent, t.existing, expected.applyTo); err == nil || errors.Is(err, kvclient.ErrUnavailable) {
			break
		}
	}
	return err
}

// updateEntries is copyEntries for a directory that keeps its metadata.
func (c *copier) updateEntries(ctx context.Context, t task) error {
	if err := removeExcessReaders(ctx, t); err != nil {
		return fmt.Errorf("remove the readers that the source lacks: %w", err)
	}
	var addedBits atomic.Uint32
	err := c.copyEntries(ctx, t, func(mode uint32) uint32 {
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
	if _, isSnapshot := t.sourceParent.(snapshotDirectory); isSnapshot || root == nil {
		return false
	}
	return root.getFileID() == t.source.getFileID() || root.Inode == t.source.Inode && root.Inode > fs.RootInode &&
		(root.BirthTime.Equal(t.source.BirthTime) || root.BirthTime.IsZero() || t.source.BirthTime.IsZero())
}

// copyEntries returns when the tree below the directory of t is complete. A read-only directory gets the mode of computeWritableMode.
func (c *copier) copyEntries(ctx context.Context, t task, computeWritableMode func(mode uint32) uint32) error {
	source, sourceEntries, err := openAndList(ctx, t.sourceParent, t.source)
	if err != nil {
		return fmt.Errorf("list the source: %w", err)
	}
	defer source.close()
	opened, existingEntries, err := openAndList(ctx, t.destinationParent, t.existing)
	if err != nil {
		return fmt.Errorf("list the destination: %w", err)
	}
	defer opened.close()
	template := task{sourceParent: source, destinationParent: opened.(writableDirectory)}
	template.unlockParent = func() error { return changeMode(ctx, t, computeWritableMode) }
	err = template.changeParent(func() error { return template.destinationParent.removeTemporaryFiles(existingEntries, sourceEntries) })
	if errors.As(err, &displacedFileError{}) {
		c.recordResult(ctx, t, err)
	} else if err != nil {
		return err
	}
	var children sync.WaitGroup
	for name, sourceEntry := range sourceEntries {
		child := template
		child.path, child.name, child.source, child.existing = path.Join(t.path, name), name, sourceEntry, existingEntries[name]
		c.startTask(ctx, child, &children)
	}
	children.Wait()
	return ctx.Err()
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
