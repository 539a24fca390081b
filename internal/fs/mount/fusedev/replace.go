package fusedev

import (
	"fmt"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// moveMountBeneath is MOVE_MOUNT_BENEATH of Linux 6.5.
const moveMountBeneath = 0x200

// Mount attaches a new connection on path, in place of a stale Nereid mount if it holds one.
func Mount(path string, options Options) (*Connection, error) {
	mountPoint, hasStaleMount, err := resolveMountPoint(path)
	if err != nil {
		return nil, err
	}
	c, err := MountDetached(options)
	if err != nil {
		return nil, err
	}
	if hasStaleMount {
		c.options.Logger.Warn("removing a stale mount", "mount_point", mountPoint)
		c.coveredDevice, err = replaceStaleMount(c.detachedRoot, mountPoint)
	} else {
		err = attachMount(c.detachedRoot, mountPoint, 0)
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("mount on %q: %w", mountPoint, err)
	}
	_ = unix.Close(c.detachedRoot)
	c.mountPoint, c.detachedRoot = mountPoint, -1
	return c, nil
}

func attachMount(root int, mountPoint string, flags int) error {
	return unix.MoveMount(root, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH|flags)
}

func detachStaleMount(mountPoint string) error {
	if err := Detach(mountPoint); err != nil {
		return fmt.Errorf("mount point %q holds a stale mount, which 'umount --lazy' as root removes: %w", mountPoint, err)
	}
	return nil
}

// replaceStaleMount attaches the detached mount of root before it detaches the stale one. Otherwise
// a call in between would succeed in the local directory, whose files the new mount then hides.
// An older kernel can only attach it on top. coveredDevice is then st_dev of the stale mount.
func replaceStaleMount(root int, mountPoint string) (coveredDevice uint64, _ error) {
	if err := detachCoveringMounts(mountPoint); err != nil {
		return 0, err
	}
	if attachMount(root, mountPoint, moveMountBeneath) == nil {
		return 0, detachStaleMount(mountPoint)
	}
	coveredDevice, err := getDevice(unix.AT_FDCWD, mountPoint)
	if err != nil {
		return 0, err
	}
	return coveredDevice, attachMount(root, mountPoint, 0)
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
		return mount.ID == mounts[index].Parent && mount.FSType == "fuse."+FilesystemSubtype && mount.Minor != mounts[index].Minor
	}), err
}

// detachCoveredMount removes the stale mount that the unmount of c has uncovered.
func (c *Connection) detachCoveredMount() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.coveredDevice == 0 {
		return nil
	}
	if device, err := getDevice(unix.AT_FDCWD, c.mountPoint); err != nil || device != c.coveredDevice || !isStale(c.mountPoint) {
		return err
	}
	return detachStaleMount(c.mountPoint)
}
