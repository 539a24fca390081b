package dentry

// A revalidation that the kernel has begun before it moves a directory can reach the mount afterwards. If it
// fails, the kernel detaches the entry at its new name. So the table remembers the last former name of each directory.

// formerBinding is the name that a directory has left.
type formerBinding struct {
	name nodeName
	// move is nil unless this mount has renamed the directory.
	move *localMove
}

// recordFormerBindingLocked precedes the move of the directory n.
func (t *Table) recordFormerBindingLocked(n *Node, move *localMove) {
	t.deleteFormerBindingLocked(n)
	n.formerBinding, t.formerBindings[n.name] = formerBinding{n.name, move}, n
}

// recordFormerBinding precedes the move of n to a placeholder.
func (t *Table) recordFormerBinding(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordFormerBindingLocked(n, nil)
}

func (t *Table) deleteFormerBindingLocked(n *Node) {
	if t.formerBindings[n.formerBinding.name] == n {
		delete(t.formerBindings, n.formerBinding.name)
	}
	n.formerBinding = formerBinding{}
}

// deleteFormerBinding records that the kernel has not moved its entry of n, so that a revalidation must detach it.
func (t *Table) deleteFormerBinding(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteFormerBindingLocked(n)
}

// findLastBinding returns the result of findBinding, and that or the directory that has left name. Both may be nil.
func (t *Table) findLastBinding(name nodeName) (bound, last *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if bound = t.bindings[name]; bound != nil {
		return bound, bound
	}
	return nil, t.formerBindings[name]
}

// findFormerBinding reports whether name is the last that n has left. n may be nil.
func (t *Table) findFormerBinding(n *Node, name nodeName) (_ formerBinding, hasLeft bool) {
	if n == nil {
		return formerBinding{}, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.formerBinding, n.formerBinding.name == name && t.bindings[name] != n
}

// isLateRevalidation reports whether the LOOKUP of threadID is for the entry of last, which has left name.
// move is nil if another client has renamed it.
func (r *Resolver) isLateRevalidation(threadID uint32, name nodeName, last *Node) (move *localMove, isLate bool) {
	former, hasLeft := r.Nodes.findFormerBinding(last, name)
	if !hasLeft || !r.Inspector.IsRevalidating(threadID) {
		return nil, false
	}
	return former.move, true
}
