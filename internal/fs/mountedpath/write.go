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

// WriteFile writes input to the file at path from offset, as one transaction. A new file appears only with all its bytes.
func WriteFile(path string, input io.Reader, offset int64) error {
	existing, err := openForWriting(path)
	if errors.Is(err, unix.ENOENT) && !os.IsPathSeparator(path[len(path)-1]) {
		return createFile(followSymlinks(path), input, offset)
	} else if err != nil {
		return err
	}
	defer existing.Close()
	return writeTransaction(existing, input, offset)
}

func createFile(path string, input io.Reader, offset int64) error {
	directoryPath, _ := splitPath(path)
	descriptor, err := unix.Open(directoryPath, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return &os.PathError{Op: "create", Path: path, Err: err}
	}
	unnamed := os.NewFile(uintptr(descriptor), path)
	defer unnamed.Close()
	if err := writeTransaction(unnamed, input, offset); err != nil {
		return err
	}
	switch err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", descriptor), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); {
	case err == nil:
		return nil
	case !errors.Is(err, unix.EEXIST):
		return &os.PathError{Op: "link", Path: path, Err: err}
	}
	// Another process has created the file meanwhile.
	if _, err := unnamed.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	return WriteFile(path, unnamed, offset)
}

// writeTransaction leaves the abort after an error to the close of file.
func writeTransaction(file *os.File, input io.Reader, offset int64) error {
	transaction, err := beginTransaction(file)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, offset), writeLength)
	if _, err := output.ReadFrom(input); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	return transaction.Commit()
}
