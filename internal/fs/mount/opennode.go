package mount

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// openNode opens the node's kernel inode with flags. It must be called within runIsolated.
func (c nodeCache) openNode(call *ownCall, flags int) (int, error) {
	if !c.server.lacksHandles.Load() {
		descriptor, err := c.server.connection.OpenNode(c.node.id, flags)
		if !errors.Is(err, unix.EPERM) {
			return descriptor, err
		}
		c.server.lacksHandles.Store(true)
	}
	if c.node.id == fuse.FUSE_ROOT_ID {
		return c.server.connection.openRoot(flags)
	}
	if c.node.isRegular && c.isOpen() || call.placeholder != nil {
		if descriptor, err := c.openByAlias(flags); err == nil || errors.Is(err, unix.ESTALE) {
			return descriptor, err
		}
	}
	return c.openThroughCaller(flags)
}

func resolvePathAt(root int, path string) (int, error) {
	return unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// openThroughCaller needs no capability, but only works while the node's last caller has a descriptor of it.
func (c nodeCache) openThroughCaller(flags int) (int, error) {
	threadID := c.lastCallerID.Load()
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", threadID))
	for _, path := range paths {
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		if c.isNodeDescriptor(descriptor) {
			defer unix.Close(descriptor)
			return unix.Open(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor), flags|unix.O_CLOEXEC, 0)
		}
		_ = unix.Close(descriptor)
	}
	return 0, fmt.Errorf("the mount lacks CAP_DAC_READ_SEARCH, and thread %d has no descriptor of node %d", threadID, c.node.id)
}

func (c nodeCache) isNodeDescriptor(descriptor int) bool {
	return c.server.connection.IsNodeDescriptor(descriptor, c.node.id)
}
