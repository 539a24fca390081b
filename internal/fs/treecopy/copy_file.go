package treecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// copyName copies an entry that is no directory.
func (c *copier) copyName(ctx context.Context, t task) (err error) {
	if t.path == "." { // It can be the bind mount of one file.
		if err := c.detectRestore(ctx, &t); err != nil {
			return err
		}
	}
	switch {
	case t.existing == nil:
	case t.existing.IsDirectory():
		return fmt.Errorf("the destination exists: %w", syscall.EISDIR)
	case t.isRestore && t.existing.getType() != t.source.getType():
		return errors.New("the destination exists, and has another type than in the snapshot")
	case c.keepsExisting(t):
		return c.skipName(ctx, t)
	}
	t.replacement = c.getReplacement(t)
	if t.source.LinkCount > 1 {
		err = c.copyLinkedName(ctx, t)
	} else {
		_, err = c.copyInode(ctx, t)
	}
	if errors.Is(err, syscall.EEXIST) {
		return errDestinationChanged
	}
	return err
}

// keepsExisting reports whether Options.KeepsNewer forbids every change of t.existing.
func (c *copier) keepsExisting(t task) bool {
	return t.isRestore || c.KeepsNewer && !t.existing.ModifyTime.Before(t.source.ModifyTime)
}

// skipName still verifies a file that passes for a copy.
func (c *copier) skipName(ctx context.Context, t task) error {
	if t.existing.isCopyOf(t.source) {
		if err := c.verifyContent(ctx, t, t.existing); err != nil {
			return fmt.Errorf("verify a file that --update keeps: %w", err)
		}
		if err := c.recordKeptCopy(ctx, t); err != nil {
			return err
		}
		if err := c.recordKeptFlag(ctx, t); err != nil {
			return err
		}
	}
	c.progress.SkippedCount.Add(1)
	return nil
}

// getReplacement makes the decisions that rest on the listing of the destination a condition of the change.
func (c *copier) getReplacement(t task) fs.Replacement {
	replacement := fs.Replacement{IsForbidden: t.existing == nil}
	if c.KeepsNewer {
		replacement.MaxModifyTime = new(t.source.ModifyTime.Add(-time.Nanosecond))
		replacement.KeepsRegularFile = t.existing == nil || !t.existing.IsRegular()
	}
	return replacement
}

// copyInode returns the complete destination entry.
func (c *copier) copyInode(ctx context.Context, t task) (created *entry, _ error) {
	expected, err := c.readExpectedMetadata(ctx, t)
	if err != nil {
		return nil, err
	}
	if isReused, err := c.reuseInode(ctx, t, expected); err != nil {
		return nil, err
	} else if isReused {
		c.progress.SkippedCount.Add(1)
		return t.existing, c.copyFileFlag(ctx, t, t.existing, expected)
	}
	expected = expected.withPendingFlag()
	var source file
	if t.source.IsRegular() {
		if source, err = t.sourceParent.openFile(ctx, t.source); err != nil {
			return nil, markSourceError(err)
		}
		defer source.Close(ctx)
	}
	writeContent := func(write writeFunction) error { return c.copyContent(ctx, t, source, write) }
	if keepsInode, err := c.keepsInode(ctx, t); err != nil {
		return nil, err
	} else if keepsInode {
		if created, err = c.overwriteInode(ctx, t, expected, writeContent); err != nil {
			return nil, err
		}
	} else if err := t.changeParent(func() (err error) {
		created, err = t.destinationParent.createEntry(ctx, t.targetName, expected, writeContent)
		return err
	}); err != nil {
		return nil, err
	}
	if err := c.verifyContent(ctx, t, created); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	if expected.IsImmutable {
		if err := c.copyFileFlag(ctx, t, created, expected); err != nil {
			return nil, err
		}
	}
	c.progress.CopiedCount.Add(1)
	return created, nil
}

// readExpectedMetadata returns what a new copy of t.source gets.
func (c *copier) readExpectedMetadata(ctx context.Context, t task) (metadata, error) {
	expected, err := c.filter.readMetadata(ctx, t.sourceParent, t.source)
	if err == nil {
		expected.Mode, expected.IsImmutable = t.restriction.restrictMode(t.source), expected.IsImmutable && !c.OmitsImmutableFlag
	}
	return expected, markSourceError(err)
}

// reuseInode reports whether the existing entry has become the copy.
func (c *copier) reuseInode(ctx context.Context, t task, expected metadata) (bool, error) {
	if t.existing == nil || t.existing.LinkCount > expected.LinkCount {
		return false, nil
	}
	if isCopy, err := c.isEarlierCopy(ctx, t, expected); err != nil || !isCopy {
		return false, err
	}
	if t.existing.LinkCount <= 1 {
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
	actual, err := c.filter.readMetadata(ctx, t.destinationParent, t.existing)
	if err != nil || expected.checkAttributes(actual.Attributes) != nil || !maps.Equal(actual.xattrs, expected.xattrs) {
		return false, err
	}
	return c.reusedFiles.claimFile(t, false), nil
}

// isEarlierCopy reports whether the existing entry lacks at most some metadata.
func (c *copier) isEarlierCopy(ctx context.Context, t task, expected metadata) (bool, error) {
	if !t.existing.isCopyOf(t.source) {
		return false, nil
	}
	if t.existing.IsSymlink() {
		actual, err := c.filter.readMetadata(ctx, t.destinationParent, t.existing)
		return actual.target == expected.target, err
	}
	err := c.verifyContent(ctx, t, t.existing)
	if errors.Is(err, errContentDiffers) {
		return false, nil
	}
	return true, err
}

func (c *copier) copyContent(ctx context.Context, t task, source file, write writeFunction) error {
	var writeErr error
	err := visitData(ctx, markedSourceFile{source}, t.source.Size, func(data []byte, offset int64) error {
		c.progress.CopiedBytes.Add(int64(len(data)))
		writeErr = write(data, offset)
		return writeErr
	})
	if writeErr != nil {
		return writeErr
	} else if err == nil {
		err = checkSourceUnchanged(ctx, t)
	}
	return markSourceError(err)
}

func checkSourceUnchanged(ctx context.Context, t task) error {
	opened, err := t.sourceParent.openInode(ctx, t.source)
	if err != nil {
		return err
	}
	defer opened.close()
	latest, err := opened.getAttributes(ctx)
	if err == nil && !t.source.isSameVersion(latest) {
		return errSourceChanged
	}
	return err
}

func (c *copier) verifyContent(ctx context.Context, t task, copied *entry) error {
	if !c.Verifies {
		return nil
	}
	return compareWithSource(ctx, t, copied)
}

func compareWithSource(ctx context.Context, t task, copied *entry) error {
	if !copied.IsRegular() {
		return nil
	}
	source, err := t.sourceParent.openFile(ctx, t.source)
	if err != nil {
		return markSourceError(err)
	}
	defer source.Close(ctx)
	destination, err := t.destinationParent.openFile(ctx, copied)
	if err != nil {
		return err
	}
	defer destination.Close(ctx)
	return compareContent(ctx, markedSourceFile{source}, destination, t.source.Size)
}
