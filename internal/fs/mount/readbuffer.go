package mount

import (
	"fmt"
	"os"
)

// readBuffer holds the snapshot of a read call. It is the caller's own buffer if that can be repeated.
type readBuffer interface {
	StoreAt(data []byte, position int64) error
	ReadAt(destination []byte, position int64) (int, error)
}

// fileBuffer is an unlinked local file, because a call can have 2 GiB. Its errors wrap no errno, which would be taken for that of the call.
type fileBuffer struct{ *os.File }

func (b fileBuffer) StoreAt(data []byte, position int64) error {
	_, err := b.WriteAt(data, position)
	return describeBufferError(err)
}

func describeBufferError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("keep the snapshot of a read with overlapping segments: %v", err) //nolint:errorlint // See fileBuffer.
}

// openBuffer sets f.buffer.
func (f *bufferFill) openBuffer() error {
	if f.call.CanRepeatBuffer() {
		f.buffer = &f.call
		return nil
	}
	file, err := os.CreateTemp("", "nereid-read")
	if err == nil {
		f.buffer, err = fileBuffer{file}, os.Remove(file.Name())
	}
	return describeBufferError(err)
}

// closeBuffer follows the return of the call.
func (f *bufferFill) closeBuffer() {
	if file, isFile := f.buffer.(fileBuffer); isFile {
		_ = file.Close()
	}
}
