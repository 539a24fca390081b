package entrygrant

import (
	"slices"
	"sync"
	"time"
)

const (
	// Timeout is the entry timeout of a grant.
	Timeout = 10 * time.Millisecond
	// maxTickDuration bounds the unit to which the kernel rounds Timeout up, and the resolution of the clock of a Table.
	maxTickDuration = 10 * time.Millisecond
	// ExpiryDelay is the time from the confirmation of a reply to the end of its grant.
	ExpiryDelay = Timeout + 2*maxTickDuration
	// SuspensionDuration limits the waits of a directory to one ExpiryDelay in that time.
	SuspensionDuration = time.Second
	// MaxGrantCount bounds the grants of a directory, all of which each GETATTR checks.
	MaxGrantCount = 16
)

// Entry is the name of a node in a directory. Both IDs are node IDs of the kernel.
type Entry struct {
	DirectoryID, NodeID uint64
	Name                string
}

// Reply identifies one LOOKUP reply with a timeout.
type Reply struct {
	ThreadID uint32
	sequence uint64
}

// grant is the union of the replies for one entry.
type grant struct {
	entry Entry
	// pendingReplies may have yet to be applied. The timeouts of all other replies have passed at endTime.
	pendingReplies []Reply
	endTime        time.Duration
}

func (g *grant) hasEnded(now time.Duration) bool {
	return len(g.pendingReplies) == 0 && g.endTime <= now
}

type directory struct {
	grants            []*grant
	suspensionEndTime time.Duration
}

// Table holds the grants of one connection. It is safe for concurrent use.
type Table struct {
	readClock func() time.Duration

	mutex       sync.RWMutex
	directories map[uint64]*directory
	// pendingGrants has the grant of each pending reply, by thread ID. A thread has at most one pending reply.
	pendingGrants map[uint32]*grant
	replyCount    uint64
}

// NewTable returns an empty table. readClock returns the time by which the kernel expires entries.
func NewTable(readClock func() time.Duration) *Table {
	return &Table{readClock: readClock, directories: map[uint64]*directory{}, pendingGrants: map[uint32]*grant{}}
}

// AddGrant records a pending reply for entry to the current request of threadID. It reports false if the directory is suspended or full.
func (t *Table) AddGrant(entry Entry, threadID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmThreadLocked(threadID)
	parent, granted := t.addDirectoryLocked(entry.DirectoryID), t.findGrantLocked(entry)
	if t.readClock() < parent.suspensionEndTime || granted == nil && len(parent.grants) == MaxGrantCount {
		return false
	}
	if granted == nil {
		granted = &grant{entry: entry}
		parent.grants = append(parent.grants, granted)
	}
	t.replyCount++
	granted.pendingReplies, t.pendingGrants[threadID] = append(granted.pendingReplies, Reply{threadID, t.replyCount}), granted
	return true
}

// RecordRequest confirms the pending reply of threadID, which has sent another synchronous request.
func (t *Table) RecordRequest(threadID uint32) {
	t.mutex.RLock()
	isPending := t.pendingGrants[threadID] != nil
	t.mutex.RUnlock()
	if !isPending {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmThreadLocked(threadID)
}

// ConfirmReply records that the kernel has applied reply. A later reply to the same thread stays pending.
func (t *Table) ConfirmReply(reply Reply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if granted := t.pendingGrants[reply.ThreadID]; granted != nil && slices.Contains(granted.pendingReplies, reply) {
		t.confirmThreadLocked(reply.ThreadID)
	}
}

func (t *Table) confirmThreadLocked(threadID uint32) {
	if granted := t.pendingGrants[threadID]; granted != nil {
		delete(t.pendingGrants, threadID)
		granted.pendingReplies = slices.DeleteFunc(granted.pendingReplies, func(reply Reply) bool { return reply.ThreadID == threadID })
		granted.endTime = t.readClock() + ExpiryDelay
	}
}

// AppendGrants appends to entries the grants that the kernel may use in directoryID.
func (t *Table) AppendGrants(entries []Entry, directoryID uint64) []Entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	parent := t.directories[directoryID]
	if parent == nil {
		return entries
	}
	now := t.readClock()
	for _, granted := range parent.grants {
		if !granted.hasEnded(now) {
			entries = append(entries, granted.entry)
		}
	}
	return entries
}

// FindGrant reports whether the kernel may use entry, and returns the replies whose timeouts may have yet to start.
func (t *Table) FindGrant(entry Entry) (pendingReplies []Reply, isGranted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if granted := t.findGrantLocked(entry); granted != nil {
		return slices.Clone(granted.pendingReplies), true
	}
	return nil, false
}

// SuspendDirectory makes AddGrant refuse the entries of directoryID for SuspensionDuration.
func (t *Table) SuspendDirectory(directoryID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if parent := t.directories[directoryID]; parent != nil {
		parent.suspensionEndTime = t.readClock() + SuspensionDuration
	}
}

// ForgetDirectory drops the state of directoryID, of which the kernel has no inode any more.
func (t *Table) ForgetDirectory(directoryID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, granted := range t.listGrantsLocked(directoryID) {
		for _, reply := range granted.pendingReplies {
			delete(t.pendingGrants, reply.ThreadID)
		}
	}
	delete(t.directories, directoryID)
}

func (t *Table) addDirectoryLocked(directoryID uint64) *directory {
	if t.directories[directoryID] == nil {
		t.directories[directoryID] = &directory{}
	}
	return t.directories[directoryID]
}

func (t *Table) findGrantLocked(entry Entry) *grant {
	for _, granted := range t.listGrantsLocked(entry.DirectoryID) {
		if granted.entry == entry {
			return granted
		}
	}
	return nil
}

// listGrantsLocked first drops the grants that have ended.
func (t *Table) listGrantsLocked(directoryID uint64) []*grant {
	parent := t.directories[directoryID]
	if parent == nil || len(parent.grants) == 0 {
		return nil
	}
	now := t.readClock()
	parent.grants = slices.DeleteFunc(parent.grants, func(granted *grant) bool { return granted.hasEnded(now) })
	return parent.grants
}
