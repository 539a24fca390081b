package mount

// A mount that may not open its nodes by handle reaches an open file by an alias: its node ID, as a name in a directory
// that exists only in the kernel. Unlike the file's path, that outlasts a rename or an unlink, and its lookup needs no
// lock that a program can hold. The directory's node ID is not in the node table, so a program's request on it fails.

import (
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
	_ = s.resolveAlias("", func(int) {}) // Otherwise the first alias does.
}

// resolveAlias passes an O_PATH descriptor of name in the aliasDirectory to function, on the thread that owns it.
func (s *server) resolveAlias(name string, function func(descriptor int)) error {
	return s.runAsOwnCall(&ownCall{resolvesAlias: true}, func() error {
		descriptor, err := s.connection.resolvePath(s.aliases.name + "/" + name)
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
	links, failures, opened := make(chan string, 1), make(chan error, 1), make(chan struct{})
	defer close(opened)
	isStarted := c.server.cacheTasks.StartTask(func() {
		failures <- c.server.resolveAlias(strconv.FormatUint(c.node.id, 10), func(descriptor int) {
			links <- fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), descriptor)
			<-opened
		})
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
	root := s.nodes.findNode(nodeID)
	if root == nil || root.lastAttributes.Load() == nil {
		return fuse.EIO
	}
	encodeAttributes(out, root, root.lastAttributes.Load())
	return fuse.OK
}

// answerAliasLookup serves a LOOKUP of resolveAlias.
func (s *server) answerAliasLookup(name string, out *fuse.EntryOut) fuse.Status {
	if name == s.aliases.name {
		out.NodeId, out.EntryValid = s.aliases.id, math.MaxInt32
		fillKernelOnlyDirectory(&out.Attr)
		return fuse.OK
	}
	nodeID, _ := strconv.ParseUint(name, 10, 64) // No node has ID 0.
	target := s.nodes.findNode(nodeID)
	// The kernel must discard these attributes, which it cannot if they create its inode.
	if target == nil || !s.connection.invalidateNode(nodeID, -1, 0) {
		return fuse.Status(syscall.ESTALE)
	}
	s.nodes.addReference(target)
	out.NodeId = nodeID
	encodeAttributes(&out.Attr, target, target.lastAttributes.Load())
	return fuse.OK
}
