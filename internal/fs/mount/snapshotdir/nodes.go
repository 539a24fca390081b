package snapshotdir

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

// nodeIDFlag is set in the ID of each node of this package, except the root of a mount.
const nodeIDFlag = 1 << 63

// node is one kernel inode. Each path has its own, because the kernel allows a directory only one name.
type node struct {
	id   uint64
	name nodeName
	// snapshot is nil for an index.
	snapshot *fs.Snapshot
	// attributes never change. The attributes of an index have the inode of its live directory.
	attributes *fs.Attributes
	// ancestors are the directories above a version, in its snapshot.
	ancestors []*fs.Attributes
	// lookupCount is guarded by nodeTable.mutex.
	lookupCount uint64
}

type nodeName struct {
	parentID uint64
	name     string
}

func (n *node) isIndex() bool { return n.snapshot == nil }

// getTimestamp identifies the snapshot of the node. No snapshot has the timestamp of an index.
func (n *node) getTimestamp() int64 {
	if n.isIndex() {
		return 1
	}
	return n.snapshot.Timestamp
}

// nodeTable holds the nodes that the kernel references.
type nodeTable struct {
	mutex       sync.Mutex
	nodesByID   map[uint64]*node
	nodesByName map[nodeName]*node
	lastID      uint64
}

func newNodeTable(root *Root) *nodeTable {
	table := &nodeTable{nodesByID: map[uint64]*node{}, nodesByName: map[nodeName]*node{}, lastID: nodeIDFlag}
	if root != nil {
		table.nodesByID[fuse.FUSE_ROOT_ID] = &node{id: fuse.FUSE_ROOT_ID, snapshot: root.Snapshot, attributes: root.Attributes, lookupCount: 1}
	}
	return table
}

// findNode returns nil if the kernel has forgotten nodeID.
func (t *nodeTable) findNode(nodeID uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodesByID[nodeID]
}

// findChild returns the last node of name, or nil.
func (t *nodeTable) findChild(name nodeName) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodesByName[name]
}

// addReference returns found, or the node that already describes the same inode under its name, with one more kernel reference.
func (t *nodeTable) addReference(found *node) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bound := t.nodesByName[found.name]
	if bound == nil || bound.getTimestamp() != found.getTimestamp() {
		t.lastID++
		bound = &node{id: t.lastID, name: found.name, snapshot: found.snapshot, attributes: found.attributes, ancestors: found.ancestors}
		t.nodesByID[bound.id], t.nodesByName[bound.name] = bound, bound
	}
	bound.lookupCount++
	return bound
}

func (t *nodeTable) removeReferences(nodeID, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.nodesByID[nodeID]
	if target == nil {
		return
	}
	if target.lookupCount -= lookupCount; target.lookupCount == 0 {
		delete(t.nodesByID, nodeID)
		if t.nodesByName[target.name] == target {
			delete(t.nodesByName, target.name)
		}
	}
}

// listOldIDs returns the nodes that are not among the last retainedCount that were added.
func (t *nodeTable) listOldIDs(retainedCount uint64) (nodeIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if uint64(len(t.nodesByID)) <= retainedCount {
		return nil
	}
	for nodeID := range t.nodesByID {
		if nodeID <= t.lastID-retainedCount {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}
