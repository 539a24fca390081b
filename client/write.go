package client

import (
	"bytes"
	"io"
	"os"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs"
)

// Write implements [io.Writer]. It writes all of data or nothing. With
// os.O_APPEND it appends atomically, whatever other clients append.
func (f *File) Write(data []byte) (int, error) {
	if err := f.runPositionedCall("write", func() (err error) {
		offset, length := f.offset, int64(len(data))
		if f.flags&os.O_APPEND != 0 && length > 0 {
			offset, err = f.handle.Append(f.ctx, f.client.credentials, bytes.NewReader(data), length)
		} else {
			err = f.handle.Write(f.ctx, f.client.credentials, bytes.NewReader(data), offset, length)
		}
		if err == nil {
			f.offset = offset + length
		}
		return err
	}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteAt implements [io.WriterAt]. It writes all of data or nothing. As in
// package os, it fails on a file that was opened with os.O_APPEND.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.runCall("write", func() error {
		if f.flags&os.O_APPEND != 0 {
			return syscall.EINVAL
		}
		return f.handle.Write(f.ctx, f.client.credentials, bytes.NewReader(data), offset, int64(len(data)))
	}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// ReadFrom implements [io.ReaderFrom], so that [io.Copy] commits up to 4 MiB at a
// time instead of 32 KiB. The copy as a whole is not atomic.
func (f *File) ReadFrom(reader io.Reader) (int64, error) {
	data := buffer.Allocate(copyBufferBytes)
	defer data.Release()
	return io.CopyBuffer(struct{ io.Writer }{f}, struct{ io.Reader }{reader}, data.Bytes())
}

// Truncate sets the size of the file.
func (f *File) Truncate(size int64) error {
	return f.runCall("truncate", func() error {
		_, err := f.client.fileSystem.SetAttributes(f.ctx, f.client.credentials, f.inode, fs.AttributeChanges{Size: &size, File: f.handle})
		return err
	})
}

// Sync is never needed for durability, because a write is durable when it returns.
func (f *File) Sync() error {
	return f.runCall("sync", func() error { return f.handle.Sync(f.ctx) })
}
