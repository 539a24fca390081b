package treecopy

// The immutable flag forbids every other change, so an inode gets it last: a file once it has all its names, and a directory once it is complete.
// Until then a file has the marker of incomplete.go, without which Options.KeepsNewer would forbid its completion.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// pendingFlag is a destination file whose source is immutable.
type pendingFlag struct {
	copied *entry
	// accessTime replaces the marker. It is nil for a file that Options.KeepsNewer forbids to change.
	accessTime *time.Time
}

// withPendingFlag returns the metadata that a file has until it gets the flag of m.
func (m metadata) withPendingFlag() metadata {
	if m.IsImmutable {
		m.Attributes = new(*m.Attributes)
		m.AccessTime = incompleteAccessTime
	}
	return m
}

// copyFileFlag gives copied, the result of t, the flag of expected.
func (c *copier) copyFileFlag(ctx context.Context, t task, copied *entry, expected metadata) error {
	t.existing = copied
	if expected.IsImmutable && t.source.LinkCount > 1 {
		c.immutableFiles.Store(t.path, pendingFlag{copied, &t.source.AccessTime})
		return nil
	}
	return c.applyFlag(ctx, t, expected.IsImmutable, &t.source.AccessTime)
}

// recordKeptFlag takes an earlier copy that Options.KeepsNewer keeps. If its source is immutable,
// the end of the copy completes a file that has the marker, and reports any other that lacks the flag.
func (c *copier) recordKeptFlag(ctx context.Context, t task) (err error) {
	// Only the listing of a mount omits the flag.
	if c.OmitsImmutableFlag || !t.source.IsRegular() || !t.source.IsImmutable && !c.isSourceInMount {
		return nil
	}
	if source, err := getOrigin(ctx, t.sourceParent, t.source); err != nil || !source.IsImmutable {
		return markSourceError(err)
	}
	if isSurvivor, err := isSnapshotOfExisting(ctx, t); err != nil || isSurvivor { // Its owner has cleared the flag.
		return convertDestinationError(err)
	}
	pending := pendingFlag{copied: t.existing}
	if hasIncompleteMarker(t.existing.Attributes) {
		pending.accessTime = &t.source.AccessTime
	}
	c.immutableFiles.LoadOrStore(t.path, pending)
	return nil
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

// applyFlag never clears the flag of t.existing. Before it sets the flag, it sets accessTime unless that is nil.
func (c *copier) applyFlag(ctx context.Context, t task, isImmutable bool, accessTime *time.Time) error {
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
		if accessTime != nil {
			if err := destination.setAttributes(ctx, fs.AttributeChanges{AccessTime: accessTime}); err != nil {
				if isImmutableNow(ctx, destination) { // A concurrent copy has completed it.
					return nil
				}
				return fmt.Errorf("set the access time: %w", err)
			}
		}
		if err := destination.setImmutable(ctx); err != nil {
			return fmt.Errorf("set the immutable flag, which --omit-immutable ignores: %w", err)
		}
		return nil
	})
}

// isImmutableNow needs both calls: a cluster's inode has the origin of its listing, and the attributes of a mount lack the flag.
func isImmutableNow(ctx context.Context, opened inode) bool {
	if attributes, err := opened.getAttributes(ctx); err == nil && attributes.IsImmutable {
		return true
	}
	origin, err := opened.getOrigin(ctx)
	return err == nil && origin.IsImmutable
}

// setDeferredFlags checks the kept files last, because another of their names can set the flag.
func (c *copier) setDeferredFlags(ctx context.Context) {
	for _, isKept := range []bool{false, true} {
		for relativePath, stored := range c.immutableFiles.Range {
			if pending := stored.(pendingFlag); ctx.Err() == nil && (pending.accessTime == nil) == isKept {
				t := task{path: relativePath.(string)}
				c.recordResult(ctx, t, c.visitDestination(ctx, t, t.path, func(t task) error { return c.completeFlag(ctx, t, pending) }))
			}
		}
	}
}

func (c *copier) completeFlag(ctx context.Context, t task, pending pendingFlag) error {
	if !t.existing.isSameInode(pending.copied) {
		return errDestinationChanged
	} else if pending.accessTime != nil {
		return c.applyFlag(ctx, t, true, pending.accessTime)
	}
	if origin, err := getOrigin(ctx, t.destinationParent, t.existing); err != nil || origin.IsImmutable {
		return err
	}
	return errors.New("the destination lacks the immutable flag of its source, and --update may not change it: run chattr +i on it, or pass --omit-immutable")
}
