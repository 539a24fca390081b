package mountedpath

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
)

// IsInMount reports whether the local path, which need not exist or be accessible, leads into a Nereid mount.
func IsInMount(path string) (isInMount bool) {
	findAncestor(path, func(ancestor string) (err error) {
		isInMount, err = mount.ContainsFile(ancestor)
		return err
	})
	return isInMount
}

// MayBeInMount is IsInMount for an open file. It needs no /proc, and is also true if an outage prevents the answer.
func MayBeInMount(file *os.File) bool {
	_, err := unix.Fgetxattr(int(file.Fd()), fs.OriginXattrName, nil)
	return err == nil || errors.Is(err, unix.EIO)
}

// IsEntryInMount is IsInMount for the directory that holds the last name of path.
func IsEntryInMount(path string) bool {
	directory, _ := splitPath(path)
	return IsInMount(directory)
}

// findAncestor returns the longest part of path for which check succeeds, and the name after that part.
func findAncestor(path string, check func(path string) error) (ancestor, nextName string) {
	for symlinkCount := 0; check(path) != nil && path != "."; path, nextName = splitPath(path) {
		path = strings.TrimRight(path, "/")
		if target := followSymlinks(path); target != path && symlinkCount < fs.MaxSymlinkCount {
			path, symlinkCount = target, symlinkCount+1
		}
	}
	return path, nextName
}

// splitPath does not clean path, because ".." after a symbolic link is not its lexical parent.
func splitPath(path string) (directory, name string) {
	directory, name = filepath.Split(strings.TrimRight(path, "/"))
	return cmp.Or(strings.TrimRight(directory, "/"), directory, "."), name
}

// followSymlinks resolves the last component of path, also if its target is absent.
func followSymlinks(path string) string {
	for range fs.MaxSymlinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = atomicfile.GetSiblingPath(path, target)
		}
		path = target
	}
	return path
}
