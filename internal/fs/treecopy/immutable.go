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
	return applyFlag(ctx, t, expected.IsImmutable, nil)
}

// copyDirectoryFlag leaves a directory mutable that this copy, another shard or a repeated copy may still have to change.
func (c *copier) copyDirectoryFlag(ctx context.Context, t task, expected metadata, hasFailures bool) error {
	var obstacle error
	if c.ShardCount > 1 {
		obstacle = errors.New("other shards may be incomplete, so repeat the copy without --shard")
	} else if hasFailures {
		obstacle = errors.New("other paths have failed")
	}
	return applyFlag(ctx, t, expected.IsImmutable, obstacle)
}

// applyFlag never clears the flag of t.existing. It fails with obstacle, unless that is nil, instead of setting it.
func applyFlag(ctx context.Context, t task, isImmutable bool, obstacle error) error {
	return editInode(ctx, t.destinationParent, t.existing, func(ctx context.Context, destination writableInode) error {
		origin, err := destination.getOrigin(ctx)
		if err != nil || origin.IsImmutable == isImmutable {
			return err
		} else if !isImmutable {
			return errors.New("the destination is immutable, and its source is not: run chattr -i on it")
		}
		if err = obstacle; err == nil {
			err = destination.setImmutable(ctx)
		}
		if err != nil {
			return fmt.Errorf("set the immutable flag: %w", err)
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
			return applyFlag(ctx, t, true, nil)
		}))
	}
}
