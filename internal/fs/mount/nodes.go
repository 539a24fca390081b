package mount

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

// nodeName is a name in the directory whose node ID is parentID.
type nodeName struct {
	parentID uint64
	name     string
}

// node is one kernel inode. Several nodes can stand for one inode of the filesystem.
type node struct {
	id, inode uint64
	isRegular bool

	// These fields are guarded by nodeTable.mutex.

	// name is where the node was last bound. The binding may have been replaced since.
	name          nodeName
	formerBinding formerBinding
	// lookupCount is the kernel's reference count.
	lookupCount uint64
	// appenderThreadID is the thread that is opening the node with O_APPEND, or 0.
	appenderThreadID uint32
	// releaseInode is nil unless the node keeps its inode from reclamation.
	releaseInode func()

	// appenderCount is the number of open handles with O_APPEND.
	appenderCount atomic.Int32
	// lastChangeTime is the time of this mount's last create or rename in this directory, or nil.
	lastChangeTime atomic.Pointer[time.Time]
	// move is set while this mount is moving the node, so that name may lag behind the store.
	move atomic.Pointer[localMove]
	// isInPlaceholder is cleared only by startMove. See placeholder.go.
	isInPlaceholder atomic.Bool
	// hasFailedMove is set by startFileMove.
	hasFailedMove atomic.Bool
	// isUnchecked is set from the creation of the inode to its first GETATTR.
	isUnchecked atomic.Bool
	// lastAttributes holds the attributes of the last reply.
	lastAttributes atomic.Pointer[fs.Attributes]
	// hasAppenders reports that a file in this directory has been looked up for O_APPEND.
	hasAppenders atomic.Bool
	// directoryAttributes holds the attributes of the last reply. It is nil unless the node is a directory.
	directoryAttributes atomic.Pointer[fs.Attributes]
	permissions         permissionState
	regularFileState
}

// nodeTable assigns one node ID to each (parent node ID, name, inode), and
// never reuses an ID. With one ID per inode, a rename on another mount would
// alias two names to one kernel inode. The kernel would then report a rename
// between them as done without sending it, or run a mkdir twice.
//
// The table holds exactly the nodes that the kernel has not forgotten, so the
// kernel's inode cache bounds it.
type nodeTable struct {
	mutex sync.Mutex
	nodes map[uint64]*node
	// bindings[name].name == name.
	bindings map[nodeName]*node
	// formerBindings[name].formerBinding.name == name, and name has not been bound since.
	formerBindings map[nodeName]*node
	// nodeCounts counts the nodes of each inode.
	nodeCounts map[uint64]int
	lastID     uint64
}

func newNodeTable(rootInode uint64) *nodeTable {
	return &nodeTable{
		nodes:          map[uint64]*node{fuse.FUSE_ROOT_ID: {id: fuse.FUSE_ROOT_ID, inode: rootInode}},
		bindings:       make(map[nodeName]*node),
		formerBindings: make(map[nodeName]*node),
		nodeCounts:     make(map[uint64]int),
		lastID:         fuse.FUSE_ROOT_ID,
	}
}

// findNode returns the node with id, or nil.
func (t *nodeTable) findNode(id uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[id]
}

// findParent returns the directory in which n was last bound, or nil.
func (t *nodeTable) findParent(n *node) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[n.name.parentID]
}

// getName returns the name to which n was last bound.
func (t *nodeTable) getName(n *node) nodeName {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.name
}

// findBinding returns the node that name was last bound to, or nil.
func (t *nodeTable) findBinding(name nodeName) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bindings[name]
}

// lookUp adds a kernel reference to the node of inode under name, and creates the node if needed.
//
// appenderThreadID is not 0 if that thread is opening the name with O_WRONLY and O_APPEND.
// The kernel serializes the appends to one of its inodes, so such a thread gets a node of its own
// if the bound one has another appender. The name stays bound, so that all its mappings share their pages.
//
// previous was bound to name before the store gave inode. The result is nil if inode may be outdated, or if a rename is about to bind the name.
func (t *nodeTable) lookUp(name nodeName, previous *node, inode uint64, isRegular bool, appenderThreadID uint32) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bound := t.bindings[name]
	if bound != nil && bound.inode != inode && (bound != previous || bound.move.Load() != nil) {
		return nil
	}
	found := bound
	if bound == nil || bound.inode != inode {
		found = t.addLocked(name, inode, isRegular)
	} else if appenderThreadID != 0 && bound.hasOtherAppender(appenderThreadID) {
		found = t.addLocked(name, inode, isRegular)
		t.bindLocked(name, bound)
	}
	if appenderThreadID != 0 {
		found.appenderThreadID = appenderThreadID
	}
	found.lookupCount++
	return found
}

func (n *node) hasOtherAppender(threadID uint32) bool {
	return n.appenderCount.Load() > 0 || (n.appenderThreadID != 0 && n.appenderThreadID != threadID)
}

// addAppender records an open handle with O_APPEND on n.
func (t *nodeTable) addAppender(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.appenderCount.Add(1)
	n.appenderThreadID = 0
}

// create returns a new node with one kernel reference. The zero name creates a node without a name.
func (t *nodeTable) create(name nodeName, inode uint64, isRegular bool) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	created := t.addLocked(name, inode, isRegular)
	created.lookupCount++
	created.isUnchecked.Store(true)
	return created
}

// link adds a kernel reference to the node for a new name of source. An O_TMPFILE node
// takes its first name itself, because the kernel would otherwise keep its link count at 0.
func (t *nodeTable) link(name nodeName, source *node) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	linked := source
	if source.name == (nodeName{}) {
		t.bindLocked(name, source)
	} else {
		linked = t.addLocked(name, source.inode, source.isRegular)
	}
	linked.lookupCount++
	return linked
}

func (t *nodeTable) addLocked(name nodeName, inode uint64, isRegular bool) *node {
	t.lastID++
	added := &node{id: t.lastID, inode: inode, isRegular: isRegular}
	t.insertLocked(added)
	t.bindLocked(name, added)
	return added
}

func (t *nodeTable) insertLocked(n *node) {
	if t.nodes[n.id] == nil {
		t.nodeCounts[n.inode]++
	}
	t.nodes[n.id] = n
}

// hasNode reports whether the kernel has a node of inode.
func (t *nodeTable) hasNode(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodeCounts[inode] > 0
}

// bindLocked binds name to n, or unbinds it if n is nil.
func (t *nodeTable) bindLocked(name nodeName, n *node) {
	if n == nil || name == (nodeName{}) {
		delete(t.bindings, name)
		return
	}
	n.name = name
	t.bindings[name] = n
	delete(t.formerBindings, name)
}

// unbind records that this mount has removed name.
func (t *nodeTable) unbind(name nodeName) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bindLocked(name, nil)
}

// unbindNode makes the next lookup of the name of n create a new node, and returns that name.
func (t *nodeTable) unbindNode(n *node) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bindings[n.name] == n {
		delete(t.bindings, n.name)
	}
	return n.name.name
}

// addReference adds a kernel reference to n, which the kernel may just have forgotten.
func (t *nodeTable) addReference(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.insertLocked(n)
	n.lookupCount++
}

// allocateID returns an ID that no node will have.
func (t *nodeTable) allocateID() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	return t.lastID
}

// rename moves bindings as the kernel moves its entries after a rename on this mount.
func (t *nodeTable) rename(oldName, newName nodeName, isExchange bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	moved, displaced := t.bindings[oldName], t.bindings[newName]
	if !isExchange {
		displaced = nil
		if move := moved.findMove(oldName); move != nil {
			t.recordFormerBindingLocked(moved, move)
		}
	}
	t.bindLocked(oldName, displaced)
	t.bindLocked(newName, moved)
}

// forget drops lookupCount kernel references to a node, and the node with the last.
func (t *nodeTable) forget(id, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	forgotten := t.nodes[id]
	if forgotten == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	forgotten.lookupCount -= min(lookupCount, forgotten.lookupCount)
	if forgotten.lookupCount > 0 {
		return
	}
	forgotten.releaseInodeLocked()
	t.deleteFormerBindingLocked(forgotten)
	delete(t.nodes, id)
	if t.nodeCounts[forgotten.inode]--; t.nodeCounts[forgotten.inode] <= 0 {
		delete(t.nodeCounts, forgotten.inode)
	}
	if t.bindings[forgotten.name] == forgotten {
		delete(t.bindings, forgotten.name)
	}
}

// listAncestryLocked returns the node with id and its known ancestors, the nearest first.
func (t *nodeTable) listAncestryLocked(id uint64) (ancestry []*node) {
	for n := t.nodes[id]; n != nil && !slices.Contains(ancestry, n); n = t.nodes[n.name.parentID] {
		ancestry = append(ancestry, n)
	}
	return ancestry
}

// listAncestry is listAncestryLocked, and always ends with the root.
func (t *nodeTable) listAncestry(n *node) []*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Compact(append(t.listAncestryLocked(n.id), t.nodes[fuse.FUSE_ROOT_ID]))
}

// getPath returns the path from the root by which n was last bound.
func (t *nodeTable) getPath(n *node) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names := []string{"."}
	for _, ancestor := range slices.Backward(t.listAncestryLocked(n.id)) {
		names = append(names, ancestor.name.name)
	}
	return strings.Join(names, "/")
}

// rebind moves n to name, unless the kernel has forgotten it or has name below it.
func (t *nodeTable) rebind(n *node, name nodeName, recordFormerName func(nodeName)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes[n.id] != n || t.bindings[name] == n || slices.Contains(t.listAncestryLocked(name.parentID), n) {
		return
	}
	if t.bindings[n.name] == n {
		t.recordFormerBindingLocked(n, nil)
		delete(t.bindings, n.name)
	}
	recordFormerName(n.name)
	t.bindLocked(name, n)
}
