package main

import (
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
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
	}
	return createTemporaryFile(path, permissions)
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

// temporaryFile is removed by a signal that ends the process.
type temporaryFile struct {
	*treecopy.PendingFile
	size int64
	// stopWatching is the result of unlinkAtSignal.
	stopWatching func()
}

func createTemporaryFile(path string, permissions fs.FileMode) (pendingFile, error) {
	signals := subscribeToTermination()
	file, err := treecopy.CreatePendingFile(path, permissions)
	if err != nil {
		signal.Stop(signals)
		return nil, err
	}
	return &temporaryFile{PendingFile: file, stopWatching: unlinkAtSignal(file, signals)}, nil
}

// listTerminationSignals omits a signal that the process was started to ignore, as by nohup(1).
func listTerminationSignals() []os.Signal {
	return slices.DeleteFunc([]os.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGHUP}, signal.Ignored)
}

func subscribeToTermination() chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, listTerminationSignals()...)
	return signals
}

// unlinkAtSignal unlinks file and ends the process at the first of signals. It does not wait for the copy, whose source can block.
// stop does not return if a signal has arrived.
func unlinkAtSignal(file *treecopy.PendingFile, signals chan os.Signal) (stop func()) {
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if received, isReceived := <-signals; isReceived {
			signal.Reset(listTerminationSignals()...)
			file.Unlink()
			// A signal to the calling thread takes effect before the call returns, except in the first process of a PID namespace.
			runtime.LockOSThread()
			_ = unix.Tgkill(os.Getpid(), unix.Gettid(), received.(unix.Signal))
			os.Exit(1)
		}
	})
	return func() {
		signal.Stop(signals)
		close(signals)
		watcher.Wait()
	}
}

// Write uses direct I/O for whole, aligned buffers. That avoids allocating page
// cache and leaves the final sync no work; see journal/design/copy-direct-io.md.
func (f *temporaryFile) Write(data []byte) (int, error) {
	flags, address := 0, uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	if len(data) == copyBufferBytes && f.size%buffer.Alignment == 0 && address%buffer.Alignment == 0 {
		flags = unix.O_DIRECT
	}
	// A filesystem without direct I/O refuses the flag, and the write is buffered.
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	length, err := f.File.Write(data)
	f.size += int64(length)
	return length, err
}

// Commit first lets a signal take effect that has arrived, because that can also have ended the producer of a pipe.
func (f *temporaryFile) Commit() error {
	signals := subscribeToTermination()
	f.stopWatching()
	f.stopWatching = unlinkAtSignal(f.PendingFile, signals)
	return f.PendingFile.Commit()
}

func (f *temporaryFile) Abort() {
	f.Unlink()
	f.stopWatching()
	f.PendingFile.Abort()
}
