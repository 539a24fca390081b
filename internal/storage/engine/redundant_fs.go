package engine

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
	optionsPrefix  = "OPTIONS-"
	mirrorSuffix   = ".mirror"
)

// redundantFS is the filesystem that Pebble sees. Each table gets a durable parity
// file before the manifest names it, and each manifest a mirror.
type redundantFS struct {
	vfs.FS
	// onReadError receives each failure to read a table. Pebble reports only wrong content.
	onReadError func(path string, err error)
}

func (r redundantFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	switch r.getRedundancySuffix(path) {
	case paritySuffix:
		return outputTable{File: file, table: tableFile{r, path}}, nil
	case mirrorSuffix:
		mirror, err := r.FS.Create(path+mirrorSuffix, category)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		// Pebble creates the marker that names the manifest before it syncs the directory.
		if err := SyncDirectory(r.FS, r.PathDir(path)); err != nil {
			return nil, errors.Join(err, file.Close(), mirror.Close())
		}
		return mirroredFile{File: file, mirror: mirror}, nil
	}
	return file, nil
}

// getRedundancySuffix returns what continues path in the name of the file that protects it, or "".
func (r redundantFS) getRedundancySuffix(path string) string {
	switch {
	case strings.HasSuffix(path, tableSuffix):
		return paritySuffix
	case strings.HasPrefix(r.PathBase(path), manifestPrefix):
		return mirrorSuffix
	}
	return ""
}

func (r redundantFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	if err != nil {
		if isDeviceError(err) {
			r.onReadError(path, err)
		}
		return nil, err
	}
	return inputTable{File: file, onError: func(err error) { r.onReadError(path, err) }}, nil
}

func (r redundantFS) Remove(path string) error {
	if suffix := r.getRedundancySuffix(path); suffix != "" {
		if err := r.FS.Remove(path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return r.FS.Remove(path)
}

func (r redundantFS) Unwrap() vfs.FS {
	return r.FS
}

type outputTable struct {
	vfs.File
	table tableFile
}

func (t outputTable) Close() error {
	if err := t.File.Close(); err != nil {
		return err
	}
	if err := writeFile(t.table.fileSystem, t.table.path+paritySuffix, compactionCategory, t.table.computeParity); err != nil {
		return err
	}
	// Pebble omits its sync if another one has followed the creation of the table.
	return SyncDirectory(t.table.fileSystem, t.table.fileSystem.PathDir(t.table.path))
}

type inputTable struct {
	vfs.File
	onError func(error)
}

func (t inputTable) ReadAt(content []byte, offset int64) (int, error) {
	length, err := t.File.ReadAt(content, offset)
	if length < len(content) && (errors.Is(err, io.EOF) || isDeviceError(err)) {
		t.onError(err)
	}
	return length, err
}

// mirroredFile is only appended to.
type mirroredFile struct {
	vfs.File
	mirror vfs.File
}

func (f mirroredFile) Write(content []byte) (int, error) {
	// A vfs.File may modify what it writes.
	if length, err := f.File.Write(bytes.Clone(content)); err != nil {
		return length, err
	}
	return f.mirror.Write(content)
}

func (f mirroredFile) Sync() error { return errors.Join(f.File.Sync(), f.mirror.Sync()) }

func (f mirroredFile) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }

// isOrphan selects the files that only a crash leaves: a temporary one, or the parity or
// the mirror of a deleted one. It requires that every live table is in sortedNames.
func isOrphan(name string, sortedNames []string) bool {
	_, hasOwner := slices.BinarySearch(sortedNames, strings.TrimSuffix(strings.TrimSuffix(name, paritySuffix), mirrorSuffix))
	return !hasOwner || strings.HasSuffix(name, temporarySuffix)
}

// isOptionsFile selects Pebble's record of its options, which it writes at each start.
// It has no checksum, and Pebble refuses to start if the previous one is damaged.
func isOptionsFile(name string, _ []string) bool {
	return strings.HasPrefix(name, optionsPrefix)
}
