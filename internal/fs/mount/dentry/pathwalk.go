package dentry

// A GETATTR of a directory does not tell whether the kernel is checking the search
// permission or answering a stat. The times of a changing directory cost a round
// trip to its range, so the mount follows each thread's walk to tell the two apart.

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// After maxPathInspectionCount inspections, which cost more than a round trip, a stat that passes a
	// directory reads its times, and gets a lease if its changes have ended. That happens once per leaseAttemptInterval.
	maxPathInspectionCount = 64
	leaseAttemptInterval   = 250 * time.Millisecond
)

// inspectionBudget decides when a changing directory is worth the attempt to get a lease.
type inspectionBudget struct {
	mutex           sync.Mutex
	inspectionCount int
	attemptTime     time.Time
}

// admitInspection reports false if the caller should read the times instead.
func (b *inspectionBudget) admitInspection() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.inspectionCount++; b.inspectionCount <= maxPathInspectionCount || time.Since(b.attemptTime) < leaseAttemptInterval {
		return true
	}
	b.inspectionCount, b.attemptTime = 0, time.Now()
	return false
}

type walkStep int

const (
	// stepUnknown lasts until a lookup ends the walk. It follows a symbolic link, "..", another mount or another thread in the slot.
	stepUnknown walkStep = iota
	stepEnded
	stepEntered
	stepChecked
)

// walkPosition describes a walk that has descended depth names from startInode to the directory nodeID.
type walkPosition struct {
	threadID           uint32
	step               walkStep
	startInode, nodeID uint64
	depth              int
	// statPath is zero until a step of the walk has located it.
	statPath caller.StatPath
}

// pathWalks holds the position of each thread.
type pathWalks [lookupSlotCount]struct {
	mutex sync.Mutex
	walkPosition
}

// recordLookup notes that a lookup in parent has found a node with attributes, or that it has failed if both are nil.
func (w *pathWalks) recordLookup(threadID uint32, parent, found *Node, attributes *fs.Attributes) {
	slot := &w[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	switch {
	case found == nil || !attributes.IsDirectory() && !attributes.IsSymlink():
		slot.walkPosition = walkPosition{threadID: threadID, step: stepEnded}
	case attributes.IsDirectory() && slot.threadID == threadID && slot.step == stepChecked && slot.nodeID == parent.ID:
		slot.step, slot.nodeID, slot.depth = stepEntered, found.ID, slot.depth+1
	default:
		slot.walkPosition = walkPosition{}
	}
}

// recordCheck notes a GETATTR of directory, and returns the thread's position. From grantParentID, a walk may enter directory without a LOOKUP.
func (w *pathWalks) recordCheck(threadID uint32, directory *Node, grantParentID uint64) walkPosition {
	slot := &w[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	switch {
	case slot.threadID == threadID && slot.step == stepEnded:
		slot.step, slot.startInode, slot.nodeID = stepChecked, directory.Inode, directory.ID
	case slot.threadID == threadID && slot.step == stepEntered && slot.nodeID == directory.ID:
		slot.step = stepChecked
	case slot.threadID == threadID && slot.step == stepChecked && slot.nodeID == grantParentID:
		// If this is a new call instead, its path has another start or the depth is too high. Either makes the mount read the times.
		slot.nodeID, slot.depth = directory.ID, slot.depth+1
	default:
		slot.walkPosition = walkPosition{}
	}
	return slot.walkPosition
}

// recordStatPath keeps statPath for the later steps of the walk, unless the walk has left position.
func (w *pathWalks) recordStatPath(position walkPosition, statPath caller.StatPath) {
	slot := &w[position.threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.walkPosition == position {
		slot.statPath = statPath
	}
}

// isCheckingPermission reports whether a thread at position is certain not to report the attributes of directory.
func (r *Resolver) isCheckingPermission(threadID uint32, directory *Node, position walkPosition) bool {
	if position.statPath.NameCount == 0 && r.Inspector.IsCheckingPermission(threadID) {
		return true
	}
	if position.step != stepChecked || !directory.inspections.admitInspection() {
		return false
	}
	statPath := r.Inspector.LocateStatPath(threadID, r.Connection.GetDevice(), position.statPath)
	r.pathWalks.recordStatPath(position, statPath)
	return statPath.StartInode == position.startInode && position.depth < statPath.NameCount
}
