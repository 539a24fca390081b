package dentry

// The kernel resolves ".." from its cached ancestry, without a lookup. In a directory
// that another mount has moved, "../name" would therefore be another directory's file.
// The mount sees a GETATTR of the moved directory and then one of its former parent,
// and fails the latter with ESTALE. The kernel repeats a call once after that error,
// so if the two requests came from separate calls, the program never sees it.
// Some calls send no request after a last "..". They fail at the moved directory.
// Any call that is not known to be of one of those kinds gets a placeholder (placeholder.go).

import (
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// RecordLink notes that threadID has read target from a symbolic link.
func (r *Resolver) RecordLink(threadID uint32, target string) {
	if caller.HasParent(target) {
		r.parentLinkCalls.recordCall(threadID, r.Inspector.IdentifyCall(threadID))
	}
	slot := &r.lastLookups[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.hasParentLink = slot.threadID == threadID && caller.EndsInParent(target)
}

// takeParentLink reports, once, that threadID has read a link that ends in ".." since its last lookup.
func (l *lastLookups) takeParentLink(threadID uint32) bool {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	hasLink := slot.threadID == threadID && slot.hasParentLink
	slot.hasParentLink = slot.hasParentLink && !hasLink
	return hasLink
}

// recordAncestry notes a GETATTR of threadID that has found attributes for directory, and fails
// it if no later request would reveal a "..". parent is the result of findParent before those were read.
func (r *Resolver) recordAncestry(threadID uint32, directory, parent *Node, attributes *fs.Attributes) error {
	if parent == nil || attributes.Parent == 0 || attributes.Parent == parent.Inode || directory.isInPlaceholder.Load() {
		return nil
	}
	if directory.move.Load() != nil || r.Nodes.findParent(directory) != parent || r.IsOwnThread(threadID) {
		return nil
	}
	links := caller.FollowedLinks{LastEndsInParent: r.lastLookups.takeParentLink(threadID), ParentLinkCall: r.parentLinkCalls.findCall(threadID)}
	switch r.Inspector.FindAscent(threadID, links) {
	case caller.AscentHidden:
		return fmt.Errorf("directory %#x has moved to another parent: %w", directory.Inode, syscall.ESTALE)
	case caller.AscentUnknown:
		// No later search would find its mounts, which the lookup of its new name must take along.
		r.submounts.findSubmountDirectory(directory.Inode)
		return r.submounts.insertPlaceholder(parent, directory)
	case caller.AscentRevealed:
		r.formerParents.Store(threadID, parent)
	}
	return nil
}

// checkAscent fails a GETATTR of directory if threadID has reached it from a former subdirectory.
func (r *Resolver) checkAscent(threadID uint32, directory *Node) error {
	if parent, _ := r.formerParents.LoadAndDelete(threadID); parent == directory && r.Inspector.MayBeAscending(threadID) {
		return fmt.Errorf("directory %#x is no longer the parent: %w", directory.Inode, syscall.ESTALE)
	}
	return nil
}
