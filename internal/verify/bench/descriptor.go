package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const createFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL

// descriptor is an open file that bypasses package os, which registers each
// file with the poller and so adds FUSE requests to the measured ones.
type descriptor struct {
	number int
	path   string
}

// callOnPath runs a system call and adds operation and path to its error. It
// retries EINTR, which the runtime's preemption signal causes on some filesystems.
func callOnPath(operation, path string, call func() error) error {
	for {
		if err := call(); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: path, Err: err}
		}
	}
}

// useFile opens path, calls use and closes the file.
func useFile(path string, flags int, use func(descriptor) error) error {
	file := descriptor{path: path}
	if err := callOnPath("open", path, func() (err error) {
		file.number, err = unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
		return err
	}); err != nil {
		return err
	}
	useErr := use(file)
	// Linux releases the descriptor even if close fails, so EINTR must not be retried.
	if err := unix.Close(file.number); err != nil && useErr == nil {
		return &fs.PathError{Op: "close", Path: path, Err: err}
	}
	return useErr
}

// writeBytes writes data with one call.
func (d descriptor) writeBytes(data []byte) error {
	return callOnPath("write", d.path, func() error {
		length, err := unix.Write(d.number, data)
		if err == nil && length != len(data) {
			return fmt.Errorf("wrote %d of %d bytes", length, len(data))
		}
		return err
	})
}

// readBytes reads into data with one call.
func (d descriptor) readBytes(data []byte) (length int, err error) {
	err = callOnPath("read", d.path, func() error {
		length, err = unix.Read(d.number, data)
		return err
	})
	return length, err
}

func (d descriptor) syncFile() error {
	return callOnPath("fsync", d.path, func() error { return unix.Fsync(d.number) })
}

// classifyAbsence turns the absence of a file whose creation has returned into a mismatch.
func classifyAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errMismatch, err)
	}
	return err
}

// unknownSize is the final size of a file that still grows.
const unknownSize = -1

// verifyFile reads path to its end in calls of readSize, and expects the bytes of expected.
func verifyFile(ctx context.Context, path string, expected workload.Span, readSize int64) error {
	return followFile(ctx, path, expected, readSize, expected.GetSize)
}

// followFile is verifyFile for a prefix of expected. It polls at the end of the file while getFinalSize returns unknownSize.
func followFile(ctx context.Context, path string, expected workload.Span, readSize int64, getFinalSize func() int64) error {
	readBuffer := buffer.Allocate(int(readSize))
	defer readBuffer.Release()
	data := readBuffer.Bytes()
	return classifyAbsence(useFile(path, unix.O_RDONLY, func(file descriptor) error {
		for offset := int64(0); ctx.Err() == nil; {
			finalSize := getFinalSize()
			length, err := file.readBytes(data)
			if err == nil {
				err = addPath(path, expected.VerifyBytes(data[:length], offset))
			}
			switch offset += int64(length); {
			case err != nil:
				return err
			case length < len(data) && finalSize == unknownSize:
				clock.Sleep(ctx, tailPollInterval)
			case length == 0 && offset == finalSize:
				return nil
			case length == 0:
				return fmt.Errorf("%w: %s has size %d, expected %d", errMismatch, path, offset, finalSize)
			}
		}
		return context.Cause(ctx)
	}))
}
