package dentry

// The kernel revalidates a name without the lock of its directory. If that overlaps a rename on this mount and
// fails, it detaches the entry that the rename has moved: getcwd fails below it, and its bind mounts are gone.
// So such a LOOKUP must get the moved directory, which is correct only if the directory has had the name during the call.
//
// Each LOOKUP follows a GETATTR of the parent in the same call (journal/design/kernel-entries.md). That GETATTR waits
// from the RENAME request until the kernel has moved the entry. A call that overlaps has therefore begun before the commit.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// localMove is a RENAME request of a node.
type localMove struct {
	node     *Node
	oldName  nodeName
	threadID uint32
	// isExchange reports that oldName stays, so that a lookup must get the other directory.
	isExchange bool
	// movedInode is the inode that the store had under oldName, or 0 if the request has failed. It is set before ended is closed.
	movedInode uint64
	ended      chan struct{}
	// released is closed when the GETATTR requests of the parent may continue. releaseOnce starts the task that closes it.
	released    chan struct{}
	releaseOnce sync.Once
	// hasLaterCalls reports that released may have been closed before the kernel has moved its entry.
	hasLaterCalls atomic.Bool
}

// beginMove records a RENAME request of n from source, and returns the function that must precede its reply.
func (n *Node) beginMove(threadID uint32, source Location, isExchange bool) (endMove func(movedInode uint64)) {
	move := &localMove{
		node: n, oldName: source.getNodeName(), threadID: threadID, isExchange: isExchange,
		ended: make(chan struct{}), released: make(chan struct{}),
	}
	n.move.Store(move)
	if n.findMove(move.oldName) != nil {
		source.Parent.childMove.Store(move)
	}
	return func(movedInode uint64) {
		move.movedInode = movedInode
		n.lastMoveEndTime.Store(new(time.Now()))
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

// mayHaveMovedSince reports whether the table or the kernel may have applied a RENAME of n or of an ancestor after startTime.
func (t *Table) mayHaveMovedSince(n *Node, startTime time.Time) bool {
	return slices.ContainsFunc(t.listAncestry(n), func(ancestor *Node) bool {
		if ancestor.move.Load() != nil {
			return true
		}
		endTime := ancestor.lastMoveEndTime.Load()
		return endTime != nil && startTime.Sub(*endTime) < renameTimeout
	})
}

// serveDuringMove serves a LOOKUP that overlaps move, unless its reply may be found, which it has read from the store. Both may be nil.
func (r *Resolver) serveDuringMove(ctx context.Context, threadID uint32, parent *Node, move *localMove, found *fs.Attributes) (_ Entry, isServed bool, _ error) {
	if move == nil {
		return Entry{}, false, nil
	}
	select {
	case <-move.ended:
	case <-ctx.Done():
		return Entry{}, false, nil
	}
	hasMovedNode := move.movedInode == move.node.Inode
	switch {
	case move.movedInode == 0:
		return Entry{}, false, nil
	case isNodeOf(move.node, found), hasMovedNode && !move.hasLaterCalls.Load():
		r.pathWalks.recordLookup(threadID, parent, nil, nil)
		return r.Nodes.repeatEntry(move.node), true, nil
	case hasMovedNode, r.submounts.hasKnownSubmount(move.node):
		return Entry{}, true, ErrKeepEntry
	}
	return Entry{}, false, nil // Another client has moved or removed the directory, which detaches its entry at any other time too.
}

// waitForChildMove precedes the reply to a GETATTR of threadID on parent.
func (r *Resolver) waitForChildMove(ctx context.Context, threadID uint32, parent *Node) error {
	move := parent.childMove.Load()
	if move == nil || r.IsOwnThread(threadID) {
		return nil
	}
	move.releaseOnce.Do(func() {
		releaseCalls := func() {
			parent.childMove.CompareAndSwap(move, nil)
			close(move.released)
		}
		if hasRenameReturned := threadID == move.threadID && threadID != 0; hasRenameReturned {
			releaseCalls()
			return
		}
		r.tasks.StartTask(func() {
			defer releaseCalls()
			move.hasLaterCalls.Store(r.waitForKernelMove(parent, move) != nil)
		})
	})
	select {
	case <-move.released:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the rename of %q: %w", move.oldName.name, ctx.Err())
	}
}

// waitForKernelMove returns nil once move has failed, or no path walk can find its node under the old name in parent.
// It polls, because the holder of the lock of parent can be waiting in waitForChildMove.
func (r *Resolver) waitForKernelMove(parent *Node, move *localMove) error {
	// An outage that stalls the rename must not stall every path through parent.
	ctx, cancel := context.WithTimeout(r.ctx, renameTimeout)
	defer cancel()
	select {
	case <-move.ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	if move.movedInode == 0 {
		return nil
	}
	return r.callOnNode(parent, unix.O_PATH, func(parentDescriptor int) error {
		descriptor, err := r.Connection.OpenNode(move.node.ID, unix.O_PATH)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		for {
			if hasLeft, err := hasLeftName(descriptor, parentDescriptor, move.oldName.name); hasLeft || err != nil {
				return err
			}
			if !clock.Sleep(ctx, kernelPollInterval) {
				return ctx.Err()
			}
		}
	})
}

// hasLeftName reports whether the kernel's entry of descriptor is certain not to be name in parentDescriptor. It sends no request.
func hasLeftName(descriptor, parentDescriptor int, name string) (bool, error) {
	// The second read of the parent detects the rename of an ancestor.
	var paths []string
	for _, each := range []int{parentDescriptor, descriptor, parentDescriptor} {
		path, err := os.Readlink(fmt.Sprint("/proc/thread-self/fd/", each))
		if err != nil {
			return false, err
		}
		paths = append(paths, strings.TrimSuffix(path, " (deleted)"))
	}
	return paths[0] == paths[2] && paths[1] != filepath.Join(paths[0], name), nil
}
