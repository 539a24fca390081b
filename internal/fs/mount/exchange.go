package mount

// mountHelper refuses a directory that holds a stale mount. So that directory is first exchanged with a temporary one that
// holds another stale mount, gets its new mount under the temporary name, and is exchanged again. Mounts move with their
// directories. The kernel refuses to rename only the mount points of the caller's own namespace, so a child
// process without any makes both calls. See journal/bugs/t18-remount-exposes-local-directory.md.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// exchangerName is os.Args[0] of that child, and exchangerParentDescriptor its descriptor of the parent directory.
	exchangerName             = "nereid-exchange-mount-points"
	exchangerParentDescriptor = 3
)

// localFilesystemTypes excludes shared filesystems, in which a rename would detach the mounts of other machines.
var localFilesystemTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

// moveStaleMountPoint gives the directory mountPoint a temporary path, and leaves another stale mount at its own.
func moveStaleMountPoint(mountPoint string) (temporaryPath string, _ error) {
	parentPath := filepath.Dir(mountPoint)
	var status unix.Statfs_t
	if err := unix.Statfs(parentPath, &status); err != nil {
		return "", fmt.Errorf("statfs %q: %w", parentPath, err)
	}
	if !slices.Contains(localFilesystemTypes, uint32(status.Type)) {
		return "", fmt.Errorf("directory %q is in a filesystem of type %#x, which may be shared", parentPath, status.Type)
	}
	temporaryPath, err := os.MkdirTemp(parentPath, ".nereid-replacement")
	if err != nil {
		return "", err
	}
	descriptor, err := attach(temporaryPath, filesystemSubtype, Flags{})
	if err != nil {
		return "", errors.Join(err, os.Remove(temporaryPath))
	}
	_ = unix.Close(descriptor)
	if err := exchangeMountPoints(mountPoint, temporaryPath); err != nil {
		return "", errors.Join(err, removeMountPoint(temporaryPath))
	}
	return temporaryPath, nil
}

// replaceMovedMount follows moveStaleMountPoint.
func replaceMovedMount(mountPoint, temporaryPath string, flags Flags) (*connection, error) {
	defer removeMountPoint(temporaryPath) //nolint:errcheck // It has no mount after some failures, and nothing uses it.
	if err := detachStaleMount(temporaryPath); err != nil {
		return nil, errors.Join(err, exchangeMountPoints(mountPoint, temporaryPath))
	}
	c, err := openConnection(temporaryPath, filesystemSubtype, flags)
	if err != nil {
		return nil, err // An exchange would expose the local directory.
	}
	if err := exchangeMountPoints(mountPoint, temporaryPath); err != nil {
		return nil, errors.Join(err, unix.Close(c.descriptor))
	}
	c.mountPoint = mountPoint
	return c, nil
}

// removeMountPoint keeps a directory that is not empty.
func removeMountPoint(path string) error { return errors.Join(Detach(path), unix.Rmdir(path)) }

// exchangeMountPoints takes two paths with one parent.
func exchangeMountPoints(firstPath, secondPath string) error {
	parent, err := os.OpenFile(filepath.Dir(firstPath), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	command := exec.Command("/proc/self/exe")
	command.Args, command.ExtraFiles = []string{exchangerName, filepath.Base(firstPath), filepath.Base(secondPath)}, []*os.File{parent}
	command.SysProcAttr = &syscall.SysProcAttr{
		Setsid:      true,
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("exchange %q and %q in a user namespace: %w %s", firstPath, secondPath, err, output)
	}
	return nil
}

// runExchanger is the child of exchangeMountPoints, and never returns.
func runExchanger(firstName, secondName string) {
	err := detachInheritedMounts()
	if err == nil {
		err = os.NewSyscallError("renameat2", unix.Renameat2(exchangerParentDescriptor, firstName, exchangerParentDescriptor, secondName, unix.RENAME_EXCHANGE))
	}
	if err != nil {
		fmt.Fprint(os.Stderr, err)
		unix.Exit(1)
	}
	unix.Exit(0)
}

// detachInheritedMounts must run in a new user namespace, from which no unmount propagates. Its mounts can only be detached together.
func detachInheritedMounts() error {
	const rootPath = "/proc" // Any existing directory will do.
	if err := unix.Mount("root", rootPath, "tmpfs", 0, ""); err != nil {
		return os.NewSyscallError("mount", err)
	}
	if err := os.Chdir(rootPath); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	return os.NewSyscallError("umount", unix.Unmount(".", unix.MNT_DETACH))
}
