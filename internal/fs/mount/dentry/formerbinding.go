package dentry

// A revalidation that the kernel has begun before it moves an entry can reach the mount afterwards. If it fails,
// the kernel detaches the entry at its new name. So the table remembers the names that such a request can have.

import (
	"context"
	"maps"
	"slices"
)

// recordMoveLocked precedes the move of the entry of n to newName. move is nil unless a caller of this mount renames it.
func (t *Table) recordMoveLocked(n *Node, newName nodeName, move *localMove) {
	// Any directory can be renamed locally, and without end, so only its last such move is kept.
	if move != nil {
		t.deleteFormerBindingLocked(n)
	}
	if n.formerNames == nil {
		n.formerNames = map[nodeName]formerName{}
	}
	t.addFormerNameLocked(n, n.name, formerName{move: move})
	for _, name := range slices.Collect(maps.Keys(n.formerNames)) {
		if n.formerNames[name].isMixed {
			continue
		}
		// Before Linux 6.14, fuse_dentry_revalidate reads the parent, then the length
		// of the name, and its bytes only when the mount reads the request.
		mixed, former := nodeName{name.parentID, newName.name}, formerName{move: move, isMixed: true}
		if _, isRecorded := n.formerNames[mixed]; !isRecorded && t.bindings[mixed] == nil && t.formerBindings[mixed] == nil {
			t.addFormerNameLocked(n, mixed, former)
		}
		if len(newName.name) != len(name.name) {
			lengthWithTerminator := len(name.name) + 1
			t.addFormerNameLocked(n, getMalformedName(name.parentID, newName.name[:min(len(newName.name), lengthWithTerminator)]), former)
		}
	}
}

// formerName describes a name with which a late revalidation of a node can arrive.
type formerName struct {
	// move is nil unless a caller of this mount has renamed the node.
	move *localMove
	// isMixed reports a combination of two names, which the node has never had.
	isMixed bool
}

// getMalformedName returns the key of a requested component whose terminator is not its last byte. No entry has such a name.
func getMalformedName(parentID uint64, component string) nodeName {
	return nodeName{parentID, component + "\x00"}
}

func (t *Table) addFormerNameLocked(n *Node, name nodeName, former formerName) {
	n.formerNames[name], t.formerBindings[name] = former, n
}

// recordFormerBinding precedes the move of n to a placeholder.
func (t *Table) recordFormerBinding(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordMoveLocked(n, n.name, nil)
}

func (t *Table) deleteFormerBindingLocked(n *Node) {
	for name := range n.formerNames {
		if t.formerBindings[name] == n {
			delete(t.formerBindings, name)
		}
	}
	n.formerNames = nil
}

// deleteFormerBinding records that the kernel has not moved its entry of n, so that a revalidation must detach it.
func (t *Table) deleteFormerBinding(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteFormerBindingLocked(n)
}

// findLastBinding returns the result of findBinding, and that or the node that has left name. Both may be nil.
func (t *Table) findLastBinding(name nodeName) (bound, last *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if bound = t.bindings[name]; bound != nil {
		return bound, bound
	}
	return nil, t.formerBindings[name]
}

// findFormerName reports whether n has left name. n may be nil.
func (t *Table) findFormerName(n *Node, name nodeName) (_ formerName, hasLeft bool) {
	if n == nil {
		return formerName{}, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	former, isRecorded := n.formerNames[name]
	return former, isRecorded && t.bindings[name] != n
}

// isLateRevalidation reports whether the LOOKUP of threadID is for the entry of last, which has left name.
// move is nil if another client has renamed it.
func (r *Resolver) isLateRevalidation(threadID uint32, name nodeName, last *Node) (move *localMove, isLate bool) {
	former, hasLeft := r.Nodes.findFormerName(last, name)
	if !hasLeft || !r.Inspector.IsRevalidating(threadID) {
		return nil, false
	}
	return former.move, true
}

// LookUpMalformed replaces LookUp if the terminator of component is not the last byte of the request. That proves
// that the kernel has moved the entry during its revalidation, so component can be the name of an unrelated entry.
func (r *Resolver) LookUpMalformed(ctx context.Context, threadID uint32, parent *Node, component string) (Entry, error) {
	name := getMalformedName(parent.ID, component)
	_, last := r.Nodes.findLastBinding(name)
	former, hasLeft := r.Nodes.findFormerName(last, name)
	if !hasLeft {
		return r.LookUp(ctx, threadID, parent, component)
	}
	r.Nodes.grants.RecordRequest(threadID)
	r.formerParents.Delete(threadID)
	if entry, isServed, err := r.serveDuringMove(ctx, threadID, parent, former.move, nil); isServed {
		return entry, err
	}
	r.pathWalks.recordLookup(threadID, parent, nil, nil)
	return Entry{}, ErrKeepEntry
}
