package mountedpath

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// writeLength is the chunk size. A pipe supplies 64 KiB at a time, and each write is a FUSE request.
const writeLength = 4 << 20

// Placement says where the input of WriteFile goes.
type Placement struct {
	Offset int64
	// CoversFile makes the write fail with ERANGE if the file is longer than the end of the input.
	CoversFile bool
}

// WriteFile writes input to the file at path, as one transaction. A new file appears only with all its bytes.
func WriteFile(path string, input io.Reader, placement Placement) error {
	existing, err := openForWriting(path)
	if errors.Is(err, unix.ENOENT) && !os.IsPathSeparator(path[len(path)-1]) {
		return createFile(followSymlinks(path), input, placement)
	} else if err != nil {
		return err
	}
	defer existing.Close()
	return writeTransaction(existing, input, placement)
}

func createFile(path string, input io.Reader, placement Placement) error {
	directoryPath, _ := splitPath(path)
	descriptor, err := unix.Open(directoryPath, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return &os.PathError{Op: "create", Path: path, Err: err}
	}
	unnamed := os.NewFile(uintptr(descriptor), path)
	defer unnamed.Close()
	if err := writeTransaction(unnamed, input, Placement{Offset: placement.Offset}); err != nil {
		return err
	}
	switch err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", descriptor), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); {
	case err == nil:
		return nil
	case !errors.Is(err, unix.EEXIST):
		return &os.PathError{Op: "link", Path: path, Err: err}
	}
	// Another process has created the file meanwhile.
	if _, err := unnamed.Seek(placement.Offset, io.SeekStart); err != nil {
		return err
	}
	return WriteFile(path, unnamed, placement)
}

// writeTransaction leaves the abort after an error to the close of file.
func writeTransaction(file *os.File, input io.Reader, placement Placement) error {
	transaction, err := beginTransaction(file)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, placement.Offset), writeLength)
	length, err := output.ReadFrom(input)
	if err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if placement.CoversFile {
		if err := transaction.requireMaxSize(placement.Offset + length); err != nil {
			return err
		}
	}
	return transaction.Commit()
}
