package client

import (
	"cmp"
	"context"
	"errors"
	iofs "io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/fs"
)

const (
	// removalConcurrency bounds the transactions that RemoveAll has in flight.
	removalConcurrency = 32
	// removalBatchLength bounds the files of one of them.
	removalBatchLength = 64
)

// Remove removes a file, a symbolic link or an empty directory.
func (c *Client) Remove(ctx context.Context, path string) error {
	return newPathError("remove", path, c.runInParent(ctx, path, func(parent uint64, name string) error {
		if hasTrailingSlash(path) {
			return c.fileSystem.RemoveDirectory(ctx, c.credentials, parent, name)
		}
		return c.removeName(ctx, parent, name)
	}))
}

func (c *Client) removeName(ctx context.Context, parent uint64, name string) error {
	err := c.fileSystem.Unlink(ctx, c.credentials, parent, name)
	if errors.Is(err, syscall.EISDIR) {
		return c.fileSystem.RemoveDirectory(ctx, c.credentials, parent, name)
	}
	return err
}

// RemoveAll removes root and everything below it, in many transactions. It
// follows no symbolic link below root. A missing root is not an error.
func (c *Client) RemoveAll(ctx context.Context, root string) error {
	if name := path.Base(root); root != "" && (name == "." || name == ".." || name == "/") {
		return newPathError("remove", root, syscall.EINVAL)
	}
	parent, name, err := c.fileSystem.ResolveParent(ctx, c.credentials, root)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	} else if err != nil {
		return newPathError("remove", root, err)
	}
	removal := &treeRemoval{Client: c, slots: semaphore.NewWeighted(removalConcurrency)}
	err = removal.removeTree(ctx, removalTarget{parent: parent, name: name, label: strings.TrimRight(root, "/")})
	if outage := removal.outage.Load(); outage != nil {
		return *outage
	}
	return err
}

// removalTarget is an entry that RemoveAll removes. It is located by the inode of its
// directory, because a component of its path can be replaced by a symbolic link.
type removalTarget struct {
	parent uint64
	name   string
	// The labels of the ancestors and of this entry form the path in an error.
	label    string
	ancestor *removalTarget
}

// getChild returns the entry name of t, which is the directory inode.
func (t *removalTarget) getChild(inode uint64, name string) removalTarget {
	return removalTarget{parent: inode, name: name, label: name, ancestor: t}
}

// newError returns nil if err is nil, or if the entry or its directory is gone.
func (t removalTarget) newError(err error) error {
	if err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	var labels []string
	for target := &t; target != nil; target = target.ancestor {
		labels = append(labels, target.label)
	}
	slices.Reverse(labels)
	return newPathError("remove", strings.Join(labels, "/"), err)
}

// treeRemoval is one call of RemoveAll.
type treeRemoval struct {
	*Client
	// slots bounds the goroutines. A task that gets none runs in the goroutine of its parent.
	slots *semaphore.Weighted
	// outage is the first EIO. It ends the removal, because each further call would wait for its timeout.
	outage atomic.Pointer[error]
}

// removeTree continues after a refusal, as package os does, and returns the first error.
func (r *treeRemoval) removeTree(ctx context.Context, target removalTarget) error {
	if err := r.removeName(ctx, target.parent, target.name); !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, iofs.ErrPermission) {
		return target.newError(err)
	}
	if err := r.removeEntries(ctx, target); err != nil {
		return err
	}
	return target.newError(r.removeName(ctx, target.parent, target.name))
}

// removeEntries empties target, if it is still a directory.
func (r *treeRemoval) removeEntries(ctx context.Context, target removalTarget) error {
	attributes, err := r.fileSystem.Lookup(ctx, r.credentials, target.parent, target.name)
	if err != nil || !attributes.IsDirectory() {
		return target.newError(err)
	}
	directory, err := r.fileSystem.OpenDirectory(ctx, r.credentials, attributes.Inode)
	if err != nil {
		return target.newError(err)
	}
	defer directory.Close()
	var removals errgroup.Group
	for position := (listing{directory: directory}); ; {
		entries, err := position.readEntries(ctx, removalBatchLength)
		if outage := r.outage.Load(); outage != nil {
			err = *outage
		}
		if err != nil || len(entries) == 0 {
			return cmp.Or(removals.Wait(), target.newError(err))
		}
		var fileNames []string
		for _, entry := range entries {
			if entry.Type != syscall.S_IFDIR {
				fileNames = append(fileNames, entry.Name)
				continue
			}
			r.startTask(&removals, func() error { return r.removeTree(ctx, target.getChild(attributes.Inode, entry.Name)) })
		}
		r.startTask(&removals, func() error { return r.removeFiles(ctx, &target, attributes.Inode, fileNames) })
	}
}

// removeFiles removes names from directory, whose inode is parent. After a refusal of the batch, it removes them singly.
func (r *treeRemoval) removeFiles(ctx context.Context, directory *removalTarget, parent uint64, names []string) (firstErr error) {
	if err := r.fileSystem.UnlinkNames(ctx, r.credentials, parent, names); err == nil || fs.GetErrno(err) == syscall.EIO {
		return directory.newError(err)
	}
	for _, name := range names {
		err := r.removeTree(ctx, directory.getChild(parent, name))
		if errors.Is(err, syscall.EIO) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

func (r *treeRemoval) startTask(group *errgroup.Group, task func() error) {
	runTask := func() error {
		if outage := r.outage.Load(); outage != nil {
			return *outage
		}
		err := task()
		if errors.Is(err, syscall.EIO) {
			r.outage.CompareAndSwap(nil, &err)
		}
		return err
	}
	if r.slots.TryAcquire(1) {
		group.Go(func() error {
			defer r.slots.Release(1)
			return runTask()
		})
	} else if err := runTask(); err != nil {
		group.Go(func() error { return err })
	}
}
