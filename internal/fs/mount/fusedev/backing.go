package fusedev

import (
	"fmt"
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
	links, failures, reopened := make(chan string), make(chan error, 1), make(chan struct{})
	defer close(reopened)
	go func() {
		failures <- RunPooled(func() error {
			descriptor, err := c.OpenPath(path, unix.O_PATH)
			if err != nil {
				return err
			}
			links <- GetDescriptorPath(descriptor)
			<-reopened
			return unix.Close(descriptor)
		})
	}()
	select {
	case link := <-links:
		return unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	case err := <-failures:
		return -1, err
	}
}
