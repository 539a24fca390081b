package dentry

// The entry of a moved directory sometimes has to leave its former parent before it can go to its new one: when
// another entry needs its name (vacateName), or when checkAscent cannot inspect a caller. The mount then moves it into a
// placeholder, a subdirectory of the former parent or of an ancestor that exists only in the kernel. Its node is not in the Table,
// so every request on it fails with ESTALE. A LOOKUP reply that names a cached directory moves it (d_splice_alias).

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// insertion is the state of the mount's own call that inserts placeholder above moved.
type insertion struct{ placeholder, moved *Node }

// getTemporaryName returns the name of a placeholder or of a moving file, which getcwd and the mount tables show.
func getTemporaryName(n *Node) string { return fmt.Sprint(".nereid-moved-", n.ID) }

// newPlaceholder returns a node that is not in the table.
func (t *Table) newPlaceholder() *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	placeholder := t.newNodeLocked(fuse.FUSE_UNKNOWN_INO, false)
	placeholder.LastAttributes.Store(&fs.Attributes{Inode: placeholder.Inode, Mode: unix.S_IFDIR | 0o111, LinkCount: 3})
	return placeholder
}

// insertPlaceholder succeeds once ".." of moved has stopped leading to formerParent, or if no ancestor can hold a placeholder.
func (k *submountKeeper) insertPlaceholder(formerParent, moved *Node) error {
	ctx, cancel := context.WithTimeout(k.ctx, ownLookupTimeout)
	defer cancel()
	if err := k.prepareMove(ctx, k.Nodes.getName(moved), moved); err != nil {
		return err
	}
	name, inserted := k.Nodes.unbindNode(moved), &insertion{k.Nodes.newPlaceholder(), moved}
	result := make(chan error, 1)
	k.tasks.StartTask(func() {
		var lookupError error
		// Outside the root of a bind mount, every ".." below moved would fail.
		for _, ancestor := range k.Nodes.listAncestry(formerParent) {
			err := k.callOnNode(ancestor, unix.O_PATH, func(descriptor int) error {
				lookupError = k.lookUpThroughPlaceholder(descriptor, inserted, name)
				return lookupError
			})
			if err == nil || errors.Is(lookupError, unix.ESTALE) {
				break
			}
		}
		result <- lookupError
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
	return fmt.Errorf("directory %#x has moved, and a lock keeps its entry in the former parent: %w", moved.Inode, unix.ESTALE)
}

// lookUpThroughPlaceholder makes the insertion below the descriptor parent. It must be called within RunOwnCall.
func (k *submountKeeper) lookUpThroughPlaceholder(parent int, inserted *insertion, name string) error {
	defer k.recordOwnCall(inserted)()
	ctx, cancel := context.WithTimeout(k.ctx, renameTimeout)
	defer cancel()
	for {
		err := unix.Statx(parent, getTemporaryName(inserted.placeholder)+"/"+name, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
		// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
		if !errors.Is(err, unix.ESTALE) || !clock.Sleep(ctx, kernelPollInterval) {
			inserted.moved.isInPlaceholder.CompareAndSwap(false, err == nil)
			return err
		}
	}
}

func (k *submountKeeper) findInsertion(threadID uint32) *insertion {
	value, _ := k.ownCalls.Load(threadID)
	inserted, _ := value.(*insertion)
	return inserted
}

// FindPlaceholder returns the node with nodeID if it is the placeholder that threadID is inserting, and otherwise nil.
func (r *Resolver) FindPlaceholder(threadID uint32, nodeID uint64) *Node {
	if inserted := r.submounts.findInsertion(threadID); inserted != nil && inserted.placeholder.ID == nodeID {
		return inserted.placeholder
	}
	return nil
}

// LookUpPlaceholder precedes LookUp. It reports false for a LOOKUP that is no step of an insertion.
func (r *Resolver) LookUpPlaceholder(threadID uint32, parentID uint64, name string) (_ Entry, isServed bool) {
	switch inserted := r.submounts.findInsertion(threadID); {
	case inserted == nil:
	case parentID == inserted.placeholder.ID:
		return r.Nodes.repeatEntry(inserted.moved), true
	case name == getTemporaryName(inserted.placeholder):
		return Entry{Node: inserted.placeholder, Attributes: inserted.placeholder.LastAttributes.Load(), IsRepeated: true}, true
	}
	return Entry{}, false
}
