package mount

// The mount point can be renamed, covered or detached while files stay open. A descriptor of
// the root would keep the filesystem mounted for good, so the mount then mounts its connection again.
// Without the privilege for that, it searches its namespace for another path to the root.

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// openRoot opens the root directory with flags. It must be called within runIsolated.
func (c *connection) openRoot(flags int) (int, error) {
	flags |= unix.O_DIRECTORY | unix.O_CLOEXEC
	if root, isOpen := c.openRootAt(c.mountPoint, flags); isOpen {
		return root, nil
	}
	if c.lacksMountPrivilege.Load() {
		return c.openMovedRoot(flags)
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
	if err := <-mounted; errors.Is(err, unix.EPERM) {
		c.lacksMountPrivilege.Store(true)
		return c.openMovedRoot(flags)
	} else if err != nil {
		return 0, fmt.Errorf("mount point %q no longer holds this mount: %v", c.mountPoint, err) //nolint:errorlint // EPERM would mean that the mount lacks handles.
	}
	return unix.Open(fmt.Sprintf("/proc/self/fd/%d", duplicate), flags, 0)
}

// openRootAt reports false unless path leads to this mount.
func (c *connection) openRootAt(path string, flags int) (root int, isOpen bool) {
	root, err := unix.Open(path, flags, 0)
	if err != nil {
		return 0, false
	}
	if device, err := getDevice(root, ""); err != nil || device != c.device {
		_ = unix.Close(root)
		return 0, false
	}
	return root, true
}

func (c *connection) openMovedRoot(flags int) (int, error) {
	if path := c.movedMountPoint.Load(); path != nil {
		if root, isOpen := c.openRootAt(*path, flags); isOpen {
			return root, nil
		}
	}
	// The poller of the Go runtime must not get a descriptor of the isolated thread.
	listed := make(chan []*mountinfo.Info)
	go func() {
		mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
			return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != c.device || mount.Root != "/", false
		})
		listed <- mounts
	}()
	for _, mount := range <-listed {
		if root, isOpen := c.openRootAt(mount.Mountpoint, flags); isOpen {
			c.movedMountPoint.Store(&mount.Mountpoint)
			return root, nil
		}
	}
	return 0, fmt.Errorf("neither mount point %q nor another path leads to this mount", c.mountPoint)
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
