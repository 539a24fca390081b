package treecopy

// Concurrent copies with Options.KeepsNewer may not replace each other's files, so they must agree on one inode for the names of a
// source file. Each creates it only under the smallest missing path, exclusively, and links the other names to whichever file has that path.
// A name that the first pass visits too early waits for a second pass, which visits only such names. Their directories stay incomplete until then.

import (
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"
)

// deferredLinks is the state that the first pass leaves for the second.
type deferredLinks struct {
	// paths holds each deferred name and each directory above it.
	paths sync.Map
	// failuresByDirectory maps the path of such a directory to task.hasFailedName of its entries.
	failuresByDirectory sync.Map
	// These change only between passes.
	isFirstPass, isSecondPass bool
}

func (d *deferredLinks) addPath(relativePath string) {
	for ; relativePath != "."; relativePath = path.Dir(relativePath) {
		d.paths.Store(relativePath, true)
	}
	d.paths.Store(".", true)
}

func (d *deferredLinks) hasPath(relativePath string) bool {
	_, exists := d.paths.Load(relativePath)
	return exists
}

// deferDirectory reports whether the second pass completes the directory. In that pass it adds the failures of the first to hasFailedName.
func (d *deferredLinks) deferDirectory(relativePath string, hasFailedName *atomic.Bool) bool {
	if d.isFirstPass && d.hasPath(relativePath) {
		d.failuresByDirectory.Store(relativePath, hasFailedName.Load())
		return true
	}
	if hadFailedName, _ := d.failuresByDirectory.LoadAndDelete(relativePath); hadFailedName == true {
		hasFailedName.Store(true)
	}
	return false
}

// copyInLinkOrder is copyDirectory for the root, with both passes.
func (c *copier) copyInLinkOrder(ctx context.Context, root task) error {
	c.deferred.isFirstPass = true
	err := c.copyDirectory(ctx, root)
	if c.deferred.isFirstPass = false; err != nil || !c.deferred.hasPath(".") {
		return err
	}
	c.deferred.isSecondPass = true
	defer func() { c.deferred.isSecondPass = false }()
	root.existing = c.destinationRoot
	return c.copyDirectory(ctx, root)
}

// orderLink takes a name whose source has no original. It either defers the name, or sets first to the file of a concurrent copy, if one exists.
func (c *copier) orderLink(ctx context.Context, t task, first *original) (isDeferred bool, _ error) {
	firstPath, exists := c.survey.firstMissingPaths[t.source.getSourceID()]
	if !exists || firstPath == t.path || t.existing != nil {
		return false, nil
	}
	if c.deferred.isFirstPass {
		c.deferred.addPath(t.path)
		return true, nil
	}
	err := c.visitDestination(ctx, t, firstPath, func(moved task) (err error) {
		first.path = firstPath
		first.entry, err = c.selectEarlierCopy(ctx, moved)
		return err
	})
	if errors.Is(err, errDestinationChanged) { // The copy of firstPath has failed.
		err = nil
	}
	return false, err
}
