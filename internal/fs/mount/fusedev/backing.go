package fusedev

import (
	"fmt"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// These are FUSE_DEV_IOC_BACKING_OPEN and FUSE_DEV_IOC_BACKING_CLOSE.
const (
	ioctlBackingOpen  = 0x4010e501
	ioctlBackingClose = 0x4004e502
)

// RegisterBackingFile returns the backing ID, for replies with FOPEN_PASSTHROUGH, of the file at path in the
// detached mount of owner. That gets a LOOKUP, which must not block, and no OPEN. It needs Linux 6.12.
func (c *Connection) RegisterBackingFile(owner *Connection, path string) (backingID int32, _ error) {
	descriptor, err := owner.resolvePath(path)
	if err != nil {
		return 0, fmt.Errorf("open backing file %q: %w", path, err)
	}
	defer unix.Close(descriptor)
	argument := fuse.BackingMap{Fd: int32(descriptor)}
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(c.descriptor), ioctlBackingOpen, uintptr(unsafe.Pointer(&argument)))
	if errno != 0 {
		return 0, fmt.Errorf("register a backing file: %w", errno)
	}
	return int32(result), nil
}

// UnregisterBackingFile frees backingID. The files that were opened with it keep their backing file.
func (c *Connection) UnregisterBackingFile(backingID int32) error {
	if err := unix.IoctlSetPointerInt(c.descriptor, ioctlBackingClose, int(backingID)); err != nil {
		return fmt.Errorf("unregister backing ID %d: %w", backingID, err)
	}
	return nil
}

// resolvePath returns an O_PATH descriptor of path that every ordinary thread can use. Only an isolated thread waits for a request.
func (c *Connection) resolvePath(path string) (int, error) {
	var link string
	resolved, reopened := make(chan error), make(chan struct{})
	defer close(reopened)
	getResolverQueue() <- func(err error) {
		descriptor := -1
		if err == nil {
			descriptor, err = c.OpenPath(path, unix.O_PATH)
		}
		link = fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), descriptor)
		if resolved <- err; err == nil {
			<-reopened
			_ = unix.Close(descriptor)
		}
	}
	if err := <-resolved; err != nil {
		return -1, err
	}
	return unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
}

// getResolverQueue feeds permanent isolated threads, because RunIsolated costs a thread and a copy
// of the descriptor table. A function gets the error that has prevented the isolation, if any.
var getResolverQueue = sync.OnceValue(func() chan<- func(error) {
	const threadCount = 4
	queue := make(chan func(error))
	serveQueue := func(err error) error {
		for function := range queue {
			function(err)
		}
		return nil
	}
	for range threadCount {
		go func() { _ = serveQueue(RunIsolated(func() error { return serveQueue(dropInheritedFiles()) })) }()
	}
	return queue
})
