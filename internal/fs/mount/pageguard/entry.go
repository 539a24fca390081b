package pageguard

import (
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// Subscription makes the writers of a file wait for its mount.
type Subscription interface {
	// GetExpiry returns the time until which they wait. It must not block.
	GetExpiry() clock.Instant
}

// Entry describes one kernel inode to the guard. It has a record only while it has a
// subscription, because no program can use the caches otherwise. Its methods do nothing on nil.
type Entry struct {
	table *Table
	// mutex guards the other fields.
	mutex        sync.Mutex
	subscription Subscription
	slot         int64
	// current.deadline is expiry on the guard's clock. written is the content of slot.
	current, written record
	expiry           clock.Instant
	// dropTime is the argument of the last RecordDrop.
	dropTime clock.Instant
}

// NewEntry returns the entry of nodeID, or nil if t is nil.
func (t *Table) NewEntry(role Role, nodeID uint64) *Entry {
	if t == nil {
		return nil
	}
	return &Entry{table: t, current: record{nodeID: nodeID, role: role}}
}

// Subscribe precedes the reply to the first open that can read. Unsubscribe must follow.
func (e *Entry) Subscribe(subscription Subscription) {
	if e != nil {
		e.applyChange(func() { e.subscription, e.slot = subscription, e.table.allocateSlot() })
	}
}

// Unsubscribe follows the end of the last such description, and of its mappings.
func (e *Entry) Unsubscribe() {
	if e != nil {
		e.applyChange(func() {
			e.table.mappedEntries.Delete(e)
			e.table.freeSlot(e.slot)
			e.subscription, e.written, e.current.deadline, e.current.isWritable = nil, record{}, 0, false
		})
	}
}

// RecordPages precedes the reply to a page read that ends at endOffset, and follows
// the confirmation of the subscription. isWritable reports that programs can store to those pages.
func (e *Entry) RecordPages(endOffset int64, isWritable bool) {
	if e != nil {
		e.applyChange(func() { e.current.endOffset, e.current.isWritable = max(e.current.endOffset, endOffset), isWritable })
	}
}

// RecordUpdate precedes a change of the mount's copy of pages in [offset, endOffset). The guard does not answer their writebacks until ForgetUpdates.
func (e *Entry) RecordUpdate(offset, endOffset int64) {
	if e != nil {
		e.applyChange(func() {
			if e.current.updatedEndOffset != 0 {
				offset = min(offset, e.current.updatedOffset)
			}
			e.current.updatedOffset, e.current.updatedEndOffset = offset, max(endOffset, e.current.updatedEndOffset)
		})
	}
}

// ForgetUpdates reports that no writeback can precede an update any longer.
func (e *Entry) ForgetUpdates() {
	if e != nil {
		e.applyChange(func() { e.current.updatedOffset, e.current.updatedEndOffset = 0, 0 })
	}
}

// RecordDrop reports that the guard need not repeat a drop of all pages that the mount has begun at startTime.
func (e *Entry) RecordDrop(startTime clock.Instant) {
	if e != nil {
		e.applyChange(func() {
			if e.dropTime.Before(startTime) {
				e.dropTime = startTime
			}
		})
	}
}

func (e *Entry) hasPendingDrop() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.current.deadline != 0 && e.expiry.Before(clock.Now()) && e.dropTime.Before(e.expiry)
}

// applyChange runs change under the mutex, and then brings the record up to date.
func (e *Entry) applyChange(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if change(); e.subscription == nil {
		return
	}
	if e.current.endOffset > 0 && e.current.role != MainInode {
		if e.current.deadline == 0 {
			e.table.mappedEntries.Store(e, nil)
		}
		if expiry := e.subscription.GetExpiry(); e.current.deadline == 0 || expiry != e.expiry {
			// A pause between the two readings makes the deadline earlier.
			bootTime := readBootTime()
			e.current.deadline, e.expiry = max(bootTime+expiry.Sub(clock.Now()), 1), expiry
		}
	}
	if e.current != e.written {
		e.table.writeRecord(e.slot, e.current)
		e.written = e.current
	}
}
