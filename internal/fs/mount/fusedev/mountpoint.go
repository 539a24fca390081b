package fusedev

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// staleProbeTimeout bounds the wait for a mount whose process is paused.
const staleProbeTimeout = 2 * time.Second

// CheckMountPoint returns the error for which Mount would refuse path.
func CheckMountPoint(path string) error {
	_, _, err := resolveMountPoint(path)
	return err
}

// resolveMountPoint returns the canonical form of path, and whether it holds a stale Nereid mount.
func resolveMountPoint(path string) (mountPoint string, hasStaleMount bool, err error) {
	// An O_PATH descriptor resolves the path without a request to a filesystem that is mounted on it.
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", false, fmt.Errorf("mount point %q: %w", path, err)
	}
	mountPoint, err = os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
	_ = unix.Close(descriptor)
	if err != nil {
		return "", false, fmt.Errorf("resolve mount point %q: %w", path, err)
	}
	mounts, err := listMounts(mountPoint)
	if err != nil {
		return "", false, fmt.Errorf("list mounts: %w", err)
	}
	if len(mounts) == 0 {
		return mountPoint, false, nil
	}
	filesystemType := mounts[len(mounts)-1].FSType
	if filesystemType != "fuse."+FilesystemSubtype {
		return "", false, fmt.Errorf("mount point %q is busy: a filesystem of type %s is mounted on it", path, filesystemType)
	}
	if !isStale(mountPoint) {
		return "", false, fmt.Errorf("mount point %q is busy: another process serves a Nereid mount on it", path)
	}
	return mountPoint, true, nil
}

// listMounts returns the mounts on mountPoint, except an automounter's trigger, which is meant to be covered.
func listMounts(mountPoint string) ([]*mountinfo.Info, error) {
	return mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.Mountpoint != mountPoint || mount.FSType == "autofs", false
	})
}

// isStale reports whether the process that served the mount on mountPoint has ended.
func isStale(mountPoint string) bool {
	result := make(chan error, 1)
	go func() { result <- unix.Access(mountPoint, unix.X_OK) }()
	select {
	case err := <-result:
		return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
	case <-time.After(staleProbeTimeout):
		return false
	}
}

// Detach unmounts mountPoint, also if it is in use.
func Detach(mountPoint string) error {
	if err := unix.Unmount(mountPoint, unix.MNT_FORCE|unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %q: %w", mountPoint, err)
	}
	return nil
}

// getDevice returns st_dev of a path relative to directory, without a request to its filesystem.
func getDevice(directory int, path string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, 0, &status); err != nil {
		return 0, fmt.Errorf("statx %q: %w", path, err)
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor), nil
}
