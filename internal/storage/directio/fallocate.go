package directio

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Preallocate assigns disk blocks to length bytes at offset. Like PunchHole, it does
// nothing for an in-memory file, or if the filesystem lacks the operation.
func Preallocate(file vfs.File, offset, length int64) error {
	return fallocate(file, 0, offset, length)
}

// PunchHole returns the disk blocks of length bytes at offset to the filesystem.
func PunchHole(file vfs.File, offset, length int64) error {
	return fallocate(file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func fallocate(file vfs.File, mode uint32, offset, length int64) error {
	for file.Fd() != vfs.InvalidFd {
		switch err := unix.Fallocate(int(file.Fd()), mode, offset, length); {
		case err == nil, errors.Is(err, unix.EOPNOTSUPP):
			return nil
		case !errors.Is(err, unix.EINTR):
			return fmt.Errorf("fallocate mode %#x, offset %d, length %d: %w", mode, offset, length, err)
		}
	}
	return nil
}
