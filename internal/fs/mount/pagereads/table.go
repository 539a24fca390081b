package pagereads

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/concurrent"
)

// Table holds the page reads of one kernel inode. The zero value is empty. Its mutex is a leaf.
type Table struct {
	mutex   sync.Mutex
	changed concurrent.Cond
	reads   map[*Read]struct{}
}

// Read is a page read in service.
type Read struct {
	table    *Table
	interval Interval
	cancel   context.CancelCauseFunc
	// Table.mutex guards these.
	isSuspended, isSkipped bool
}

// SkipMode selects the reads for which DropPages does not wait.
type SkipMode bool

const (
	// SkipSuspended waits for the other reads, so that frequent drops cannot starve them.
	SkipSuspended SkipMode = false
	// SkipAll waits for no read.
	SkipAll SkipMode = true
)

// BeginRead adds a read of length bytes at offset, and returns its context. End must follow.
func (t *Table) BeginRead(ctx context.Context, offset int64, length int) (context.Context, *Read) {
	ctx, cancel := context.WithCancelCause(ctx)
	read := &Read{table: t, interval: Interval{offset, RoundUp(offset + int64(length))}, cancel: cancel}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reads == nil {
		t.reads = map[*Read]struct{}{}
	}
	t.reads[read] = struct{}{}
	t.changed.Broadcast()
	return ctx, read
}

// Suspend must precede a wait for something that may need a drop. It lasts until Resume or BeginAttempt.
func (r *Read) Suspend() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.isSuspended = true
	r.table.changed.Broadcast()
}

// Resume makes later drops wait for the read again.
func (r *Read) Resume() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.isSuspended = false
}

// BeginAttempt must precede each read of the file.
func (r *Read) BeginAttempt() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.isSuspended, r.isSkipped = false, false
}

// AcceptAttempt reports whether no drop has skipped the read since BeginAttempt.
// Later drops then wait for its reply, which must follow at once.
func (r *Read) AcceptAttempt() bool {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if !r.isSkipped {
		delete(r.table.reads, r)
	}
	return !r.isSkipped
}

// End removes the read.
func (r *Read) End() {
	r.cancel(nil)
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	delete(r.table.reads, r)
	r.table.changed.Broadcast()
}

// CancelReads ends the contexts of the reads that overlap interval.
func (t *Table) CancelReads(interval Interval, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for read := range t.reads {
		if read.interval.Overlaps(interval) {
			read.cancel(cause)
		}
	}
}

// WaitForReads returns once the reads that overlap interval now have been accepted or have failed.
func (t *Table) WaitForReads(ctx context.Context, interval Interval) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, read := range slices.Collect(maps.Keys(t.reads)) {
		for t.hasReadLocked(read) && read.interval.Overlaps(interval) {
			if err := t.changed.Wait(ctx, &t.mutex); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Table) hasReadLocked(read *Read) bool {
	_, isFound := t.reads[read]
	return isFound
}

// DropPages passes all pages of interval to invalidate, except the pages of the reads that mode skips.
// An invalidation that may have reached such a read continues in tasks, and the pages around the read get new ones.
func (t *Table) DropPages(interval Interval, mode SkipMode, tasks *concurrent.Group, invalidate func(offset, length int64)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for gaps := []Interval{interval}; len(gaps) > 0; gaps = gaps[1:] {
		gap := gaps[0]
		if gap.Offset >= gap.EndOffset {
			continue
		}
		skipped, isDropped := t.skipReadLocked(gap, mode), false
		if skipped == nil && !tasks.StartTask(func() {
			invalidate(gap.Offset, gap.EndOffset-gap.Offset)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			isDropped = true
			t.changed.Broadcast()
		}) {
			return
		}
		for skipped == nil && !isDropped {
			_ = t.changed.Wait(context.Background(), &t.mutex) // The end of the connection ends every invalidation.
			if !isDropped {
				skipped = t.skipReadLocked(gap, mode)
			}
		}
		if skipped != nil {
			gaps = append(gaps, Interval{gap.Offset, skipped.interval.Offset}, Interval{skipped.interval.EndOffset, gap.EndOffset})
		}
	}
}

// skipReadLocked marks and returns one read that overlaps interval and that mode skips, or returns nil.
func (t *Table) skipReadLocked(interval Interval, mode SkipMode) *Read {
	for read := range t.reads {
		if read.interval.Overlaps(interval) && (mode == SkipAll || read.isSuspended) {
			read.isSkipped = true
			return read
		}
	}
	return nil
}
