package fusedev

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// pollProbeName is a file that go-fuse serves in the root directory.
	pollProbeName = ".go-fuse-epoll-hack"
	// nodeHandleType is the type of a FUSE file handle (FILEID_INO64_GEN).
	nodeHandleType = 0x81
)

// OpenRoot opens the root directory with flags. Like OpenPath and OpenNode, it is meant for RunIsolated.
func (c *Connection) OpenRoot(flags int) (int, error) {
	flags |= unix.O_DIRECTORY | unix.O_CLOEXEC
	if c.mountPoint == "" {
		return reopenDescriptor(c.detachedRoot, flags)
	}
	if root, err := unix.Open(c.mountPoint, flags, 0); err == nil {
		if c.hasDescriptor(root) {
			return root, nil
		}
		_ = unix.Close(root)
	}
	return c.openRootOfNewMount(flags)
}

// OpenPrivateRoot is OpenRoot with O_RDONLY, through a writable copy of the mount that is in no namespace and so keeps no mount point busy.
func (c *Connection) OpenPrivateRoot() (int, error) {
	const flags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC
	root, err := c.OpenRoot(unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	// Unlike a new mount, a copy does not wait for the lock of the superblock, which a sync holds.
	copied, err := unix.OpenTree(root, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return c.openRootOfNewMount(flags)
	}
	defer unix.Close(copied)
	// The mount point can have been made read-only, while a bind mount is writable.
	if unix.MountSetattr(copied, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}) != nil {
		return c.openRootOfNewMount(flags)
	}
	return unix.Open(GetDescriptorPath(copied), flags, 0)
}

// GetDescriptorPath returns the path with which any thread of this process reaches a descriptor of the calling thread.
func GetDescriptorPath(descriptor int) string {
	return fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), descriptor)
}

// openRootOfNewMount mounts the connection again, because its mount point has been renamed, covered or detached.
func (c *Connection) openRootOfNewMount(flags int) (int, error) {
	var root int
	mounted, opened := make(chan error), make(chan struct{})
	defer close(opened)
	// An isolated thread lacks the descriptor of the connection.
	go func() {
		var err error
		root, err = createMount("fuse", map[string]string{"fd": strconv.Itoa(c.descriptor)}, 0)
		if mounted <- err; err == nil {
			<-opened
			_ = unix.Close(root)
		}
	}()
	if err := <-mounted; err != nil {
		return -1, fmt.Errorf("mount point %q no longer holds this mount: %w", c.mountPoint, err)
	}
	return reopenDescriptor(root, flags)
}

// reopenDescriptor takes a descriptor of the main thread, which an isolated thread may not have.
func reopenDescriptor(descriptor, flags int) (int, error) {
	return unix.Open(fmt.Sprintf("/proc/self/fd/%d", descriptor), flags, 0)
}

// OpenPath opens path, which is relative to the root and has no symbolic link.
func (c *Connection) OpenPath(path string, flags int) (int, error) {
	root, err := c.OpenRoot(unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	return OpenPathAt(root, path, flags)
}

// OpenPathAt is OpenPath for a descriptor from OpenRoot.
func OpenPathAt(root int, path string, flags int) (int, error) {
	return unix.Openat2(root, path, &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// OpenNode opens the kernel inode of nodeID, with or without a name. It gives ESTALE if the kernel has none.
func (c *Connection) OpenNode(nodeID uint64, flags int) (int, error) {
	root, err := c.OpenRoot(unix.O_RDONLY)
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	return OpenNodeAt(root, nodeID, flags)
}

// OpenNodeAt is OpenNode for a descriptor of the root directory without O_PATH.
func OpenNodeAt(root int, nodeID uint64, flags int) (int, error) {
	descriptor, err := unix.OpenByHandleAt(root, unix.NewFileHandle(nodeHandleType, encodeNodeHandle(nodeID)), flags|unix.O_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("open node %d by handle: %w", nodeID, err)
	}
	return descriptor, nil
}

// IsNodeDescriptor reports whether descriptor refers to nodeID. It sends no request.
func (c *Connection) IsNodeDescriptor(descriptor int, nodeID uint64) bool {
	foundID, err := GetNodeID(descriptor)
	return err == nil && foundID == nodeID && c.hasDescriptor(descriptor)
}

func (c *Connection) hasDescriptor(descriptor int) bool {
	device, err := getDevice(descriptor, "")
	return err == nil && device == c.device
}

// nodeHandle is the content of a FUSE file handle. Every node has generation 0.
type nodeHandle struct{ HighBits, LowBits, Generation uint32 }

func encodeNodeHandle(nodeID uint64) []byte {
	encoded, _ := binary.Append(nil, binary.NativeEndian, nodeHandle{HighBits: uint32(nodeID >> 32), LowBits: uint32(nodeID)}) // Its size is fixed.
	return encoded
}

// GetNodeID returns the node ID of a descriptor of a FUSE mount. It sends no request.
func GetNodeID(descriptor int) (uint64, error) {
	encoded, _, err := unix.NameToHandleAt(descriptor, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return 0, fmt.Errorf("get the file handle of descriptor %d: %w", descriptor, err)
	}
	var handle nodeHandle
	err = binary.Read(bytes.NewReader(encoded.Bytes()), binary.NativeEndian, &handle)
	return uint64(handle.HighBits)<<32 | uint64(handle.LowBits), err
}

// DisablePolling provokes the one POLL request that the kernel sends before it
// learns that polling is unsupported. os.Open on this mount would provoke it
// from a system call that keeps the Go scheduler from serving it.
func (c *Connection) DisablePolling() {
	_ = RunIsolated(func() error {
		descriptor, err := c.OpenPath(pollProbeName, unix.O_RDONLY)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return err
	})
}
