// Package errorfs injects errors and delays into a vfs.FS. It aliases Pebble's package
// of that name for the tests outside storage.
package errorfs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

type (
	// Op describes one call of the filesystem.
	Op = errorfs.Op
	// InjectorFunc runs before each call. An error that it returns fails the call.
	InjectorFunc = errorfs.InjectorFunc
)

// The values of Op.Kind.
const (
	OpCreate       = errorfs.OpCreate
	OpFileRead     = errorfs.OpFileRead
	OpFileReadAt   = errorfs.OpFileReadAt
	OpFileSync     = errorfs.OpFileSync
	OpFileSyncData = errorfs.OpFileSyncData
)

// Wrap returns a filesystem that calls inject before each call of fileSystem.
func Wrap(fileSystem vfs.FS, inject InjectorFunc) vfs.FS { return errorfs.Wrap(fileSystem, inject) }
