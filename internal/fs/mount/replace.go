package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// moveMountBeneath is MOVE_MOUNT_BENEATH of Linux 6.5.
const moveMountBeneath = 0x200

// openAtMountPoint opens a connection on path, in place of a stale Nereid mount if it holds one.
func openAtMountPoint(path string, flags Flags, logger *slog.Logger) (*connection, error) {
	mountPoint, hasStaleMount, err := checkMountPoint(path)
	if err != nil {
		return nil, err
	}
	if hasStaleMount {
		logger.Warn("removing a stale mount", "mount_point", mountPoint)
		if canMountDirectly() {
			return replaceStaleMount(mountPoint, flags)
		}
		if err := detachStaleMount(mountPoint); err != nil {
			return nil, err
		}
	}
	return openConnection(mountPoint, filesystemSubtype, flags)
}

func detachStaleMount(mountPoint string) error {
	if err := Detach(mountPoint); err != nil {
		return fmt.Errorf("mount point %q holds a stale mount, which 'umount --lazy' as root removes: %w", mountPoint, err)
	}
	return nil
}

// replaceStaleMount puts the new mount beneath the stale one before it detaches that. Otherwise
// a call in between would succeed in the local directory, whose files the new mount then hides.
func replaceStaleMount(mountPoint string, flags Flags) (*connection, error) {
	directory, err := os.MkdirTemp("", "nereid-replacement")
	if err != nil {
		return nil, err
	}
	defer os.Remove(directory)
	c, err := openConnection(directory, filesystemSubtype, flags)
	if err != nil {
		return nil, err
	}
	// The kernel does not move a mount whose parent is shared, so a detached clone takes its place.
	clone, err := unix.OpenTree(unix.AT_FDCWD, directory, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err == nil {
		defer unix.Close(clone)
	}
	if err = errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH)); err == nil {
		err = swapMounts(clone, mountPoint)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("replace the stale mount on %q: %w", mountPoint, err), unix.Close(c.descriptor))
	}
	c.mountPoint = mountPoint
	return c, nil
}

// swapMounts attaches the detached mount clone in place of the stale one on mountPoint.
func swapMounts(clone int, mountPoint string) error {
	moveClone := func(flags int) error {
		return unix.MoveMount(clone, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH|flags)
	}
	isBeneath := moveClone(moveMountBeneath) == nil
	if err := detachStaleMount(mountPoint); err != nil || isBeneath {
		return err
	}
	return moveClone(0) // An older kernel exposes the local directory between these two system calls.
}
