package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
	"github.com/nereidfs/nereid/internal/fs/treecopy"
)

// createLocalFile starts the local destination of a copy. It follows a symbolic link, as cp(1) does.
func createLocalFile(path string, permissions fs.FileMode) (pendingFile, error) {
	if info, err := os.Stat(path); err == nil && isStandardOutput(info) {
		return specialFile{os.Stdout}, nil
	} else if err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return specialFile{file}, err
	} else if err == nil {
		if descriptor, isFound := findDescriptorLink(path); isFound {
			return openDescriptorFile(path, info, descriptor)
		}
		if mountedpath.IsInMount(path) {
			return beginOverwrite(mountedpath.BeginWrite(path))
		}
		if err := treecopy.CheckOverwrite(path); err != nil {
			return nil, err
		}
		permissions = 0o600 // Commit sets those of the existing file.
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// The temporary name does not contain that of path, which may already have the maximum length.
	file, err := os.OpenFile(atomicfile.GetSiblingPath(path, ".nereid-cp-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return &temporaryFile{file: file, destinationPath: path}, nil
}

// isStandardOutput recognizes /dev/stdout also if it is redirected to a regular file.
func isStandardOutput(info fs.FileInfo) bool {
	outputInfo, err := os.Stdout.Stat()
	return err == nil && os.SameFile(info, outputInfo)
}

// findDescriptorLink returns the descriptor of any process that path names, as /dev/fd/3 or /dev/stderr does. path must exist.
func findDescriptorLink(path string) (descriptor int, isFound bool) {
	target, err := os.Readlink(path)
	if err != nil {
		return 0, false
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(atomicfile.GetSiblingPath(path, "."), &fileSystem) == nil && fileSystem.Type == unix.PROC_SUPER_MAGIC {
		descriptor, err = strconv.Atoi(filepath.Base(path))
		return descriptor, err == nil
	}
	if !filepath.IsAbs(target) {
		target = atomicfile.GetSiblingPath(path, target)
	}
	return findDescriptorLink(target)
}

// openDescriptorFile uses descriptor if this process has it for the file of info. Otherwise it truncates that file, as cp(1) does.
func openDescriptorFile(path string, info fs.FileInfo, descriptor int) (pendingFile, error) {
	if ownInfo, err := os.Stat("/proc/self/fd/" + strconv.Itoa(descriptor)); err == nil && os.SameFile(info, ownInfo) {
		duplicate, err := unix.Dup(descriptor)
		return specialFile{os.NewFile(uintptr(duplicate), path)}, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	return specialFile{file}, err
}

// specialFile is a device, a pipe or an inherited descriptor, which is written in place because a rename would replace it.
type specialFile struct{ file *os.File }

func (f specialFile) Write(data []byte) (int, error) { return f.file.Write(data) }
func (f specialFile) Commit() error                  { return f.file.Close() }
func (f specialFile) Abort()                         { _ = f.file.Close() }

// temporaryFile is synced and renamed to its destination at Commit.
type temporaryFile struct {
	file            *os.File
	destinationPath string
	size            int64
}

// Write uses direct I/O for whole, aligned buffers. That avoids allocating page
// cache and leaves the final sync no work; see journal/design/copy-direct-io.md.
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

func (f *temporaryFile) Commit() error {
	if err := treecopy.PrepareOverwrite(f.destinationPath, f.file); err != nil {
		return err
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(f.file.Name(), f.destinationPath); err != nil {
		return err
	}
	err := atomicfile.SyncParent(f.destinationPath)
	if errors.Is(err, fs.ErrPermission) { // Only a reader can open a directory, and a copy needs no read permission.
		return unix.Syncfs(int(f.file.Fd()))
	}
	return err
}

// Abort also ends a committed file, whose temporary name is then absent.
func (f *temporaryFile) Abort() {
	_ = f.file.Close()
	_ = os.Remove(f.file.Name())
}
