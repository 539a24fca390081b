package mount

// checkAscent needs the caller's thread ID and system call. For a caller that is not inspectable,
// the mount moves the kernel's entry of a moved directory into a placeholder, a subdirectory of the
// former parent that exists only in the kernel. Its node ID is not in the node table, so every request
// on it fails with ESTALE. A LOOKUP reply that names a cached directory moves it (d_splice_alias).

import (
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// placeholder is the state of the mount's own call that inserts one between formerParent and moved.
type placeholder struct {
	id                  uint64
	formerParent, moved *node
}

// getName returns the name that getcwd shows.
func (p *placeholder) getName() string { return fmt.Sprint(".nereid-moved-", p.id) }

// insertPlaceholder returns once ".." of moved has stopped leading to formerParent, unless the mount cannot call itself.
func (s *server) insertPlaceholder(formerParent, moved *node) {
	name, inserted := s.nodes.unbindNode(moved), &placeholder{s.nodes.allocateID(), formerParent, moved}
	ended := make(chan struct{})
	s.cacheTasks.StartTask(func() {
		defer close(ended)
		s.getCache(formerParent).callOwnMount(&ownCall{placeholder: inserted, mayWalkPath: true}, unix.O_PATH, func(descriptor int) (err error) {
			// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
			pollKernel(s.ctx, func() bool {
				err = unix.Statx(descriptor, inserted.getName()+"/"+name, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
				return !errors.Is(err, unix.ESTALE)
			})
			moved.isInPlaceholder.CompareAndSwap(false, err == nil)
			return err
		})
	})
	select {
	case <-ended:
	case <-time.After(kernelTimeout): // The caller may hold the inode lock of formerParent.
	}
}

// findPlaceholder returns the placeholder that the thread of a request is inserting, or nil.
func (s *server) findPlaceholder(header *fuse.InHeader) *placeholder {
	if call := s.findOwnCall(header.Pid); call != nil {
		return call.placeholder
	}
	return nil
}

// answerLookup reports false for a LOOKUP that is no step of the insertion.
func (p *placeholder) answerLookup(nodes *nodeTable, parentID uint64, name string, out *fuse.EntryOut) bool {
	switch {
	case parentID == p.id:
		nodes.addReference(p.moved)
		fillEntry(out, p.moved, p.moved.directoryAttributes.Load())
	case name == p.getName():
		out.NodeId = p.id
		p.fillAttributes(&out.Attr)
	default:
		return false
	}
	return true
}

func (p *placeholder) fillAttributes(out *fuse.Attr) {
	*out = fuse.Attr{Ino: p.formerParent.inode, Mode: unix.S_IFDIR | 0o111, Nlink: 3}
}
