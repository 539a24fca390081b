package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// createLocalFile starts the local destination of a copy. It follows a symbolic link, as cp(1) does.
func createLocalFile(path string, permissions fs.FileMode) (pendingFile, error) {
	if info, err := os.Stat(path); err == nil && isStandardOutput(info) {
		return specialFile{os.Stdout}, nil
	} else if err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return specialFile{file}, err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if _, linkErr := os.Readlink(path); linkErr == nil {
		return nil, fmt.Errorf("%s is a symbolic link whose target cannot be resolved: %w", path, err)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(permissions))
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return &temporaryFile{file: file}, nil
}

// isStandardOutput recognizes /dev/stdout also if it is redirected to a regular file.
func isStandardOutput(info fs.FileInfo) bool {
	outputInfo, err := os.Stdout.Stat()
	return err == nil && os.SameFile(info, outputInfo)
}

// specialFile is a device, a pipe or the standard output, which is written in place because a rename would replace it.
type specialFile struct{ file *os.File }

func (f specialFile) Write(data []byte) (int, error) { return f.file.Write(data) }
func (f specialFile) Commit() error                  { return f.file.Close() }
func (f specialFile) Abort()                         { _ = f.file.Close() }

// temporaryFile is synced and renamed to its destination at Commit.
type temporaryFile struct {
	file *renameio.PendingFile
	size int64
}

// Write uses direct I/O for whole, aligned buffers. That avoids allocating page
// cache and leaves the final sync no work; see journal/copy-direct-io.md.
func (f *temporaryFile) Write(data []byte) (int, error) {
	flags, address := 0, uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	if len(data) == copyBufferBytes && f.size%buffer.Alignment == 0 && address%buffer.Alignment == 0 {
		flags = unix.O_DIRECT
	}
	// A filesystem without direct I/O refuses the flag, and the write is buffered.
	_, _ = unix.FcntlInt(f.file.Fd(), unix.F_SETFL, flags)
	length, err := f.file.Write(data)
	f.size += int64(length)
	return length, err
}

func (f *temporaryFile) Commit() error { return f.file.CloseAtomicallyReplace() }
func (f *temporaryFile) Abort()        { _ = f.file.Cleanup() }
