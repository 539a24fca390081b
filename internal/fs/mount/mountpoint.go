package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	fuseDevicePath = "/dev/fuse"
	// mountHelper is the setuid program that mounts for a process without CAP_SYS_ADMIN.
	mountHelper = "fusermount3"
	// filesystemSubtype makes the type of a mount "fuse.nereid".
	filesystemSubtype = "nereid"
	// staleProbeTimeout bounds the wait for a mount whose process is paused.
	staleProbeTimeout = 2 * time.Second
)

// Flags restrict a mount. They are passed to the call that creates it, because a
// remount does not reach the copies that have propagated to other mount namespaces.
type Flags struct {
	IsReadOnly       bool
	ForbidsExecution bool
}

// encode returns the flags for mount(2), and the same as options for mountHelper.
func (f Flags) encode() (bits uintptr, options string) {
	bits, options = unix.MS_NOSUID|unix.MS_NODEV, "nosuid,nodev"
	if f.IsReadOnly {
		bits, options = bits|unix.MS_RDONLY, options+",ro"
	}
	if f.ForbidsExecution {
		bits, options = bits|unix.MS_NOEXEC, options+",noexec"
	}
	return bits, options
}

// canMountDirectly reports whether this process calls mount(2) itself, and then serves every user.
func canMountDirectly() bool {
	return caller.HasCapability(unix.CAP_SYS_ADMIN)
}

// checkMountPoint returns the canonical form of path, and whether it holds a stale Nereid mount.
func checkMountPoint(path string) (mountPoint string, hasStaleMount bool, err error) {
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
	if filesystemType != "fuse."+filesystemSubtype {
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

// attach mounts a new FUSE connection on mountPoint and returns its descriptor.
func attach(mountPoint, subtype string, flags Flags) (int, error) {
	if _, err := os.Stat(fuseDevicePath); err != nil {
		return 0, fmt.Errorf("FUSE is unavailable (load the fuse module, or pass %s to the container): %w", fuseDevicePath, err)
	}
	if !canMountDirectly() {
		return attachWithHelper(mountPoint, subtype, flags)
	}
	descriptor, err := unix.Open(fuseDevicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s (a container needs --device %[1]s): %w", fuseDevicePath, err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,default_permissions,allow_other",
		descriptor, unix.S_IFDIR, os.Geteuid(), os.Getegid(), maxRequestLength)
	flagBits, _ := flags.encode()
	if err := unix.Mount(subtype, mountPoint, "fuse."+subtype, flagBits, options); err != nil {
		_ = unix.Close(descriptor)
		return 0, fmt.Errorf("mount on %q: %w", mountPoint, err)
	}
	return descriptor, nil
}

// attachWithHelper has mountHelper mount the connection and pass its descriptor
// over a socket. go-fuse can do the same, but does not reveal the descriptor.
func attachWithHelper(mountPoint, subtype string, flags Flags) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create a socket for %s: %w", mountHelper, err)
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), mountHelper)
	_, flagOptions := flags.encode()
	options := fmt.Sprintf("fsname=%s,subtype=%s,max_read=%d,default_permissions,%s", subtype, subtype, maxRequestLength, flagOptions)
	command := exec.Command(mountHelper, "-o", options, "--", mountPoint)
	command.Env = []string{"_FUSE_COMMFD=3"}
	command.ExtraFiles = []*os.File{helperSocket}
	output, err := command.CombinedOutput()
	_ = helperSocket.Close()
	if err != nil {
		return 0, fmt.Errorf("mounting needs CAP_SYS_ADMIN or a working %s (run as root, or install the fuse3 package): %w %s", mountHelper, err, output)
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("receive the descriptor from %s: %w", mountHelper, err)
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return 0, fmt.Errorf("%s sent no descriptor", mountHelper)
}

// Detach unmounts mountPoint, also if it is in use. Without CAP_SYS_ADMIN the
// connection lasts until the last user has closed its files.
func Detach(mountPoint string) error {
	if !canMountDirectly() {
		if output, err := exec.Command(mountHelper, "-u", "-z", "--", mountPoint).CombinedOutput(); err != nil {
			return fmt.Errorf("unmount %q with %s: %w %s", mountPoint, mountHelper, err, output)
		}
		return nil
	}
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
