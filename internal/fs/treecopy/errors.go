package treecopy

import (
	"context"
	"errors"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// sourceError marks an error of the source, because EIO is an outage only on a side that is in a mount.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// markSourceError returns nil for nil.
func markSourceError(err error) error {
	if err == nil {
		return nil
	}
	return sourceError{err}
}

// readError marks a failed read of the bytes of a source, which can be a damaged chunk. In an outage, the next call for metadata fails too.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// markedSourceFile marks the errors of the reads of a source.
type markedSourceFile struct{ file }

func (f markedSourceFile) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	length, err := f.file.ReadAt(ctx, destination, offset)
	if err != nil {
		err = sourceError{readError{err}}
	}
	return length, err
}

// isMountOutage reports the errors with which a mount fails every call, once it is cut off or dead.
func isMountOutage(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED)
}

// endsCopy reports whether every other path would get err too.
func (c *copier) endsCopy(err error) bool {
	switch errno := fs.GetErrno(err); {
	case errno == syscall.ENOSPC, errno == syscall.EDQUOT, errno == syscall.EROFS:
		return true
	case errors.Is(err, kvclient.ErrUnavailable), errors.Is(err, kvclient.ErrNamedSnapshotDeleted):
		return true
	case errors.As(err, &readError{}) && errors.Is(err, syscall.EIO):
		return false
	case errors.As(err, &sourceError{}): // Only the deletion of a snapshot makes one of its inodes stale.
		return c.isSourceInMount && (isMountOutage(err) || c.sourceOrigin.IsInSnapshot && (errno == syscall.ESTALE || errno == syscall.ENOENT))
	default:
		return c.isDestinationInMount && isMountOutage(err)
	}
}
