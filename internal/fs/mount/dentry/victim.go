package dentry

import (
	"sync"

	"github.com/nereidfs/nereid/internal/fs"
)

// lookupSlotCount is large enough that two threads rarely share a slot during one call.
const lookupSlotCount = 4096

// lastLookups remembers the last lookup of each thread.
//
// After an rmdir, or a rename onto a directory, the kernel marks the victim that
// it looked up as dead, and answers ENOENT for every call inside it. If another
// mount has moved the victim meanwhile, it is alive, so the request must fail
// with ESTALE instead, on which the kernel repeats its lookups once.
//
// The victim is the caller's last lookup, or a later grant of its name. Table.bindings does not identify
// it, because any thread that revalidates the name can change the binding.
type lastLookups [lookupSlotCount]struct {
	mutex    sync.Mutex
	threadID uint32
	name     nodeName
	// directory is the inode that was found, or 0 if it is not a directory.
	directory uint64
	// grantCount is Table.grantCount at the time of the lookup.
	grantCount uint64
	// hasParentLink is set by RecordLink. See ascent.go.
	hasParentLink bool
}

// record takes nil as found for a failed lookup.
func (l *lastLookups) record(threadID uint32, name nodeName, found *fs.Attributes, grantCount uint64) {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.threadID, slot.name, slot.directory, slot.grantCount, slot.hasParentLink = threadID, name, 0, grantCount, false
	if found != nil && found.IsDirectory() {
		slot.directory = found.Inode
	}
}

// findDirectory returns the directory that the last lookup of the thread found under name, and its grantCount, or zeros.
func (l *lastLookups) findDirectory(threadID uint32, name nodeName) (directory, grantCount uint64) {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.threadID != threadID || slot.name != name {
		return 0, 0
	}
	return slot.directory, slot.grantCount
}

// hasFoundUnderOtherName reports whether the last lookup of the thread has found directory beside name.
func (l *lastLookups) hasFoundUnderOtherName(threadID uint32, name nodeName, directory uint64) bool {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return slot.threadID == threadID && slot.directory == directory && slot.name != name && slot.name.parentID == name.parentID
}

// findVictim returns the directory that the kernel has under name for the RMDIR or RENAME of threadID, or 0.
// A grant after the thread's lookup is of the victim even if the call has sent that lookup: only a bound node with
// an entry gets one, and the caller's lock of the parent has kept the kernel from making another entry.
func (r *Resolver) findVictim(threadID uint32, name nodeName) uint64 {
	directory, grantCount := r.lastLookups.findDirectory(threadID, name)
	if granted := r.Nodes.findLastGrant(name, grantCount); granted != nil {
		return granted.Inode
	}
	return directory
}
