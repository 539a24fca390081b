package client

import (
	"cmp"
	"context"
	"errors"
	iofs "io/fs"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// Stat describes the file at path, following a symbolic link.
func (c *Client) Stat(ctx context.Context, path string) (iofs.FileInfo, error) {
	return c.describePath(ctx, "stat", path, true)
}

// Lstat describes the file at path. It does not follow a symbolic link in the last component.
func (c *Client) Lstat(ctx context.Context, path string) (iofs.FileInfo, error) {
	return c.describePath(ctx, "lstat", path, false)
}

func (c *Client) describePath(ctx context.Context, operation, path string, followsSymlink bool) (iofs.FileInfo, error) {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, path, followsSymlink)
	if err == nil {
		err = c.fileSystem.UpdateOtherMappings(ctx, attributes)
	}
	return newFileInfo(operation, path, attributes, err)
}

// ReadLink returns the target of the symbolic link at path.
func (c *Client) ReadLink(ctx context.Context, path string) (target string, err error) {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, path, false)
	if err == nil {
		target, err = c.fileSystem.ReadSymlink(ctx, attributes.Inode)
	}
	return target, newPathError("readlink", path, err)
}

// ReadDir returns one snapshot of the entries of the directory at path, sorted by name.
func (c *Client) ReadDir(ctx context.Context, path string) ([]iofs.DirEntry, error) {
	directory, err := c.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.ReadDir(-1)
}

// runInParent calls action with the directory and the last name of path.
func (c *Client) runInParent(ctx context.Context, path string, action func(parent uint64, name string) error) error {
	parent, name, err := c.fileSystem.ResolveParent(ctx, c.credentials, path)
	if err != nil {
		return err
	}
	return action(parent, name)
}

// hasTrailingSlash reports a path that only a directory can have.
func hasTrailingSlash(path string) bool { return strings.HasSuffix(path, "/") }

// runAtNewLink is runInParent for an action that creates something other than a directory.
func (c *Client) runAtNewLink(ctx context.Context, path string, action func(parent uint64, name string) error) error {
	return c.runInParent(ctx, path, func(parent uint64, name string) error {
		if !hasTrailingSlash(path) {
			return action(parent, name)
		}
		_, err := c.fileSystem.Lookup(ctx, c.credentials, parent, name)
		return cmp.Or[error](err, syscall.EEXIST)
	})
}

// Mkdir creates a directory.
func (c *Client) Mkdir(ctx context.Context, path string, permissions iofs.FileMode) error {
	return newPathError("mkdir", path, c.runInParent(ctx, path, func(parent uint64, name string) error {
		_, err := c.fileSystem.MakeDirectory(ctx, c.credentials, parent, name, encodePermissions(permissions))
		return err
	}))
}

// MkdirAll creates a directory and its missing ancestors. An existing directory is not an error.
func (c *Client) MkdirAll(ctx context.Context, directory string, permissions iofs.FileMode) error {
	err := c.Mkdir(ctx, directory, permissions)
	if parent, _ := path.Split(strings.TrimRight(directory, "/")); errors.Is(err, iofs.ErrNotExist) && parent != "" {
		if err = c.MkdirAll(ctx, parent, permissions); err == nil {
			err = c.Mkdir(ctx, directory, permissions)
		}
	}
	if errors.Is(err, iofs.ErrExist) || errors.Is(err, syscall.EROFS) {
		if info, statErr := c.Stat(ctx, directory); statErr == nil && info.IsDir() {
			return nil
		}
	}
	return err
}

// Rename moves oldPath to newPath atomically, replacing what is there as rename(2) does.
func (c *Client) Rename(ctx context.Context, oldPath, newPath string) error {
	var flags uint32
	if hasTrailingSlash(oldPath) || hasTrailingSlash(newPath) {
		flags = fs.RenameDirectoryOnly
	}
	return newLinkError("rename", oldPath, newPath, c.runInParent(ctx, oldPath, func(oldParent uint64, oldName string) error {
		return c.runInParent(ctx, newPath, func(newParent uint64, newName string) error {
			_, err := c.fileSystem.Rename(ctx, c.credentials, oldParent, oldName, newParent, newName, flags)
			return err
		})
	}))
}

// Link makes newPath a hard link to the file at oldPath.
func (c *Client) Link(ctx context.Context, oldPath, newPath string) error {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, oldPath, false)
	if err == nil {
		err = c.runAtNewLink(ctx, newPath, func(parent uint64, name string) error {
			_, err := c.fileSystem.Link(ctx, c.credentials, attributes.Inode, parent, name)
			return err
		})
	}
	return newLinkError("link", oldPath, newPath, err)
}

// Symlink creates a symbolic link to target at path. This package resolves an
// absolute target from the root of the cluster, and a mount from the root of its machine.
func (c *Client) Symlink(ctx context.Context, target, path string) error {
	return newLinkError("symlink", target, path, c.runAtNewLink(ctx, path, func(parent uint64, name string) error {
		_, err := c.fileSystem.MakeSymlink(ctx, c.credentials, parent, name, target)
		return err
	}))
}

func (c *Client) changeAttributes(ctx context.Context, operation, path string, changes fs.AttributeChanges) error {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, path, true)
	if err == nil {
		_, err = c.fileSystem.SetAttributes(ctx, c.credentials, attributes.Inode, changes)
	}
	return newPathError(operation, path, err)
}

// Truncate sets the size of the file at path.
func (c *Client) Truncate(ctx context.Context, path string, size int64) error {
	return c.changeAttributes(ctx, "truncate", path, fs.AttributeChanges{Size: &size})
}

// Chmod sets the permissions and the setuid, setgid and sticky bits.
func (c *Client) Chmod(ctx context.Context, path string, mode iofs.FileMode) error {
	return c.changeAttributes(ctx, "chmod", path, fs.AttributeChanges{Mode: new(encodePermissions(mode))})
}

// Chown sets the owner and the group. An ID of -1 is left unchanged.
func (c *Client) Chown(ctx context.Context, path string, userID, groupID int) error {
	var changes fs.AttributeChanges
	if userID != -1 {
		changes.UserID = new(uint32(userID))
	}
	if groupID != -1 {
		changes.GroupID = new(uint32(groupID))
	}
	return c.changeAttributes(ctx, "chown", path, changes)
}

// Chtimes sets the access and modification times. A zero time is left unchanged.
func (c *Client) Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	var changes fs.AttributeChanges
	if !accessTime.IsZero() {
		changes.AccessTime = &accessTime
	}
	if !modifyTime.IsZero() {
		changes.ModifyTime = &modifyTime
	}
	return c.changeAttributes(ctx, "chtimes", path, changes)
}
