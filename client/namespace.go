package client

import (
	"context"
	"errors"
	"io"
	iofs "io/fs"
	"path"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
)

// removalConcurrency bounds the files of one directory that RemoveAll removes at once.
const removalConcurrency = 32

// Stat describes the file at path, following a symbolic link.
func (c *Client) Stat(ctx context.Context, path string) (iofs.FileInfo, error) {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, path, true)
	return newFileInfo("stat", path, attributes, err)
}

// Lstat describes the file at path. It does not follow a symbolic link in the last component.
func (c *Client) Lstat(ctx context.Context, path string) (iofs.FileInfo, error) {
	attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, path, false)
	return newFileInfo("lstat", path, attributes, err)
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
	if errors.Is(err, iofs.ErrExist) {
		if info, statErr := c.Stat(ctx, directory); statErr == nil && info.IsDir() {
			return nil
		}
	}
	return err
}

// Remove removes a file, a symbolic link or an empty directory.
func (c *Client) Remove(ctx context.Context, path string) error {
	return newPathError("remove", path, c.runInParent(ctx, path, func(parent uint64, name string) error {
		err := c.fileSystem.Unlink(ctx, c.credentials, parent, name)
		if errors.Is(err, syscall.EISDIR) {
			return c.fileSystem.RemoveDirectory(ctx, c.credentials, parent, name)
		}
		return err
	}))
}

// RemoveAll removes root and everything below it, one name per transaction. It
// follows no symbolic link. A missing root is not an error.
func (c *Client) RemoveAll(ctx context.Context, root string) error {
	if name := path.Base(root); root != "" && (name == "." || name == ".." || name == "/") {
		return newPathError("remove", root, syscall.EINVAL)
	}
	err := c.Remove(ctx, root)
	if errors.Is(err, syscall.ENOTEMPTY) {
		if err = c.removeEntries(ctx, root); err == nil {
			err = c.Remove(ctx, root)
		}
	}
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	}
	return err
}

func (c *Client) removeEntries(ctx context.Context, directoryPath string) error {
	directory, err := c.OpenFile(ctx, strings.TrimRight(directoryPath, "/"), syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		entries, err := directory.ReadDir(removalConcurrency)
		if errors.Is(err, io.EOF) {
			return nil
		}
		var removals errgroup.Group
		for _, entry := range entries {
			remove := func() error { return c.RemoveAll(ctx, directoryPath+"/"+entry.Name()) }
			if !entry.IsDir() {
				removals.Go(remove)
			} else if err == nil {
				err = remove()
			}
		}
		if err := errors.Join(err, removals.Wait()); err != nil {
			return err
		}
	}
}

// Rename moves oldPath to newPath atomically, replacing what is there as rename(2) does.
func (c *Client) Rename(ctx context.Context, oldPath, newPath string) error {
	return newLinkError("rename", oldPath, newPath, c.runInParent(ctx, oldPath, func(oldParent uint64, oldName string) error {
		return c.runInParent(ctx, newPath, func(newParent uint64, newName string) error {
			_, err := c.fileSystem.Rename(ctx, c.credentials, oldParent, oldName, newParent, newName, 0)
			return err
		})
	}))
}

// Link makes newPath a hard link to the file at oldPath.
func (c *Client) Link(ctx context.Context, oldPath, newPath string) error {
	return newLinkError("link", oldPath, newPath, c.runInParent(ctx, newPath, func(parent uint64, name string) error {
		attributes, err := c.fileSystem.ResolvePath(ctx, c.credentials, oldPath, false)
		if err == nil {
			_, err = c.fileSystem.Link(ctx, c.credentials, attributes.Inode, parent, name)
		}
		return err
	}))
}

// Symlink creates a symbolic link to target at path. This package resolves an
// absolute target from the root of the cluster, and a mount from the root of its machine.
func (c *Client) Symlink(ctx context.Context, target, path string) error {
	return newLinkError("symlink", target, path, c.runInParent(ctx, path, func(parent uint64, name string) error {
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
