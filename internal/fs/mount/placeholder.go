package mount

// checkAscent needs the caller's thread ID and system call. For a caller that is not inspectable,
// the mount moves the kernel's entry of a moved directory into a placeholder, a subdirectory of the
// former parent or of an ancestor that exists only in the kernel. Its node ID is not in the node table, so every request
// on it fails with ESTALE. A LOOKUP reply that names a cached directory moves it (d_splice_alias).

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// placeholder is the state of the mount's own call that inserts one above moved.
type placeholder struct {
	id    uint64
	moved *node
}

// getName returns the name that getcwd shows.
func (p *placeholder) getName() string { return fmt.Sprint(".nereid-moved-", p.id) }

// insertPlaceholder succeeds once ".." of moved has stopped leading to formerParent, or if the mount cannot call itself.
func (s *server) insertPlaceholder(formerParent, moved *node) error {
	name, inserted := s.nodes.unbindNode(moved), &placeholder{s.nodes.allocateID(), moved}
	result := make(chan error, 1)
	s.cacheTasks.StartTask(func() {
		var err error
		insertBelow := func(parent *node) bool {
			return s.callOwnMount(parent, &ownCall{placeholder: inserted}, unix.O_PATH, func(descriptor int) error {
				// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
				ctx, cancel := context.WithTimeout(s.ctx, kernelTimeout)
				defer cancel()
				for isStale := true; isStale; isStale = errors.Is(err, unix.ESTALE) && clock.Sleep(ctx, kernelPollInterval) {
					err = unix.Statx(descriptor, inserted.getName()+"/"+name, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
				}
				moved.isInPlaceholder.CompareAndSwap(false, err == nil)
				return err
			})
		}
		// Outside the root of a bind mount, every ".." below moved would fail.
		for _, ancestor := range s.nodes.listAncestry(formerParent) {
			if insertBelow(ancestor) || errors.Is(err, unix.ESTALE) {
				break
			}
		}
		result <- err
	})
	select {
	case err := <-result:
		if !errors.Is(err, unix.ESTALE) {
			return nil
		}
	case <-time.After(ownLookupTimeout):
	}
	if moved.isInPlaceholder.Load() {
		return nil
	}
	return fmt.Errorf("directory %#x has moved, and a lock keeps its entry in the former parent: %w", moved.inode, unix.ESTALE)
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
		fillKernelOnlyDirectory(&out.Attr)
	default:
		return false
	}
	return true
}

// fillKernelOnlyDirectory fills the attributes of a placeholder.
func fillKernelOnlyDirectory(out *fuse.Attr) {
	*out = fuse.Attr{Ino: fuse.FUSE_UNKNOWN_INO, Mode: unix.S_IFDIR | 0o111, Nlink: 3}
}
