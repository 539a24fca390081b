// Package vfs names the filesystem interface through which a node reaches its disk,
// so that tests and the simulation can substitute one in memory.
//
// The interface is Pebble's. Packages outside storage use these aliases, and never import Pebble.
package vfs

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

type (
	// FS is a filesystem.
	FS = vfs.FS
	// File is an open file or directory of an FS.
	File = vfs.File
	// OpenOption configures a file as it is opened.
	OpenOption = vfs.OpenOption
	// DiskUsage is the size and the free space of an FS.
	DiskUsage = vfs.DiskUsage
	// DiskWriteCategory names the purpose of a file that is opened for writing.
	DiskWriteCategory = vfs.DiskWriteCategory
	// MemFS is an FS in memory.
	MemFS = vfs.MemFS
	// CrashCloneCfg selects the unsynced data that MemFS.CrashClone keeps.
	CrashCloneCfg = vfs.CrashCloneCfg
)

const (
	// WriteCategoryUnspecified is the DiskWriteCategory of a file that is not a table.
	WriteCategoryUnspecified = vfs.WriteCategoryUnspecified
	// InvalidFd is the descriptor of a file in memory.
	InvalidFd = vfs.InvalidFd
)

// Default is the filesystem of the operating system.
var Default FS = systemFS{vfs.Default}

type systemFS struct{ FS }

// Rename omits the lstat of os.Rename, which takes as long as the rename. Each sync of the log renames two markers.
func (systemFS) Rename(oldPath, newPath string) error {
	if err := unix.Rename(oldPath, newPath); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// Unwrap lets Pebble recognize a real filesystem.
func (f systemFS) Unwrap() FS { return f.FS }

// NewMem returns an empty FS in memory.
func NewMem() *MemFS { return vfs.NewMem() }

// NewCrashableMem returns an empty FS in memory that supports MemFS.CrashClone.
func NewCrashableMem() *MemFS { return vfs.NewCrashableMem() }
