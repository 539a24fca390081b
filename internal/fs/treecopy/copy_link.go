package treecopy

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"syscall"
)

// sourceID identifies an inode for the whole copy, during which a filesystem can give its number to another one.
type sourceID struct {
	fileID
	birthNanoseconds int64
}

func (e *entry) getSourceID() sourceID { return sourceID{e.getFileID(), e.BirthTime.UnixNano()} }

// original is the destination file to which the other names of a source file are linked.
type original struct {
	// mutex is held while one of the names is copied.
	mutex sync.Mutex
	// source is the first name that was visited.
	source *entry
	// entry is nil until a name has succeeded, or findOriginal has.
	entry       *entry
	path        string
	linkedCount uint32
}

// copyLinkedName is copyName for a source with several names.
func (c *copier) copyLinkedName(ctx context.Context, t task) (err error) {
	stored, _ := c.originals.LoadOrStore(t.source.getSourceID(), &original{source: t.source})
	first := stored.(*original)
	first.mutex.Lock()
	defer first.mutex.Unlock()
	if !first.source.isSameVersion(t.source.Attributes) { // Without birth times, this may even be another file.
		return errSourceChanged
	}
	if first.entry == nil && c.KeepsNewer {
		if first.entry, first.path, err = c.findOriginal(ctx, t); err != nil {
			return err
		}
	}
	if first.entry == nil && c.KeepsNewer {
		if isDeferred, err := c.orderLink(ctx, t, first); err != nil || isDeferred {
			return err
		}
	}
	switch {
	case first.entry == nil:
		first.entry, err = c.copyInode(ctx, t)
		if first.path = t.path; err == nil && c.KeepsNewer {
			c.survey.createdFiles.Store(t.source.getSourceID(), first.entry.getFileID())
		}
	case t.existing != nil && t.existing.getFileID() == first.entry.getFileID():
		c.progress.SkippedCount.Add(1)
	case t.restriction.restrictMode(first.entry) != first.entry.Mode: // The link would expose the file.
		_, err = c.copyInode(ctx, t)
	default:
		// A survivor can have become immutable, or belong to another project or user. The name must return all the same.
		if err = c.linkName(ctx, t, first); t.isRestore && (errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EMLINK)) {
			var created *entry
			if created, err = c.copyInode(ctx, t); err == nil {
				first.entry, first.path = created, t.path
			}
		}
	}
	if err == nil {
		if first.linkedCount++; first.linkedCount == t.source.LinkCount {
			c.originals.Delete(t.source.getSourceID())
		}
	}
	return err
}

func (c *copier) linkName(ctx context.Context, t task, first *original) error {
	if keepsInode, err := c.keepsInode(ctx, t); err != nil {
		return err
	} else if keepsInode {
		return fmt.Errorf("the source is a link to %q: %w", first.path, errNotOverwritable)
	}
	if err := t.changeParent(func() error { return t.destinationParent.createLink(ctx, t.targetName, first.entry, first.path) }); err != nil {
		return fmt.Errorf("link to %q: %w", first.path, err)
	}
	c.progress.CopiedCount.Add(1)
	return nil
}

// visitDestination calls visit with t, moved to the existing entry at relativePath below the root of the destination.
func (c *copier) visitDestination(ctx context.Context, t task, relativePath string, visit func(task) error) (err error) {
	t.path, t.targetName = relativePath, targetName{name: c.root.name}
	t.destinationParent, t.existing = c.root.destinationParent, c.destinationRoot
	if relativePath == "." {
		if t.existing, err = t.destinationParent.findEntry(ctx, t.name); err != nil {
			return err
		}
		return visit(t)
	}
	for name := range strings.SplitSeq(path.Clean(relativePath), "/") {
		if !t.existing.IsDirectory() {
			return errDestinationChanged
		}
		opened, err := t.destinationParent.openDirectory(ctx, t.existing)
		if err != nil {
			return err
		}
		defer opened.close()
		t.destinationParent, t.name = opened.(writableDirectory), name
		if t.existing, err = opened.findEntry(ctx, name); errors.Is(err, syscall.ENOENT) {
			return errDestinationChanged
		} else if err != nil {
			return err
		}
	}
	return visit(t)
}
