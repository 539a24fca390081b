package mapping

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// errUndecidedStore reports a possible loss: a writeback had the former value of an updated byte, which a program may have stored again.
// The mount's own drops wait for the retrieval, so it takes an eviction or a drop by the guard.
var errUndecidedStore = errors.New("a page was dropped between its writeback and the comparison with a concurrent write")

// retrieval decides the updated bytes of one writeback from the kernel's current pages.
type retrieval struct {
	// pages holds the undecided pages, by offset. mappedFile.mutex guards it.
	pages map[int64]*pageCopy
	// data has the bytes of the writeback, from offset.
	data   []byte
	offset int64
}

// findRetrievablePage returns an undecided page that has no pending update, or nil.
func (r *retrieval) findRetrievablePage() (page *pageCopy, offset int64) {
	for offset, page := range r.pages {
		if !page.isStoring {
			return page, offset
		}
	}
	return nil, 0
}

// deferRetrieval reports whether the reply to the writeback must precede the end of pending.
// That waits for a notification, which can be waiting for the lock of a page, whose holder waits for the reply.
func (f *mappedFile) deferRetrieval(pending *retrieval) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	mustDefer := false
	for offset, page := range pending.pages {
		if !page.isStoring {
			continue
		}
		update, verdict := f.pendingUpdates[offset], mayHaveStores
		if update != nil && update.page == page {
			verdict = update.compareWriteback(pending.data[offset-pending.offset:])
		}
		if mustDefer = mustDefer || verdict == mayHaveStores; verdict == hasNoStores {
			f.endRetrievalLocked(pending, offset)
		}
	}
	if !mustDefer {
		return false
	}
	if f.lateRetrievals == nil {
		f.lateRetrievals = map[*retrieval]struct{}{}
	}
	f.lateRetrievals[pending] = struct{}{}
	return true
}

// writebackVerdict tells whether the updated bytes of a page in a writeback have stores.
type writebackVerdict int

const (
	hasNoStores writebackVerdict = iota
	mayHaveStores
	// needsNotificationState lasts until the running notification has ended or sleeps.
	needsNotificationState
)

// compareWriteback takes content, the page of u in an unanswered writeback. The former bytes of a run that the kernel has
// yet to get are no stores. That spares most pages a late retrieval, which the guard's drop cannot wait for. It requires the mutex.
func (u *pageUpdate) compareWriteback(content []byte) writebackVerdict {
	storedRunCount := u.storedRunCount.Load()
	runs, verdict := u.runs[storedRunCount:], hasNoStores
	if u.page.isUncommitted != nil {
		return mayHaveStores
	}
	runIndex := 0
	for index, value := range content[:u.page.length] {
		if value == u.page.data[index] {
			continue
		}
		for runIndex < len(runs) && runs[runIndex].endIndex <= index {
			runIndex++
		}
		if runIndex == len(runs) || index < runs[runIndex].startIndex || value != u.formerData[index] {
			return mayHaveStores
		}
		if runIndex == 0 && u.buffer != nil {
			verdict = needsNotificationState
		}
	}
	if verdict == hasNoStores {
		return verdict
	}
	// A notification sleeps only before it copies its bytes.
	call, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", u.threadID))
	if err != nil {
		return mayHaveStores
	}
	if bytes.HasPrefix(call, fmt.Appendf(nil, "%d ", unix.SYS_WRITEV)) && u.storedRunCount.Load() == storedRunCount {
		return hasNoStores
	}
	return needsNotificationState
}

func (f *mappedFile) endRetrievalLocked(pending *retrieval, offset int64) {
	pending.pages[offset].retrievalCount--
	delete(pending.pages, offset)
	f.changed.Broadcast()
}

func (f *mappedFile) hasLateRetrievalLocked(interval pagereads.Interval) bool {
	for late := range f.lateRetrievals {
		if hasPageIn(late.pages, interval) {
			return true
		}
	}
	return false
}

// retrieveStores queues the stores to the updated bytes of the pages of pending. If the kernel has dropped one, it records a failure.
func (f *mappedFile) retrieveStores(credentials fs.Credentials, pending *retrieval) (queued []chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(pending.pages) > 0 {
		page, offset := pending.findRetrievablePage()
		if page == nil {
			_ = f.changed.Wait(context.Background(), &f.mutex) // The end of the connection ends the notification.
			continue
		}
		supplySequence, updateSequence := page.supplySequence, page.updateSequence
		f.mutex.Unlock()
		f.retrievalMutex.Lock()
		content := f.server.connection.RetrievePages(f.nodeID, offset, pageLength)
		f.mutex.Lock()
		f.retrievalMutex.Unlock()
		if page.supplySequence != supplySequence || page.updateSequence != updateSequence {
			continue
		}
		if len(content) > 0 && f.pages.copies[offset] == page {
			commits, _ := f.queueStoresLocked(credentials, content, offset, fromRetrieval)
			queued = append(queued, commits...)
		} else if page.length > 0 {
			f.recordFailureLocked(errUndecidedStore)
		}
		f.endRetrievalLocked(pending, offset)
	}
	delete(f.lateRetrievals, pending)
	return queued
}
