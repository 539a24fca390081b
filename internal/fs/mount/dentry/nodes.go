package dentry

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/entrygrant"
)

const recentNodeCount = 1024

// nodeName is a name in the directory whose node ID is parentID.
type nodeName struct {
	parentID uint64
	name     string
}

// Node is one kernel inode. Several nodes can stand for one inode of the filesystem.
type Node struct {
	ID, Inode uint64
	IsRegular bool
	// LastAttributes holds the attributes of the last reply. Whoever encodes a reply stores them.
	LastAttributes atomic.Pointer[fs.Attributes]
	// State is the result of newState, the argument of NewTable.
	State any

	// These fields are guarded by Table.mutex.

	// name is where the node was last bound. The binding may have been replaced since.
	name        nodeName
	formerNames map[nodeName]formerName
	// lookupCount is the kernel's reference count.
	lookupCount uint64
	// appenderThreadID is the thread that is opening the node with O_APPEND, or 0.
	appenderThreadID uint32
	// releaseInode is nil unless the node keeps its inode from reclamation.
	releaseInode func()
	grant        grantState

	// parentID and grantParentID repeat the parent IDs of name and grant.name, for readers without the mutex.
	parentID, grantParentID atomic.Uint64
	// appenderCount is the number of open handles with O_APPEND.
	appenderCount atomic.Int32
	// lastChangeTime is the time of this mount's last create or rename in this directory, or nil.
	lastChangeTime atomic.Pointer[time.Time]
	// hasNewChange reports a create, a rename or a removal by this mount in this directory since its last lookup.
	hasNewChange atomic.Bool
	// isInstantiated reports that the kernel has sent a GETATTR of this directory, and so has made an entry for it.
	isInstantiated atomic.Bool
	inspections    inspectionBudget
	// move is set while this mount is moving the node, so that name may lag behind the store.
	move atomic.Pointer[localMove]
	// lastMoveEndTime is nil before the first move. It gets a new pointer before move is cleared.
	lastMoveEndTime atomic.Pointer[time.Time]
	// childMove is the last move of a directory out of this one, until the kernel has applied it.
	childMove atomic.Pointer[localMove]
	// isInPlaceholder is cleared only by startMove. See placeholder.go.
	isInPlaceholder atomic.Bool
	// hasMovedRemotely reports a directory that has kept its node under a new name, for the mounts on it or below it.
	hasMovedRemotely atomic.Bool
	// hasFailedMove is set by startFileMove.
	hasFailedMove atomic.Bool
	// hasAppenders reports that a file in this directory has been looked up for O_APPEND.
	hasAppenders atomic.Bool
}

// IsDirectory is false until the first reply.
func (n *Node) IsDirectory() bool { return n.getDirectoryAttributes() != nil }

// getDirectoryAttributes returns LastAttributes, or nil unless n is a directory.
func (n *Node) getDirectoryAttributes() *fs.Attributes {
	if last := n.LastAttributes.Load(); last != nil && last.IsDirectory() {
		return last
	}
	return nil
}

// Table assigns one node ID to each (parent node ID, name, inode), and
// never reuses an ID. With one ID per inode, a rename on another mount would
// alias two names to one kernel inode. The kernel would then report a rename
// between them as done without sending it, or run a mkdir twice.
//
// The table holds the nodes that the kernel has not forgotten, so the kernel's inode
// cache bounds it. It also holds the directories through which those are bound. An inotify
// watch keeps only its own inode, which a path would miss if a directory on it got a new ID.
type Table struct {
	newState    func(*Node) any
	retainInode func(inode uint64) (release func())
	grants      *entrygrant.Table
	grantCount  atomic.Uint64
	// recentNodes holds a part of nodes, by ID. Each request looks there, because a wait for the mutex costs more than most requests.
	recentNodes [recentNodeCount]atomic.Pointer[Node]

	mutex sync.Mutex
	nodes map[uint64]*Node
	// bindings[name].name == name.
	bindings map[nodeName]*Node
	// name is in formerBindings[name].formerNames, and name has not been bound since.
	formerBindings map[nodeName]*Node
	// lastGrantedNodes[name].grant.name == name. It outlasts the grant, as a call that has used the entry can.
	lastGrantedNodes map[nodeName]*Node
	// childCounts counts the bindings of each parentID.
	childCounts map[uint64]int
	// nodeCounts counts the nodes of each inode.
	nodeCounts map[uint64]int
	lastID     uint64
}

// NewTable returns a table that has only the root. retainInode is fs.FileSystem.RetainInode.
func NewTable(rootInode uint64, newState func(*Node) any, retainInode func(inode uint64) (release func())) *Table {
	t := &Table{
		newState:         newState,
		retainInode:      retainInode,
		nodes:            make(map[uint64]*Node),
		bindings:         make(map[nodeName]*Node),
		formerBindings:   make(map[nodeName]*Node),
		grants:           entrygrant.NewTable(readKernelTime),
		lastGrantedNodes: make(map[nodeName]*Node),
		childCounts:      make(map[uint64]int),
		nodeCounts:       make(map[uint64]int),
		lastID:           fuse.FUSE_ROOT_ID - 1,
	}
	t.insertLocked(t.newNodeLocked(rootInode, false))
	return t
}

// FindNode returns the node with id, or nil.
func (t *Table) FindNode(id uint64) *Node {
	slot := &t.recentNodes[id%recentNodeCount]
	if n := slot.Load(); n != nil && n.ID == id {
		return n
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot.Store(t.nodes[id])
	return t.nodes[id]
}

// findParent returns the directory in which n was last bound, or nil.
func (t *Table) findParent(n *Node) *Node {
	if parentID := n.parentID.Load(); parentID != 0 {
		return t.FindNode(parentID)
	}
	return nil
}

func (n *Node) setNameLocked(name nodeName) {
	n.name = name
	n.parentID.Store(name.parentID)
}

// getName returns the name to which n was last bound.
func (t *Table) getName(n *Node) nodeName {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.name
}

// GetBaseName returns the last component of getName, which is empty for a file that has never had a name.
func (t *Table) GetBaseName(n *Node) string { return t.getName(n).name }

// FindChild returns the node that location was last bound to, or nil.
func (t *Table) FindChild(location Location) *Node { return t.findBinding(location.getNodeName()) }

// findBinding returns the node that name was last bound to, or nil.
func (t *Table) findBinding(name nodeName) *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bindings[name]
}

// bindingVersion is the binding of a name before a lookup reads the store. Two exchanges restore node, but not lastMoveEndTime.
type bindingVersion struct {
	node            *Node
	lastMoveEndTime *time.Time
}

// getBindingVersion accepts nil as bound.
func getBindingVersion(bound *Node) bindingVersion {
	if bound == nil {
		return bindingVersion{}
	}
	return bindingVersion{bound, bound.lastMoveEndTime.Load()}
}

// mayReplaceLocked reports whether the result of a lookup that has begun at previous may replace the binding of name.
// It is false if that result may be outdated, or if a rename is about to bind the name.
func (t *Table) mayReplaceLocked(name nodeName, previous bindingVersion) bool {
	bound := t.bindings[name]
	return bound == nil || bound.move.Load() == nil && getBindingVersion(bound) == previous
}

// lookUp adds a kernel reference to the node of inode under name, and creates the node if needed.
//
// appenderThreadID is not 0 if that thread is opening the name with O_WRONLY and O_APPEND.
// The kernel serializes the appends to one of its inodes, so such a thread gets a node of its own
// if the bound one has another appender. The name stays bound, so that all its mappings share their pages.
//
// The result is nil if mayReplaceLocked refuses a new node.
func (t *Table) lookUp(name nodeName, previous bindingVersion, inode uint64, isRegular bool, appenderThreadID uint32) *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bound := t.bindings[name]
	if bound != nil && bound.Inode != inode && !t.mayReplaceLocked(name, previous) {
		return nil
	}
	found := bound
	switch {
	case bound == nil || bound.Inode != inode:
		found = t.addLocked(name, inode, isRegular)
	case appenderThreadID != 0 && bound.hasOtherAppender(appenderThreadID):
		found = t.addLocked(nodeName{}, inode, isRegular)
		found.setNameLocked(name)
	default:
		found.lookupCount++
	}
	if appenderThreadID != 0 {
		found.appenderThreadID = appenderThreadID
	}
	return found
}

// lookUpBound adds a kernel reference to n and returns it, or returns nil if n has left name.
func (t *Table) lookUpBound(name nodeName, n *Node) *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bindings[name] != n {
		return nil
	}
	n.lookupCount++
	return n
}

func (n *Node) hasOtherAppender(threadID uint32) bool {
	return n.appenderCount.Load() > 0 || (n.appenderThreadID != 0 && n.appenderThreadID != threadID)
}

// AddAppender records an open handle with O_APPEND on n.
func (t *Table) AddAppender(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.appenderCount.Add(1)
	n.appenderThreadID = 0
}

// RemoveAppender follows the close of a handle for which AddAppender was called.
func (n *Node) RemoveAppender() { n.appenderCount.Add(-1) }

// CreateNode returns a new node with one kernel reference. The zero location creates a node without a name.
func (t *Table) CreateNode(location Location, attributes *fs.Attributes) *Node {
	t.mutex.Lock()
	created := t.addLocked(location.getNodeName(), attributes.Inode, attributes.IsRegular())
	t.mutex.Unlock()
	t.retainFIFO(created, attributes)
	return created
}

// LinkNode adds a kernel reference to the node for a new name of source. An O_TMPFILE node
// takes its first name itself, because the kernel would otherwise keep its link count at 0.
func (t *Table) LinkNode(location Location, source *Node) *Node {
	name := location.getNodeName()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if source.name != (nodeName{}) {
		return t.addLocked(name, source.Inode, source.IsRegular)
	}
	source.lookupCount++
	t.bindLocked(name, source)
	return source
}

// addLocked returns a new node with one kernel reference.
func (t *Table) addLocked(name nodeName, inode uint64, isRegular bool) *Node {
	added := t.newNodeLocked(inode, isRegular)
	added.lookupCount = 1
	t.insertLocked(added)
	t.bindLocked(name, added)
	return added
}

func (t *Table) newNodeLocked(inode uint64, isRegular bool) *Node {
	t.lastID++
	n := &Node{ID: t.lastID, Inode: inode, IsRegular: isRegular}
	n.State = t.newState(n)
	return n
}

func (t *Table) insertLocked(n *Node) {
	if t.nodes[n.ID] == nil {
		t.nodeCounts[n.Inode]++
	}
	t.nodes[n.ID] = n
}

// HasNode reports whether the table has a node of inode.
func (t *Table) HasNode(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodeCounts[inode] > 0
}

// bindLocked binds name to n, or unbinds it if n is nil.
func (t *Table) bindLocked(name nodeName, n *Node) {
	previous := t.bindings[name]
	if n == nil || name == (nodeName{}) {
		delete(t.bindings, name)
	} else {
		t.insertLocked(n)
		n.setNameLocked(name)
		t.bindings[name] = n
		t.childCounts[name.parentID]++
		delete(t.formerBindings, name)
		if n.formerNames[name].move != nil { // Later revalidations of name do not overlap that rename, and must not get its result.
			delete(n.formerNames, name)
		}
	}
	if previous != nil {
		decrementCount(t.childCounts, name.parentID)
		t.removeIfUnusedLocked(previous)
		t.removeIfUnusedLocked(t.nodes[name.parentID])
	}
}

func decrementCount(counts map[uint64]int, key uint64) {
	if counts[key]--; counts[key] <= 0 {
		delete(counts, key)
	}
}

// unbind records that this mount has removed name.
func (t *Table) unbind(name nodeName) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bindLocked(name, nil)
}

// unbindNode makes the next lookup of the name of n create a new node, and returns that name.
func (t *Table) unbindNode(n *Node) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bindings[n.name] == n {
		t.bindLocked(n.name, nil)
	}
	return n.name.name
}

// addReference adds a kernel reference to n, which the kernel may just have forgotten.
func (t *Table) addReference(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.insertLocked(n)
	n.lookupCount++
}

// rename moves bindings as the kernel moves its entries after a rename on this mount.
func (t *Table) rename(oldName, newName nodeName, isExchange bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	moved, displaced := t.bindings[oldName], t.bindings[newName]
	if !isExchange {
		displaced = nil
		if move := moved.findMove(oldName); move != nil {
			t.recordMoveLocked(moved, newName, move)
		}
	}
	t.bindLocked(oldName, displaced)
	t.bindLocked(newName, moved)
}

// Forget drops lookupCount kernel references to a node.
func (t *Table) Forget(id, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	forgotten := t.nodes[id]
	if forgotten == nil {
		return
	}
	forgotten.lookupCount -= min(lookupCount, forgotten.lookupCount)
	if forgotten.lookupCount > 0 {
		return
	}
	forgotten.releaseInodeLocked()
	t.deleteFormerBindingLocked(forgotten)
	t.forgetGrantsLocked(forgotten)
	t.removeIfUnusedLocked(forgotten)
}

// removeIfUnusedLocked also removes the ancestors that only n has kept. n may be nil.
func (t *Table) removeIfUnusedLocked(n *Node) {
	if n == nil || n.lookupCount > 0 || n.ID == fuse.FUSE_ROOT_ID || t.nodes[n.ID] != n {
		return
	}
	isBound := t.bindings[n.name] == n
	if isBound && !n.IsRegular && t.childCounts[n.ID] > 0 {
		return
	}
	delete(t.nodes, n.ID)
	t.recentNodes[n.ID%recentNodeCount].CompareAndSwap(n, nil)
	decrementCount(t.nodeCounts, n.Inode)
	if isBound {
		t.bindLocked(n.name, nil)
	}
}

// CountEntries returns the number of bindings and of nodes other than the root.
func (t *Table) CountEntries() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.nodes) - 1 + len(t.bindings)
}

// ListOldIDs returns the IDs of all nodes but the newest retainedCount.
func (t *Table) ListOldIDs(retainedCount int) []uint64 {
	t.mutex.Lock()
	nodeIDs := slices.Collect(maps.Keys(t.nodes))
	t.mutex.Unlock()
	slices.Sort(nodeIDs)
	return nodeIDs[:max(len(nodeIDs)-retainedCount, 0)]
}

// listAncestryLocked returns the node with id and its known ancestors, the nearest first.
func (t *Table) listAncestryLocked(id uint64) (ancestry []*Node) {
	for n := t.nodes[id]; n != nil && !slices.Contains(ancestry, n); n = t.nodes[n.name.parentID] {
		ancestry = append(ancestry, n)
	}
	return ancestry
}

// listAncestry is listAncestryLocked, and always ends with the root.
func (t *Table) listAncestry(n *Node) []*Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Compact(append(t.listAncestryLocked(n.ID), t.nodes[fuse.FUSE_ROOT_ID]))
}

// getPath returns the path from the root by which n was last bound.
func (t *Table) getPath(n *Node) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names := []string{"."}
	for _, ancestor := range slices.Backward(t.listAncestryLocked(n.ID)) {
		names = append(names, ancestor.name.name)
	}
	return strings.Join(names, "/")
}

// rebind moves n to name, unless the kernel has forgotten it or has name below it. It reports whether n has that name.
func (t *Table) rebind(n *Node, name nodeName, recordFormerName func(nodeName)) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rebindLocked(n, name, recordFormerName)
}

// rebindAfterLookup is rebind for a lookup that has begun at previous and has found n. It returns errRebound
// if a rename is moving n, or if mayReplaceLocked refuses: the kernel would keep an entry that the table has lost.
func (t *Table) rebindAfterLookup(n *Node, name nodeName, previous bindingVersion, recordFormerName func(nodeName)) (hasName bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bindings[name] != n && (n.move.Load() != nil || !t.mayReplaceLocked(name, previous)) {
		return false, errRebound
	}
	return t.rebindLocked(n, name, recordFormerName), nil
}

func (t *Table) rebindLocked(n *Node, name nodeName, recordFormerName func(nodeName)) bool {
	if n.lookupCount == 0 || t.bindings[name] == n || slices.Contains(t.listAncestryLocked(name.parentID), n) {
		return t.bindings[name] == n
	}
	if t.bindings[n.name] == n {
		t.recordMoveLocked(n, name, nil)
		t.bindLocked(n.name, nil)
	}
	recordFormerName(n.name)
	t.bindLocked(name, n)
	return true
}
