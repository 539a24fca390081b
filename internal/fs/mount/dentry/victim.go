package dentry

import (
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// lookupSlotCount is large enough that two threads rarely share a slot during one call.
const lookupSlotCount = 4096

// lastLookups remembers the last successful lookup of each thread.
//
// After an rmdir, or a rename onto a directory, the kernel marks the victim that
// it looked up as dead, and answers ENOENT for every call inside it. If another
// mount has moved the victim meanwhile, it is alive, so the request must fail
// with ESTALE instead, on which the kernel repeats its lookups once.
//
// The victim is the caller's last lookup. Table.bindings does not identify
// it, because any thread that revalidates the name can change the binding.
type lastLookups [lookupSlotCount]struct {
	mutex    sync.Mutex
	threadID uint32
	name     nodeName
	// directory is the inode that was found, or 0 if it is not a directory.
	directory uint64
	// hasParentLink is set by RecordLink. See ascent.go.
	hasParentLink bool
	// repetitionTime is set by mayRepeatCall. See localmove.go.
	repetitionTime time.Time
}

func (l *lastLookups) record(threadID uint32, name nodeName, found *fs.Attributes) {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.threadID, slot.name, slot.directory, slot.hasParentLink = threadID, name, 0, false
	if found.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		slot.directory = found.Inode
	}
}

// findDirectory returns the directory that the last lookup of the thread found under name, or 0.
func (l *lastLookups) findDirectory(threadID uint32, name nodeName) uint64 {
	slot := &l[threadID%lookupSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.threadID != threadID || slot.name != name {
		return 0
	}
	return slot.directory
}
