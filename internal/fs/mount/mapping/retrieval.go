package mapping

// A writeback can have the former value of an updated byte because the kernel took it before the update, or because a program has
// stored that value since. The current page tells which. The retrieval precedes the reply, for which a drop or an eviction waits.

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// notificationPollInterval separates the inspections of an update whose notifications are running.
const notificationPollInterval = 500 * time.Microsecond

// errUndecidedStore reports a possible loss. Before Linux 6.16, a writeback has a copy of its page, which an eviction or the guard can remove meanwhile.
var errUndecidedStore = errors.New("a page was dropped between its writeback and the comparison with a concurrent write")

// retrieval decides the updated bytes of one writeback from the kernel's current pages.
type retrieval struct {
	// pages holds the undecided pages, by offset. mappedFile.mutex guards it.
	pages map[int64]*pageCopy
}

// beginRetrievalLocked returns the retrieval of pages. retrieveStores must follow.
func (f *mappedFile) beginRetrievalLocked(pages map[int64]*pageCopy) *retrieval {
	pending := &retrieval{pages}
	if f.retrievals == nil {
		f.retrievals = map[*retrieval]struct{}{}
	}
	f.retrievals[pending] = struct{}{}
	return pending
}

// retrieveStores queues the stores to the updated bytes of the pages of pending. It waits for no lock of the kernel.
func (f *mappedFile) retrieveStores(credentials fs.Credentials, pending *retrieval) (queued []chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, page := range pending.pages {
		content := f.retrievePageLocked(offset, page)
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
	delete(f.retrievals, pending)
	return queued
}

// retrievePageLocked returns the kernel's page at offset as it will be after its pending update, or nothing. The mutex is released meanwhile.
func (f *mappedFile) retrievePageLocked(offset int64, page *pageCopy) []byte {
	for {
		supplySequence, updateSequence, update := page.supplySequence, page.updateSequence, f.pendingUpdates[offset]
		if update != nil && update.page != page {
			update = nil
		}
		f.mutex.Unlock()
		if intercept := f.server.retrievalInterceptor.Load(); intercept != nil {
			(*intercept)()
		}
		storedRunCount := update.waitForPause()
		f.retrievalMutex.Lock()
		content := f.server.connection.RetrievePages(f.nodeID, offset, pageLength)
		isStable := update.isPausedAt(storedRunCount)
		f.mutex.Lock()
		f.retrievalMutex.Unlock()
		if !isStable || page.supplySequence != supplySequence || page.updateSequence != updateSequence {
			continue
		}
		if update != nil && len(content) > 0 {
			for _, run := range update.runs[storedRunCount:] {
				copy(content[run.startIndex:run.endIndex], page.data[run.startIndex:])
			}
		}
		return content
	}
}

// InterceptRetrievals makes function precede each retrieval of a page for its writeback. It serves tests.
func (s *Server) InterceptRetrievals(function func()) { s.retrievalInterceptor.Store(&function) }

// waitForPause returns a count for which isPausedAt has been true. u may be nil.
func (u *pageUpdate) waitForPause() (storedRunCount int32) {
	for ; u != nil; time.Sleep(notificationPollInterval) {
		if storedRunCount = u.storedRunCount.Load(); u.isPausedAt(storedRunCount) {
			break
		}
	}
	return storedRunCount
}

// isPausedAt reports whether the kernel has exactly the first storedRunCount runs of u, which may be nil.
func (u *pageUpdate) isPausedAt(storedRunCount int32) bool {
	if u == nil {
		return true
	}
	// A notification sleeps only before it copies its bytes.
	threadID := u.notifyingThreadID.Load()
	return (threadID == 0 || caller.IsBlockedIn(threadID, unix.SYS_WRITEV)) && u.storedRunCount.Load() == storedRunCount
}
