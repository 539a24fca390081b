package engine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// FormatVersion identifies the layout of the engine's keys and of the payload files.
const FormatVersion = 5

// formatFileName is a plain file, so that the version is checked before Pebble
// replays or rewrites anything.
const formatFileName = "NEREID-FORMAT"

// temporarySuffix marks a file that a rename will publish.
const temporarySuffix = ".tmp"

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

func lockDirectory(fileSystem vfs.FS, directory string) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if err == nil {
		return lock, nil
	}
	// Pebble reports a failure to create the lock file as a path error, and a
	// held lock as an errno or as untyped text.
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return nil, fmt.Errorf("%s: %w (%w)", directory, ErrDirectoryInUse, err)
}

// CheckStopped returns ErrDirectoryInUse while an engine is open in directory.
func CheckStopped(fileSystem vfs.FS, directory string) error {
	lock, err := lockDirectory(fileSystem, directory)
	if err != nil {
		return err
	}
	return lock.Close()
}

// readFormatVersion returns 0 for a new directory, and refuses an unsupported version.
func readFormatVersion(fileSystem vfs.FS, directory string) (uint64, error) {
	path := fileSystem.PathJoin(directory, formatFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("read disk format version: %w", err)
	}
	content, err := io.ReadAll(io.LimitReader(file, 64))
	if err = errors.Join(err, file.Close()); err != nil {
		return 0, fmt.Errorf("read disk format version: %w", err)
	}
	version, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%w: %s contains %q, expected a disk format version", ErrCorrupt, path, content)
	}
	if version > FormatVersion {
		return 0, fmt.Errorf("%s has disk format version %d, and this binary supports versions up to %d: upgrade the binary",
			directory, version, FormatVersion)
	}
	return version, nil
}

func writeFormatVersion(fileSystem vfs.FS, directory string, version int) error {
	return ReplaceFile(fileSystem, fileSystem.PathJoin(directory, formatFileName), fmt.Appendln(nil, version))
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// ReplaceFile atomically and durably sets the content of the file at path.
func ReplaceFile(fileSystem vfs.FS, path string, content []byte) error {
	err := writeFile(fileSystem, path+temporarySuffix, vfs.WriteCategoryUnspecified, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	return renameDurably(fileSystem, path+temporarySuffix, path)
}

// writeFile creates and syncs the file at path, with the content that produce writes.
func writeFile(fileSystem vfs.FS, path string, category vfs.DiskWriteCategory, produce func(io.Writer) error) error {
	file, err := fileSystem.Create(path, category)
	if err == nil {
		output := bufio.NewWriterSize(file, transferBufferBytes)
		err = errors.Join(produce(output), output.Flush(), file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func renameDurably(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// removeFiles deletes the files of the engine for which isSelected holds.
func (e *Engine) removeFiles(isSelected func(name string, sortedNames []string) bool) error {
	names, err := e.config.FS.List(e.config.Directory)
	slices.Sort(names)
	for _, name := range names {
		if isSelected(name, names) {
			err = errors.Join(err, e.config.FS.RemoveAll(e.config.FS.PathJoin(e.config.Directory, name)))
		}
	}
	return err
}
