package treecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
)

// original is the copy to which the other names of a file are linked.
type original struct {
	// mutex is held while one of the names is copied.
	mutex sync.Mutex
	// entry is nil until a name has succeeded.
	entry        *entry
	path         string
	visitedCount uint32
}

// copyName copies an entry that is no directory.
func (c *copier) copyName(ctx context.Context, t task) error {
	switch {
	case t.existing == nil:
	case t.existing.IsDirectory():
		return fmt.Errorf("the destination exists: %w", syscall.EISDIR)
	case c.KeepsNewer && t.existing.ModifyTime.After(t.source.ModifyTime):
		c.progress.SkippedCount.Add(1)
		return nil
	}
	if c.KeepsNewer { // A newer file can have appeared since the listing.
		t.replacement.MaxModifyTime = &t.source.ModifyTime
	}
	err := c.copyOrLink(ctx, t)
	if c.KeepsNewer && errors.Is(err, syscall.EEXIST) {
		c.progress.SkippedCount.Add(1)
		return nil
	}
	return err
}

func (c *copier) copyOrLink(ctx context.Context, t task) (err error) {
	if t.source.LinkCount <= 1 {
		_, err = c.copyInode(ctx, t)
		return err
	}
	stored, _ := c.originals.LoadOrStore(t.source.getFileID(), &original{})
	first := stored.(*original)
	first.mutex.Lock()
	defer first.mutex.Unlock()
	if first.visitedCount++; first.visitedCount == t.source.LinkCount {
		c.originals.Delete(t.source.getFileID())
	}
	switch {
	case first.entry == nil:
		first.entry, err = c.copyInode(ctx, t)
		first.path = t.path
	case t.existing != nil && t.existing.getFileID() == first.entry.getFileID():
		c.progress.SkippedCount.Add(1)
	default:
		if err := t.changeParent(func() error { return t.destinationParent.createLink(ctx, t.targetName, first.entry, first.path) }); err != nil {
			return fmt.Errorf("link to %q: %w", first.path, err)
		}
		c.progress.CopiedCount.Add(1)
	}
	return err
}

// copyInode returns the complete destination entry.
func (c *copier) copyInode(ctx context.Context, t task) (created *entry, _ error) {
	expected, err := c.filter.readMetadata(ctx, t.sourceParent, t.source)
	if err != nil {
		return nil, err
	}
	if isReused, err := c.reuseInode(ctx, t, expected); err != nil {
		return nil, err
	} else if isReused {
		c.progress.SkippedCount.Add(1)
		return t.existing, nil
	}
	var source file
	if t.source.IsRegular() {
		if source, err = t.sourceParent.openFile(ctx, t.source); err != nil {
			return nil, err
		}
		defer source.Close(ctx)
	}
	if err := t.changeParent(func() (err error) {
		created, err = t.destinationParent.createEntry(ctx, t.targetName, expected, func(write writeFunction) error { return c.copyContent(ctx, t, source, write) })
		return err
	}); err != nil {
		return nil, err
	}
	if err := c.verifyContent(ctx, t, created); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	c.progress.CopiedCount.Add(1)
	return created, nil
}

// reuseInode reports whether the existing entry has become the copy.
func (c *copier) reuseInode(ctx context.Context, t task, expected metadata) (bool, error) {
	if isReusable, err := c.isReusable(ctx, t, expected); err != nil || !isReusable {
		return false, err
	}
	if t.existing.LinkCount <= 1 {
		if c.KeepsNewer {
			return true, nil
		}
		return true, editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
			// The listing does not describe this inode if its number has been reused.
			if current, err := destination.getAttributes(ctx); err != nil {
				return err
			} else if current.LinkCount > 1 || !(&entry{Attributes: current}).isCopyOf(t.source) {
				return errDestinationChanged
			}
			return expected.applyTo(ctx, destination)
		})
	}
	// The other names may be outside the destination, or belong to another source file, so their metadata must not change.
	if !c.KeepsNewer {
		actual, err := c.filter.readMetadata(ctx, t.destinationParent, t.existing)
		isEqual := err == nil && expected.checkAttributes(actual.Attributes) == nil && maps.Equal(actual.xattrs, expected.xattrs)
		if !isEqual {
			return false, err
		}
	}
	return c.reusedFiles.claimFile(t, false), nil
}

// isReusable reports whether the existing entry lacks at most some metadata.
func (c *copier) isReusable(ctx context.Context, t task, expected metadata) (bool, error) {
	existing := t.existing
	if existing == nil || !existing.isCopyOf(t.source) || existing.LinkCount > expected.LinkCount {
		return false, nil
	}
	if existing.IsSymlink() {
		actual, err := c.filter.readMetadata(ctx, t.destinationParent, existing)
		return actual.target == expected.target, err
	}
	err := c.verifyContent(ctx, t, existing)
	if errors.Is(err, errContentDiffers) {
		return false, nil
	}
	return true, err
}

func (c *copier) copyContent(ctx context.Context, t task, source file, write writeFunction) error {
	if err := visitData(ctx, source, t.source.Size, func(data []byte, offset int64) error {
		c.progress.CopiedBytes.Add(int64(len(data)))
		return write(data, offset)
	}); err != nil {
		return err
	}
	opened, err := t.sourceParent.openInode(ctx, t.source)
	if err != nil {
		return err
	}
	defer opened.close()
	latest, err := opened.getAttributes(ctx)
	if err == nil && (latest.Size != t.source.Size || !latest.ChangeTime.Equal(t.source.ChangeTime)) {
		return errSourceChanged
	}
	return err
}

func (c *copier) verifyContent(ctx context.Context, t task, copied *entry) error {
	if !c.Verifies || !copied.IsRegular() {
		return nil
	}
	source, err := t.sourceParent.openFile(ctx, t.source)
	if err != nil {
		return err
	}
	defer source.Close(ctx)
	destination, err := t.destinationParent.openFile(ctx, copied)
	if err != nil {
		return err
	}
	defer destination.Close(ctx)
	return compareContent(ctx, source, destination, t.source.Size)
}
