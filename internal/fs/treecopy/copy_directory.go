package treecopy

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

func (c *copier) copyDirectory(ctx context.Context, t task) error {
	if c.isDestinationRoot(t) {
		return errors.New("the directory is the destination, and cannot be copied into itself")
	}
	expected, err := c.filter.readMetadata(ctx, t.sourceParent, t.source)
	if err != nil {
		return err
	}
	if t.existing == nil {
		// Another shard may create it too.
		if err := t.changeParent(func() error { return t.destinationParent.makeDirectory(ctx, t.name) }); err != nil && !errors.Is(err, syscall.EEXIST) {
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
	if err := c.copyEntries(ctx, t); err != nil {
		return err
	}
	expected.isShared = c.ShardCount > 1
	return editInode(ctx, t.destinationParent, t.existing, expected.applyTo)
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

// copyEntries returns when the tree below the directory of t is complete.
func (c *copier) copyEntries(ctx context.Context, t task) error {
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
	template := task{sourceParent: source, destinationParent: opened.(writableDirectory), unlockParent: func() error {
		return editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
			return destination.setAttributes(ctx, fs.AttributeChanges{Mode: new(t.source.Mode | privateDirectoryMode)})
		})
	}}
	if err := template.changeParent(func() error { return template.destinationParent.removeTemporaryFiles(existingEntries, sourceEntries) }); err != nil {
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
	case c.isInShard(t) && c.fileSlots.Acquire(ctx, 1) == nil:
		group.Go(func() {
			defer c.fileSlots.Release(1)
			c.recordResult(ctx, t, c.copyName(ctx, t))
		})
	}
}
