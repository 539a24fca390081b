package client

import (
	"cmp"
	"context"
	"errors"
	iofs "io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// removalConcurrency bounds the files of one directory that RemoveAll removes at once.
const removalConcurrency = 32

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

// RemoveAll removes root and everything below it, one name per transaction. It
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
	return c.removeTree(ctx, removalTarget{parent: parent, name: name, label: strings.TrimRight(root, "/")})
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

// removeTree continues after a refusal, as package os does, and returns the first error.
func (c *Client) removeTree(ctx context.Context, target removalTarget) error {
	if err := c.removeName(ctx, target.parent, target.name); !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, iofs.ErrPermission) {
		return target.newError(err)
	}
	if err := c.removeEntries(ctx, target); err != nil {
		return err
	}
	return target.newError(c.removeName(ctx, target.parent, target.name))
}

// removeEntries empties target, if it is still a directory. It stops at EIO, because each further call would wait for its timeout.
func (c *Client) removeEntries(ctx context.Context, target removalTarget) (firstErr error) {
	attributes, err := c.fileSystem.Lookup(ctx, c.credentials, target.parent, target.name)
	if err != nil || !attributes.IsDirectory() {
		return target.newError(err)
	}
	directory, err := c.fileSystem.OpenDirectory(ctx, c.credentials, attributes.Inode)
	if err != nil {
		return target.newError(err)
	}
	defer directory.Close()
	for position := (listing{directory: directory}); ; {
		entries, err := position.readEntries(ctx, removalConcurrency)
		if err != nil || len(entries) == 0 {
			return cmp.Or(target.newError(err), firstErr)
		}
		var removals errgroup.Group
		for _, entry := range entries {
			child := removalTarget{parent: attributes.Inode, name: entry.Name, label: entry.Name, ancestor: &target}
			if entry.Type != syscall.S_IFDIR {
				removals.Go(func() error { return c.removeTree(ctx, child) })
			} else if !errors.Is(err, syscall.EIO) {
				err = c.removeTree(ctx, child)
				firstErr = cmp.Or(firstErr, err)
			}
		}
		fileErr := removals.Wait()
		firstErr = cmp.Or(firstErr, fileErr)
		for _, batchErr := range []error{err, fileErr} {
			if errors.Is(batchErr, syscall.EIO) {
				return batchErr
			}
		}
	}
}
