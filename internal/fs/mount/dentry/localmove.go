package dentry

// The kernel revalidates a name without the lock of its directory. If that overlaps a rename on this mount and
// fails, it detaches the entry that the rename has moved: getcwd fails below it, and its bind mounts are gone.
// So such a LOOKUP gets the moved directory, and the next step of its call fails with ESTALE, as in ascent.go.
// The kernel then repeats the call. A LOOKUP of any other time may be the first, whose reply would move the entry back.

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// localMove is a RENAME request of a node.
type localMove struct {
	oldName nodeName
	// isExchange reports that oldName stays, so that a lookup must get the other directory.
	isExchange bool
	// isCommitted is set before ended is closed.
	isCommitted bool
	ended       chan struct{}
	// applied is closed once the kernel has moved its entry. barrier starts the call that detects that.
	applied chan struct{}
	barrier sync.Once
}

// beginMove records a RENAME request of n, and returns the function that must precede its reply.
func (n *Node) beginMove(oldName nodeName, isExchange bool) (endMove func(isCommitted bool)) {
	move := &localMove{oldName: oldName, isExchange: isExchange, ended: make(chan struct{}), applied: make(chan struct{})}
	n.move.Store(move)
	return func(isCommitted bool) {
		move.isCommitted = isCommitted
		n.move.Store(nil)
		close(move.ended)
	}
}

// findMove returns the RENAME request in progress that moves the directory n from name, or nil. n may be nil.
func (n *Node) findMove(name nodeName) *localMove {
	if n == nil || !n.IsDirectory() {
		return nil
	}
	if move := n.move.Load(); move != nil && move.oldName == name && !move.isExchange {
		return move
	}
	return nil
}

// mayRepeatCall reports false if the call of threadID may already be the repetition, whose ESTALE the program would see.
// That call continues in the moved directory, as one that has passed it just before the rename.
func (l *lastLookups) mayRepeatCall(threadID uint32) bool {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if time.Since(slot.repetitionTime) < renameTimeout {
		return false
	}
	slot.repetitionTime = time.Now()
	return true
}

// repeatMovedEntry answers such a LOOKUP of threadID in parent.
func (r *Resolver) repeatMovedEntry(threadID uint32, parent, moved *Node) Entry {
	r.pathWalks.recordLookup(threadID, parent, nil, nil)
	if r.lastLookups.mayRepeatCall(threadID) {
		r.formerParents.Store(threadID, moved)
	}
	return r.Nodes.repeatEntry(moved)
}

// waitForMove reports whether move has succeeded. It then also waits for the kernel, so that the next lookup of the caller cannot overlap it.
func (r *Resolver) waitForMove(ctx context.Context, parent *Node, move *localMove) bool {
	select {
	case <-move.ended:
	case <-ctx.Done():
		return false
	}
	if !move.isCommitted {
		return false
	}
	move.barrier.Do(func() {
		r.tasks.StartTask(func() {
			defer close(move.applied)
			_ = r.callOnNode(parent, unix.O_RDONLY|unix.O_DIRECTORY, waitForDirectoryLock) // A directory that the kernel has dropped has no rename in progress.
		})
	})
	ctx, cancel := context.WithTimeout(ctx, renameTimeout)
	defer cancel()
	select {
	case <-move.applied:
	case <-ctx.Done():
	}
	return true
}

// waitForDirectoryLock returns once the calls that change the directory of descriptor have ended.
func waitForDirectoryLock(descriptor int) error {
	// A listing takes that lock. ReadDir answers EBADF, because the descriptor has no handle.
	if _, err := unix.Getdents(descriptor, make([]byte, unix.NAME_MAX)); !errors.Is(err, unix.EBADF) && !errors.Is(err, unix.ENOENT) {
		return err
	}
	return nil
}
