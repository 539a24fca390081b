package dentry

// A LOOKUP reply with the node of a moved directory moves the kernel's entry (submounts.go). Within one parent that
// needs no further lock, so it also works between the two lookups of a rename. Both then give the same entry, and
// vfs_rename reports success without a request. Such a call instead gets ESTALE, and is repeated after the move.

import "path"

// mayAliasRenameSource reports whether the reply directory to a LOOKUP of name can move the source of the rename of threadID there.
func (k *submountKeeper) mayAliasRenameSource(threadID uint32, name nodeName, directory *Node) bool {
	if directory == nil || !directory.hasMovedRemotely.Load() || k.IsOwnThread(threadID) || !k.mayBeRenameTarget(threadID, name, directory) {
		return false
	}
	for entryName, entry := range k.listSubmountEntries() {
		if entry == directory && entryName != name && entryName.parentID == name.parentID {
			return true
		}
	}
	return false
}

func (k *submountKeeper) mayBeRenameTarget(threadID uint32, name nodeName, directory *Node) bool {
	if paths := k.Inspector.GetChangedPaths(threadID); len(paths) == 2 {
		return paths[1] == "" || path.Base(paths[1]) == name.name
	}
	// The refusal replaces that last lookup, so the repetition of another call passes.
	return !k.Inspector.IsCallKnown(threadID) && k.lastLookups.hasFoundUnderOtherName(threadID, name, directory.Inode)
}
