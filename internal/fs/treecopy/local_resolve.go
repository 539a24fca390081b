package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// resolveLocalPath returns the directory and the name of the entry to which path leads, which need not exist. A directory is "." in itself.
//
// The kernel follows each symbolic link, so fs.protected_symlinks and nosymfollow apply.
func resolveLocalPath(path string) (parent descriptor, name string, _ error) {
	opened, err := openDescriptor(path, 0)
	if errors.Is(err, unix.ENOENT) {
		return resolveAbsentPath(path)
	} else if err != nil {
		return -1, "", err
	}
	target, err := opened.findEntry(context.Background(), "")
	if err == nil && target.IsDirectory() {
		return opened, ".", nil
	}
	defer opened.close()
	if err != nil {
		return -1, "", err
	}
	return findParent(path, target)
}

func resolveAbsentPath(path string) (parent descriptor, name string, _ error) {
	parent, name, err := descriptor(unix.AT_FDCWD).openParent(path)
	if err != nil {
		return -1, "", err
	}
	if found, err := parent.findEntry(context.Background(), name); err == nil && found.IsSymlink() {
		parent.close()
		return -1, "", fmt.Errorf("%q is a symbolic link whose target cannot be resolved: %w", name, unix.ENOENT)
	}
	return parent, name, nil
}

// findParent repeats the resolution of the last component of path, which has led the kernel to target.
func findParent(path string, target *entry) (parent descriptor, name string, _ error) {
	parent, name, err := descriptor(unix.AT_FDCWD).openParent(path)
	for symlinkCount := 0; err == nil; symlinkCount++ {
		linkParent := parent
		if path, err = parent.readLink(name); err != nil { // The entry is no symbolic link.
			found, err := parent.findEntry(context.Background(), name)
			// Without a link, the result does not depend on target, which another copy may have replaced.
			if symlinkCount == 0 || err == nil && found.getFileID() == target.getFileID() {
				return parent, name, nil
			}
			parent.close()
			return -1, "", cmp.Or(err, errSourceChanged)
		}
		if err = unix.ELOOP; symlinkCount < fs.MaxSymlinkCount {
			parent, name, err = linkParent.openParent(path)
		}
		linkParent.close()
	}
	return -1, "", err
}

// openParent opens the directory of the last component of path, which is relative to d.
func (d descriptor) openParent(path string) (parent descriptor, name string, _ error) {
	parentPath, name := filepath.Split(strings.TrimRight(path, "/"))
	number, err := unix.Openat(int(d), cmp.Or(parentPath, "."), unix.O_DIRECTORY|unix.O_PATH|unix.O_CLOEXEC, 0)
	return descriptor(number), name, err
}

// readLink reads d itself if name is empty.
func (d descriptor) readLink(name string) (string, error) {
	target := make([]byte, unix.PathMax)
	length, err := unix.Readlinkat(int(d), name, target)
	return string(target[:max(length, 0)]), err
}
