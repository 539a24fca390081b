package client

import (
	"context"
	"io"
	iofs "io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// File is an open file or directory. It stays usable after its last name is
// removed. It is safe for concurrent use.
type File struct {
	ctx    context.Context
	client *Client
	path   string
	flags  int
	inode  uint64
	handle *fs.File

	// Lock order: closeMutex, then positionMutex.
	// closeMutex is held shared by every call, so Close waits for running calls.
	closeMutex sync.RWMutex
	isClosed   bool

	// positionMutex is held during each call that uses offset or listing.
	positionMutex sync.Mutex
	offset        int64
	// listing is nil until the first ReadDir.
	listing *listing
}

var _ interface {
	iofs.ReadDirFile
	io.ReadWriteSeeker
	io.ReaderAt
	io.WriterAt
	io.ReaderFrom
	io.WriterTo
} = (*File)(nil)

// Open opens a file or a directory for reading.
func (c *Client) Open(ctx context.Context, path string) (*File, error) {
	return c.OpenFile(ctx, path, os.O_RDONLY, 0)
}

// Create creates a file with permissions 0o644, or truncates an existing one, and
// opens it for reading and writing. [Client.BeginReplace] is the atomic alternative.
func (c *Client) Create(ctx context.Context, path string) (*File, error) {
	return c.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile opens a file with the flags of [os.OpenFile]. permissions applies to a new file.
func (c *Client) OpenFile(ctx context.Context, path string, flags int, permissions iofs.FileMode) (*File, error) {
	handle, attributes, err := c.fileSystem.OpenPath(ctx, c.credentials, path, flags, encodePermissions(permissions))
	if err != nil {
		return nil, newPathError("open", path, err)
	}
	return &File{ctx: ctx, client: c, path: path, flags: flags, inode: attributes.Inode, handle: handle}, nil
}

// Name returns the path with which the file was opened.
func (f *File) Name() string { return f.path }

// runCall runs call unless the file is closed, and converts its error. io.EOF passes unchanged.
func (f *File) runCall(operation string, call func() error) error {
	f.closeMutex.RLock()
	defer f.closeMutex.RUnlock()
	return runFileCall(f.ctx, operation, f.path, f.isClosed || f.client.lifetime.Err() != nil, call)
}

func runFileCall(ctx context.Context, operation, path string, isClosed bool, call func() error) error {
	if isClosed {
		return &iofs.PathError{Op: operation, Path: path, Err: iofs.ErrClosed}
	}
	if err := ctx.Err(); err != nil {
		return newPathError(operation, path, err)
	}
	err := call()
	if err == io.EOF { //nolint:errorlint // a wrapped io.EOF comes from a broken connection
		return err
	}
	return newPathError(operation, path, err)
}

// runPositionedCall is runCall with positionMutex held.
func (f *File) runPositionedCall(operation string, call func() error) error {
	return f.runCall(operation, func() error {
		f.positionMutex.Lock()
		defer f.positionMutex.Unlock()
		return call()
	})
}

// Stat describes the file.
func (f *File) Stat() (iofs.FileInfo, error) {
	var attributes *fs.Attributes
	if err := f.runCall("stat", func() (err error) {
		attributes, err = f.client.fileSystem.ObserveAttributes(f.ctx, f.inode)
		return err
	}); err != nil {
		return nil, err
	}
	return newFileInfo("stat", f.path, attributes, nil)
}

// Seek implements [io.Seeker]. In a directory, a seek to 0 restarts ReadDir.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	if err := f.runPositionedCall("seek", func() error {
		switch whence {
		case io.SeekStart:
		case io.SeekCurrent:
			offset += f.offset
		case io.SeekEnd:
			attributes, err := f.client.fileSystem.ObserveAttributes(f.ctx, f.inode)
			if err != nil {
				return err
			}
			offset += attributes.Size
		default:
			return syscall.EINVAL
		}
		if offset < 0 {
			return syscall.EINVAL
		}
		if offset == 0 && whence != io.SeekCurrent {
			f.closeListing()
		}
		f.offset = offset
		return nil
	}); err != nil {
		return 0, err
	}
	return offset, nil
}

// Close waits for the running calls on the file, and releases it.
func (f *File) Close() error {
	f.closeMutex.Lock()
	defer f.closeMutex.Unlock()
	if f.isClosed {
		return &iofs.PathError{Op: "close", Path: f.path, Err: iofs.ErrClosed}
	}
	f.isClosed = true
	f.closeListing()
	return newPathError("close", f.path, f.handle.Close(context.WithoutCancel(f.ctx)))
}
