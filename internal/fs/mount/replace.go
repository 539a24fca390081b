package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/moby/sys/mountinfo"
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
		temporaryPath, err := moveStaleMountPoint(mountPoint)
		if err == nil {
			return replaceMovedMount(mountPoint, temporaryPath, flags)
		}
		logger.Warn("the local directory will be exposed for an instant", "mount_point", mountPoint, "error", err)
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

// replaceStaleMount attaches the new mount before it detaches the stale one. Otherwise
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
		c.coveredDevice, err = swapMounts(clone, mountPoint)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("replace the stale mount on %q: %w", mountPoint, err), unix.Close(c.descriptor))
	}
	c.mountPoint = mountPoint
	return c, nil
}

// swapMounts attaches the detached mount clone in place of the stale one on mountPoint. An
// older kernel can only attach it on top. coveredDevice is then st_dev of the stale mount.
func swapMounts(clone int, mountPoint string) (coveredDevice uint64, _ error) {
	moveClone := func(flags int) error {
		return unix.MoveMount(clone, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH|flags)
	}
	if err := detachCoveringMounts(mountPoint); err != nil {
		return 0, err
	}
	if moveClone(moveMountBeneath) == nil {
		return 0, detachStaleMount(mountPoint)
	}
	coveredDevice, err := getDevice(unix.AT_FDCWD, mountPoint)
	if err != nil {
		return 0, err
	}
	return coveredDevice, moveClone(0)
}

// detachCoveringMounts leaves one stale mount on mountPoint, if the dead process had itself covered one.
func detachCoveringMounts(mountPoint string) error {
	for {
		if isCovering, err := coversOtherMount(mountPoint); !isCovering || !isStale(mountPoint) {
			return err
		}
		if err := detachStaleMount(mountPoint); err != nil {
			return err
		}
	}
}

// coversOtherMount reports whether the mount that mountPoint leads to is mounted on another Nereid mount
// with that path. Their number does not tell, because propagation can give one mount several copies there.
func coversOtherMount(mountPoint string) (bool, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status); err != nil {
		return false, fmt.Errorf("statx %q: %w", mountPoint, err)
	}
	mounts, err := listMounts(mountPoint)
	index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == status.Mnt_id })
	return index >= 0 && slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return mount.ID == mounts[index].Parent && mount.FSType == "fuse."+filesystemSubtype && mount.Minor != mounts[index].Minor
	}), err
}

// detachCoveredMount removes the stale mount that the unmount of c has uncovered.
func (c *connection) detachCoveredMount() error {
	if c.coveredDevice == 0 {
		return nil
	}
	if device, err := getDevice(unix.AT_FDCWD, c.mountPoint); err != nil || device != c.coveredDevice || !isStale(c.mountPoint) {
		return err
	}
	return detachStaleMount(c.mountPoint)
}
