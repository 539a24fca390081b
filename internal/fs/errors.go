package fs

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

var (
	// ErrLookupRequired reports that Create found the name taken by something that it
	// cannot open, such as a symbolic link or a special file. The caller resolves the name again.
	ErrLookupRequired = fmt.Errorf("the name was taken since its lookup: %w", syscall.ESTALE)
	// ErrSessionExpired reports a call that depends on a lock of an expired session.
	ErrSessionExpired = fmt.Errorf("the client's session expired, and the file's locks were released: %w", syscall.EIO)
)

// GetErrno returns the errno with which a system call reports err, or 0 if err is nil.
func GetErrno(err error) syscall.Errno {
	var errno syscall.Errno
	switch {
	case err == nil:
		return 0
	case errors.Is(err, kvclient.ErrNoSpace):
		return syscall.ENOSPC
	case errors.Is(err, kvclient.ErrReadOnly):
		return syscall.EROFS
	// These may wrap the errno of a socket, which says nothing about the file.
	case errors.Is(err, kvclient.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return syscall.EIO
	case errors.As(err, &errno):
		return errno
	default:
		return syscall.EIO
	}
}

// IsPermanent reports an error with which every later call of this client fails too, as after the revocation of its credential.
func IsPermanent(err error) bool { return kvclient.IsPermanent(err) }

// isUnavailable reports an error that is not an answer of the filesystem. A commit may have taken effect.
func isUnavailable(err error) bool {
	return GetErrno(err) == syscall.EIO && !errors.Is(err, ErrSessionExpired)
}

func isConditionError(err error) bool {
	var conditionError *kvclient.ConditionError
	return errors.As(err, &conditionError)
}

func newStaleError(inode uint64) error {
	return fmt.Errorf("inode %#x no longer exists: %w", inode, syscall.ESTALE)
}

func newEntryError(directory uint64, name string, errno syscall.Errno) error {
	return fmt.Errorf("entry %q of directory %#x: %w", name, directory, errno)
}

func newInodeError(inode uint64, errno syscall.Errno) error {
	return fmt.Errorf("inode %#x: %w", inode, errno)
}

func newRemovedError(directory uint64) error {
	return fmt.Errorf("directory %#x has been removed: %w", directory, syscall.ENOENT)
}
