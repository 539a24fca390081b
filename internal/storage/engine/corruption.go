package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

// ErrCorrupt reports that a file of the engine is damaged, absent or unreadable.
// The owner closes the engine and calls Repair.
var ErrCorrupt = errors.New("engine is corrupt")

// corruptFileError is an ErrCorrupt that tells Repair which file to examine.
type corruptFileError struct {
	path  string
	cause error
}

func (e corruptFileError) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrCorrupt, e.path, e.cause)
}

func (e corruptFileError) Unwrap() []error { return []error{ErrCorrupt, e.cause} }

// isCorruption reports whether err is caused by the disk, and not by a limit or a permission of the process.
func isCorruption(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, wal.ErrCorrupt) || pebble.IsCorruptionError(err) || record.IsInvalidRecord(err) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || isDeviceError(err)
}

// isDeviceError reports whether the device or the filesystem failed a read. A later one may succeed.
func isDeviceError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN, syscall.ENXIO, syscall.ENODEV, syscall.EREMOTEIO, syscall.ESTALE:
		return true
	}
	return false
}

// markCorruption makes err, which may be nil, an ErrCorrupt if the disk has caused it.
func markCorruption(err error) error {
	if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) || !isCorruption(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func (e *Engine) reportCorruption(path string, cause error) {
	err := corruptFileError{path: path, cause: cause}
	if e.config.OnCorruption == nil {
		e.Fail(err)
	}
	e.config.OnCorruption(err)
}
