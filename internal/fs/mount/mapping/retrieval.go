package mapping

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// errUndecidedStore reports a possible loss: a writeback had the former value of an updated byte, which a program may have stored again.
// The mount's own drops wait for the retrieval, so it takes an eviction or a drop by another process.
var errUndecidedStore = errors.New("a page was dropped between its writeback and the comparison with a concurrent write")

// retrieval decides the updated bytes of one writeback from the kernel's current pages.
type retrieval struct {
	// pages holds the undecided pages, by offset. mappedFile.mutex guards it.
	pages map[int64]*pageCopy
}

// findPage returns an undecided page whose pageCopy.isStoring equals isStoring, or nil.
func (r *retrieval) findPage(isStoring bool) (page *pageCopy, offset int64) {
	for offset, page := range r.pages {
		if page.isStoring == isStoring {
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
	if page, _ := pending.findPage(true); page == nil {
		return false
	}
	if f.lateRetrievals == nil {
		f.lateRetrievals = map[*retrieval]struct{}{}
	}
	f.lateRetrievals[pending] = struct{}{}
	return true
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
		page, offset := pending.findPage(false)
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
		page.retrievalCount--
		delete(pending.pages, offset)
		f.changed.Broadcast()
	}
	delete(f.lateRetrievals, pending)
	return queued
}
