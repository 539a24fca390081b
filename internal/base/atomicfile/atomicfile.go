// Package atomicfile replaces a local file atomically and durably: after a crash it has the old or the new content.
// The files of a store use engine.ReplaceFile instead, because their disk may be simulated.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Replace sets the content of the file at path. A new file gets mode, and an existing one keeps its own.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return replaceFile(path, content, func(*os.File) error { return nil }, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
}

// ReplaceSecret sets the content of the file at path. A new file gets mode 0600.
// An existing one keeps its owner, its group, and its mode without clearedMode.
func ReplaceSecret(path string, content []byte, clearedMode fs.FileMode) error {
	copyAttributes := func(file *os.File) error {
		if info, err := os.Stat(path); err == nil {
			status := info.Sys().(*syscall.Stat_t)
			return errors.Join(file.Chown(int(status.Uid), int(status.Gid)), file.Chmod(info.Mode()&^clearedMode))
		}
		return nil
	}
	return replaceFile(path, content, copyAttributes, renameio.WithPermissions(0o600))
}

// replaceFile calls setAttributes for the temporary file while it is still empty.
func replaceFile(path string, content []byte, setAttributes func(*os.File) error, options ...renameio.Option) error {
	file, err := renameio.NewPendingFile(path, append(options, renameio.WithTempDir(filepath.Dir(path)))...)
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary file after another error
	if err := setAttributes(file.File); err != nil {
		return err
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncParent(path)
}

// GetSiblingPath replaces the last component of path with name. It does not clean the
// directory as filepath.Dir does, because ".." after a symbolic link leads to the target's parent.
func GetSiblingPath(path, name string) string {
	directory, _ := filepath.Split(path)
	return directory + name
}

// SyncParent makes the entry of path in its directory durable.
func SyncParent(path string) error {
	directory, err := os.Open(GetSiblingPath(path, "."))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
