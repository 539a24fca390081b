package client

import (
	"bytes"
	"context"
	"io"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs"
)

// copyBufferBytes is the size of the calls with which WriteTo and ReadFrom copy.
const copyBufferBytes = 4 << 20

// ReadFile returns one snapshot of the content of the file at path.
func (c *Client) ReadFile(ctx context.Context, path string) ([]byte, error) {
	return readWholeFile(c.Open(ctx, path))
}

// readWholeFile takes the results of an open call.
func readWholeFile(file io.ReadCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content bytes.Buffer
	if _, err := io.Copy(&content, file); err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}

// Read implements [io.Reader]. The bytes of one call come from one snapshot.
func (f *File) Read(data []byte) (length int, err error) {
	err = f.runPositionedCall("read", func() error {
		if length, err = f.handle.ReadAt(f.ctx, data, f.offset); err == nil && length == 0 && len(data) > 0 {
			return io.EOF
		}
		f.offset += int64(length)
		return err
	})
	return length, err
}

// ReadAt implements [io.ReaderAt]. The bytes of one call come from one snapshot.
func (f *File) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.runCall("read", func() error {
		if length, err = f.handle.ReadAt(f.ctx, data, offset); err == nil && length < len(data) {
			return io.EOF
		}
		return err
	})
	return length, err
}

// WriteTo implements [io.WriterTo], which [io.Copy] uses. It streams the rest of
// the file from one snapshot, whatever other clients write meanwhile.
func (f *File) WriteTo(writer io.Writer) (totalLength int64, err error) {
	var writeErr error
	err = f.runPositionedCall("read", func() error {
		view, err := f.handle.OpenView(f.ctx, f.offset, max(fs.MaxFileSize-f.offset, 0))
		if err != nil {
			return err
		}
		defer view.Close()
		data := buffer.Allocate(copyBufferBytes)
		defer data.Release()
		for writeErr == nil {
			if err := f.ctx.Err(); err != nil { // The read of a hole sends no request.
				return err
			}
			length, err := view.ReadAt(f.ctx, data.Bytes(), f.offset)
			if err != nil || length == 0 {
				return err
			}
			length, writeErr = writer.Write(data.Bytes()[:length])
			f.offset += int64(length)
			totalLength += int64(length)
		}
		return nil
	})
	if writeErr != nil {
		return totalLength, writeErr
	}
	return totalLength, err
}
