package mount

// A mount that may not open its nodes by handle reaches an open file by an alias: its node ID, as a name in a directory
// that exists only in the kernel. Unlike the file's path, that outlasts a rename or an unlink, and its lookup needs no
// lock that a program can hold. The directory's node ID is not in the node table, so a program's request on it fails.
// A directory cannot have a second name, so its alias is its path.

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ownLookupTimeout bounds the mount's own lookup of a name that is not cached. That needs the lock of its directory,
// whose holder may be waiting for the mount.
const ownLookupTimeout = 5 * time.Second

// aliasDirectory has a random name in the root, so that it hides no file.
type aliasDirectory struct {
	id   uint64
	name string
}

func newAliasDirectory(nodes *nodeTable) aliasDirectory {
	return aliasDirectory{id: nodes.allocateID(), name: ".nereid-" + rand.Text()}
}

// cacheAliasDirectory gives the kernel that directory before a program can hold the lock of the root.
func (s *server) cacheAliasDirectory() {
	_ = s.resolveAlias(s.aliases.name, func(int) {}) // Otherwise the first alias does.
}

// resolveAlias passes an O_PATH descriptor of path to function, on the thread that owns it.
func (s *server) resolveAlias(path string, function func(descriptor int)) error {
	return s.runAsOwnCall(&ownCall{resolvesAlias: true}, func() error {
		descriptor, err := s.connection.resolvePath(path)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		function(descriptor)
		return nil
	})
}

// openByAlias must be called within runIsolated. Another thread resolves the alias,
// because that needs the lock of the root if the kernel has evicted the aliasDirectory.
func (c nodeCache) openByAlias(flags int) (int, error) {
	path := fmt.Sprint(c.server.aliases.name, "/", c.node.id)
	if !c.node.isRegular {
		path = c.server.nodes.getPath(c.node)
	}
	links, failures, opened := make(chan string, 1), make(chan error, 1), make(chan struct{})
	defer close(opened)
	isStarted := c.server.cacheTasks.StartTask(func() {
		failures <- cmp.Or[error](c.server.resolveAlias(path, func(descriptor int) {
			if c.node.isRegular || c.isNodeDescriptor(descriptor) {
				links <- fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), descriptor)
				<-opened
			}
		}), unix.ENOENT)
	})
	if !isStarted {
		failures <- unix.ENOTCONN
	}
	var err error = unix.ETIMEDOUT
	select {
	case link := <-links:
		return unix.Open(link, flags|unix.O_CLOEXEC, 0)
	case err = <-failures:
	case <-time.After(ownLookupTimeout):
	}
	return 0, fmt.Errorf("open node %d by its alias: %w", c.node.id, err)
}

// isResolvingAlias reports whether a request comes from resolveAlias. Its reply waits for nothing.
func (s *server) isResolvingAlias(header *fuse.InHeader) bool {
	call := s.findOwnCall(header.Pid)
	return call != nil && call.resolvesAlias
}

// answerAliasCheck serves the GETATTR that precedes a permission check of resolveAlias.
func (s *server) answerAliasCheck(nodeID uint64, out *fuse.Attr) fuse.Status {
	if nodeID == s.aliases.id {
		fillKernelOnlyDirectory(out)
		return fuse.OK
	}
	directory := s.nodes.findNode(nodeID)
	if directory == nil || directory.lastAttributes.Load() == nil {
		return fuse.EIO
	}
	if nodeID != fuse.FUSE_ROOT_ID {
		s.connection.invalidateAttributes(nodeID)
	}
	encodeAttributes(out, directory, directory.lastAttributes.Load())
	return fuse.OK
}

// answerAliasLookup serves a LOOKUP of resolveAlias.
func (s *server) answerAliasLookup(parentID uint64, name string, out *fuse.EntryOut) fuse.Status {
	if name == s.aliases.name {
		out.NodeId, out.EntryValid = s.aliases.id, math.MaxInt32
		fillKernelOnlyDirectory(&out.Attr)
		return fuse.OK
	}
	target := s.nodes.findBinding(nodeName{parentID, name})
	if parentID == s.aliases.id {
		nodeID, _ := strconv.ParseUint(name, 10, 64) // No node has ID 0.
		if target = s.nodes.findNode(nodeID); target != nil {
			target.hasAlias.Store(true)
		}
	} else if target == nil || target.lastAttributes.Load() == nil {
		return fuse.EINTR // It detaches no entry.
	}
	// The kernel must discard the attributes of a file, which it cannot if they create its inode.
	if target == nil || !s.connection.invalidateNode(target.id, -1, 0) && target.isRegular || parentID == s.aliases.id && !target.cache.isOpen() {
		return fuse.Status(syscall.ESTALE)
	}
	s.nodes.addReference(target)
	out.NodeId = target.id
	encodeAttributes(&out.Attr, target, target.lastAttributes.Load())
	return fuse.OK
}

// removeAlias follows the close of a handle. The kernel would keep the inode of a deleted file for its alias.
func (c nodeCache) removeAlias() {
	if !c.isOpen() && c.node.hasAlias.Swap(false) {
		c.server.connection.InvalidateEntry(c.server.aliases.id, strconv.FormatUint(c.node.id, 10))
	}
}
