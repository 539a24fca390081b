package mount

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// pathWalkTimeout allows for the requests of a deep path on a loaded machine.
const pathWalkTimeout = 5 * time.Second

// openNode opens the node's kernel inode with flags. It must be called within runIsolated.
func (c nodeCache) openNode(call *ownCall, flags int) (int, error) {
	if !c.server.lacksHandles.Load() {
		descriptor, err := c.server.connection.openNode(c.node.id, flags)
		if !errors.Is(err, unix.EPERM) {
			return descriptor, err
		}
		c.server.lacksHandles.Store(true)
	}
	descriptor, err := c.openThroughCaller(flags)
	// The walk must not create a kernel inode, whose size the kernel would not discard.
	if err != nil && call.mayWalkPath && (!c.node.isRegular || c.isOpen()) {
		return c.openByPath(flags)
	}
	return descriptor, err
}

// resolvePath returns an O_PATH descriptor of path, which begins at the root of the mount. It must be called within runIsolated.
func (c *connection) resolvePath(path string) (int, error) {
	root, err := c.openRoot(unix.O_PATH)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	return unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// openByPath needs no capability, but only works while the node and its ancestors are bound.
// Another thread walks the path, because a name that is not cached needs a lock whose holder may be waiting for the caller.
func (c nodeCache) openByPath(flags int) (int, error) {
	s, path := c.server, c.server.nodes.getPath(c.node)
	if !s.nodes.isBound(c.node) {
		return 0, fmt.Errorf("path %q no longer leads to node %d", path, c.node.id)
	}
	links, failures, opened := make(chan string, 1), make(chan error, 1), make(chan struct{})
	defer close(opened)
	s.cacheTasks.StartTask(func() {
		failures <- s.runAsOwnCall(&ownCall{isPathWalk: true}, func() error {
			descriptor, err := s.connection.resolvePath(path)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			if !c.isNodeDescriptor(descriptor) {
				return unix.ENOENT
			}
			links <- fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), descriptor)
			<-opened
			return nil
		})
	})
	var err error = unix.ETIMEDOUT
	select {
	case link := <-links:
		return unix.Open(link, flags|unix.O_CLOEXEC, 0)
	case err = <-failures:
	case <-time.After(pathWalkTimeout):
	}
	return 0, fmt.Errorf("open node %d by path %q: %w", c.node.id, path, err)
}

// isOwnPathWalk reports whether a request comes from openByPath.
func (s *server) isOwnPathWalk(header *fuse.InHeader) bool {
	call := s.findOwnCall(header.Pid)
	return call != nil && call.isPathWalk
}

// answerPathWalk repeats the last attributes of target, which may be nil, and makes the kernel discard them.
// It waits for nothing. Its error is EINTR, which detaches no entry.
func (s *server) answerPathWalk(target *node, out *fuse.Attr) fuse.Status {
	if target == nil || target.lastAttributes.Load() == nil {
		return fuse.EINTR
	}
	s.connection.invalidateAttributes(target.id)
	encodeAttributes(out, target, target.lastAttributes.Load())
	return fuse.OK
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
	handle, _, err := unix.NameToHandleAt(descriptor, "", unix.AT_EMPTY_PATH)
	if err != nil || !bytes.Equal(handle.Bytes(), encodeNodeHandle(c.node.id)) {
		return false
	}
	device, err := getDevice(descriptor, "")
	return err == nil && device == c.server.connection.device
}
