package dentry

// The kernel sends no OPEN for a FIFO, for O_PATH or for the source of a bind mount. So the node of a FIFO, and one whose
// name this mount has removed, keep their inode until the kernel forgets them. It forgets an unused removed node at once,
// and a short retention costs no commit. See journal/bugs/n40-unlinked-fifo.md.

import (
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func (t *Table) retainFIFO(n *Node, attributes *fs.Attributes) {
	if attributes.Mode&unix.S_IFMT == unix.S_IFIFO {
		t.releaseAtForget(n, t.retainInode(n.Inode))
	}
}

// removeRetaining runs remove, which removes the name of victim. victim may be nil.
func (t *Table) removeRetaining(victim *Node, remove func() error) error {
	if victim == nil || victim.IsDirectory() {
		return remove()
	}
	release := t.retainInode(victim.Inode)
	if err := remove(); err != nil {
		release()
		return err
	}
	t.releaseAtForget(victim, release)
	return nil
}

// releaseAtForget takes a result of retainInode for n.
func (t *Table) releaseAtForget(n *Node, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.releaseInodeLocked()
	if n.releaseInode = release; n.lookupCount == 0 {
		n.releaseInodeLocked()
	}
}

func (n *Node) releaseInodeLocked() {
	if n.releaseInode != nil {
		n.releaseInode()
		n.releaseInode = nil
	}
}

// releaseInodes follows the end of the connection, at which the kernel forgets no node.
func (t *Table) releaseInodes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, n := range t.nodes {
		n.releaseInodeLocked()
	}
}
