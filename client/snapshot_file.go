package client

import (
	"context"
	"io"
	iofs "io/fs"
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs"
)

// SnapshotFile is an open file or directory of a Snapshot. It is safe for concurrent use.
type SnapshotFile struct {
	ctx        context.Context
	owner      *Snapshot
	path       string
	attributes *fs.Attributes
	reader     *fs.SnapshotReader
	isClosed   atomic.Bool

	// positionMutex is held during each call that uses offset or lastName.
	positionMutex sync.Mutex
	offset        int64
	// page holds the entries that were fetched but not returned. lastName is the last that was fetched.
	page     []fs.Entry
	lastName string
}

var _ interface {
	iofs.ReadDirFile
	io.ReadSeeker
	io.ReaderAt
	io.WriterTo
} = (*SnapshotFile)(nil)

// runCall runs call unless the file is closed, and converts its error. io.EOF passes unchanged.
func (f *SnapshotFile) runCall(operation string, call func() error) error {
	return runFileCall(f.ctx, operation, f.path, f.isClosed.Load() || f.owner.client.lifetime.Err() != nil, call)
}

// Name returns the path with which the file was opened.
func (f *SnapshotFile) Name() string { return f.path }

// Stat describes the file.
func (f *SnapshotFile) Stat() (iofs.FileInfo, error) {
	if err := f.runCall("stat", func() error {
		_, err := f.owner.snapshot.GetAttributes(f.ctx, f.attributes.Inode)
		return err
	}); err != nil {
		return nil, err
	}
	return f.owner.newFileInfo("stat", f.path, f.attributes, nil)
}

// ReadAt implements [io.ReaderAt].
func (f *SnapshotFile) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.runCall("read", func() error {
		if f.attributes.IsDirectory() {
			return syscall.EISDIR
		}
		if length, err = f.reader.ReadAt(f.ctx, data, offset); err == nil && length < len(data) {
			return io.EOF
		}
		return err
	})
	return length, err
}

// Read implements [io.Reader].
func (f *SnapshotFile) Read(data []byte) (int, error) {
	f.positionMutex.Lock()
	defer f.positionMutex.Unlock()
	length, err := f.ReadAt(data, f.offset)
	if f.offset += int64(length); length > 0 {
		err = nil
	}
	return length, err
}

// WriteTo implements [io.WriterTo], so that [io.Copy] reads 4 MiB at a time instead of 32 KiB.
func (f *SnapshotFile) WriteTo(writer io.Writer) (int64, error) {
	data := buffer.Allocate(copyBufferBytes)
	defer data.Release()
	return io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{f}, data.Bytes())
}

// Seek implements [io.Seeker]. In a directory, a seek to 0 restarts ReadDir.
func (f *SnapshotFile) Seek(offset int64, whence int) (int64, error) {
	f.positionMutex.Lock()
	defer f.positionMutex.Unlock()
	if err := f.runCall("seek", func() error {
		origin, isKnown := map[int]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.attributes.Size}[whence]
		if !isKnown || origin+offset < 0 {
			return syscall.EINVAL
		}
		if f.offset = origin + offset; f.offset == 0 && whence != io.SeekCurrent {
			f.page, f.lastName = nil, ""
		}
		return nil
	}); err != nil {
		return 0, err
	}
	return f.offset, nil
}

// ReadDir implements [io/fs.ReadDirFile]. The entries are sorted by name.
func (f *SnapshotFile) ReadDir(limit int) (entries []iofs.DirEntry, err error) {
	f.positionMutex.Lock()
	defer f.positionMutex.Unlock()
	err = f.runCall("readdir", func() (err error) {
		if !f.attributes.IsDirectory() {
			return syscall.ENOTDIR
		}
		for ; limit <= 0 || len(entries) < limit; f.page = f.page[1:] {
			if len(f.page) == 0 {
				if f.page, _, err = f.owner.snapshot.ReadEntries(f.ctx, f.attributes.Inode, f.lastName); len(f.page) == 0 {
					break
				}
				f.lastName = f.page[len(f.page)-1].Name
			}
			entries = append(entries, directoryEntry{directory: f, entry: f.page[0]})
		}
		if err == nil && limit > 0 && len(entries) == 0 {
			return io.EOF
		}
		return err
	})
	return entries, err
}

func (f *SnapshotFile) describeEntry(entry fs.Entry) (iofs.FileInfo, error) {
	var attributes *fs.Attributes
	err := f.owner.client.credentials.CheckAccess(fs.MayExecute, f.attributes)
	if err == nil {
		attributes, err = f.owner.snapshot.GetAttributes(f.ctx, entry.Inode)
	}
	return f.owner.newFileInfo("lstat", path.Join(f.path, entry.Name), attributes, err)
}

// Close makes later calls fail.
func (f *SnapshotFile) Close() error {
	if f.isClosed.Swap(true) {
		return &iofs.PathError{Op: "close", Path: f.path, Err: iofs.ErrClosed}
	}
	return nil
}
