package mount

// The mount point can be renamed, covered or detached while files stay open. A descriptor of
// the root would keep the filesystem mounted for good, so the mount then mounts its connection again.

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// openRoot opens the root directory with flags. It must be called within runIsolated.
func (c *connection) openRoot(flags int) (int, error) {
	flags |= unix.O_DIRECTORY | unix.O_CLOEXEC
	if root, err := unix.Open(c.mountPoint, flags, 0); err == nil {
		if device, err := getDevice(root, ""); err == nil && device == c.device {
			return root, nil
		}
		_ = unix.Close(root)
	}
	// Only another thread has the descriptor of the connection.
	var duplicate int
	mounted, opened := make(chan error), make(chan struct{})
	defer close(opened)
	go func() {
		var err error
		duplicate, err = mountDetached("fuse", map[string]string{"fd": strconv.Itoa(c.descriptor)})
		if mounted <- err; err == nil {
			<-opened
			_ = unix.Close(duplicate)
		}
	}()
	if err := <-mounted; err != nil {
		return 0, fmt.Errorf("mount point %q no longer holds this mount: %v", c.mountPoint, err) //nolint:errorlint // EPERM would mean that the mount lacks handles.
	}
	return unix.Open(fmt.Sprintf("/proc/self/fd/%d", duplicate), flags, 0)
}

// mountDetached returns a descriptor of a new mount that is in no namespace.
func mountDetached(filesystemType string, options map[string]string) (int, error) {
	configuration, err := unix.Fsopen(filesystemType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(configuration)
	for name, value := range options {
		if err := unix.FsconfigSetString(configuration, name, value); err != nil {
			return 0, err
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return 0, err
	}
	return unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
}
