// Package directio lets a file bypass the page cache, and assigns and frees its disk blocks.
package directio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Enable does nothing for an in-memory file, or if the filesystem lacks direct I/O.
// Afterwards the memory, offset and length of each transfer must be multiples of buffer.Alignment.
func Enable(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}
