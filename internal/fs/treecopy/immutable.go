package treecopy

// The immutable flag forbids every other change, so an inode gets it last: a file once it has all its names, and a directory once it is complete.

import (
	"context"
	"errors"
	"fmt"
)

// copyFileFlag gives copied, the result of t, the flag of expected.
func (c *copier) copyFileFlag(ctx context.Context, t task, copied *entry, expected metadata) error {
	t.existing = copied
	if expected.IsImmutable && t.source.LinkCount > 1 {
		c.immutableFiles.Store(t.path, copied)
		return nil
	}
	return c.applyFlag(ctx, t, expected.IsImmutable)
}

// checkDirectoryFlag fails for an immutable directory that another shard or a repeated copy may still
// have to change. It must then stay incomplete, or a repetition with Options.KeepsNewer would omit its flag.
func (c *copier) checkDirectoryFlag(ctx context.Context, t task, expected metadata, hasFailedName bool) error {
	if !expected.IsImmutable || c.ShardCount == 1 && !hasFailedName {
		return nil
	}
	if origin, err := getOrigin(ctx, t.destinationParent, t.existing); err != nil || origin.IsImmutable {
		return err
	} else if hasFailedName {
		return errors.New("the immutable directory stays incomplete, because an entry has failed")
	}
	return errors.New("the immutable directory stays incomplete for the other shards, so repeat the copy without --shard")
}

// applyFlag never clears the flag of t.existing.
func (c *copier) applyFlag(ctx context.Context, t task, isImmutable bool) error {
	if c.OmitsImmutableFlag {
		return nil
	}
	return editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
		origin, err := destination.getOrigin(ctx)
		if err != nil || origin.IsImmutable == isImmutable {
			return err
		} else if !isImmutable {
			return errors.New("the destination is immutable, and its source is not: run chattr -i on it")
		}
		if err := destination.setImmutable(ctx); err != nil {
			return fmt.Errorf("set the immutable flag, which --omit-immutable ignores: %w", err)
		}
		return nil
	})
}

func (c *copier) setDeferredFlags(ctx context.Context) {
	for relativePath, copied := range c.immutableFiles.Range {
		if ctx.Err() != nil {
			return
		}
		t := task{path: relativePath.(string)}
		c.recordResult(ctx, t, c.visitDestination(ctx, t, t.path, func(t task) error {
			if !t.existing.isSameInode(copied.(*entry)) {
				return errDestinationChanged
			}
			return c.applyFlag(ctx, t, true)
		}))
	}
}
