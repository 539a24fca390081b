package mapping

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// blockingPollInterval is how soon a writeback is answered once something may be waiting for its pages.
const blockingPollInterval = 2 * time.Millisecond

// maxHeldWritebackCount is the number of slots that writebacks keep while the drop of another file may need them.
const maxHeldWritebackCount = 8

// writebackState is the part of mappedFile that holds the stores between their writeback and their commit.
type writebackState struct {
	// commits holds the queued and running commits, in the order of their writebacks.
	commits []*commit
	// writebacks has a channel for each writeback, which is closed when all its commits have ended.
	writebacks []chan struct{}
	// These need no mutex.
	commitProgress     progressTime
	runningCommitCount atomic.Int32
	// retrievals holds the running ones.
	retrievals map[*retrieval]struct{}
}

// commit writes the bytes in which data differs from base. It is immutable.
type commit struct {
	interval   pagereads.Interval
	data, base []byte
	done       chan struct{}
}

// overlayStores applies the stores of c to content, the start of the page at offset, and reports whether c has that page.
func (c *commit) overlayStores(content []byte, offset int64) bool {
	if offset < c.interval.Offset || offset >= c.interval.EndOffset {
		return false
	}
	data, base := c.data[offset-c.interval.Offset:], c.base[offset-c.interval.Offset:]
	for index := range content {
		if data[index] != base[index] {
			content[index] = data[index]
		}
	}
	return true
}

// writePages queues the writeback of data, whole pages at offset. munmap waits only for the reply,
// so that follows the commit and its publication unless something may be waiting for the pages.
func (f *mappedFile) writePages(credentials fs.Credentials, data []byte, offset int64) (waitUntilAnswerable func()) {
	retrieved, committed := make(chan struct{}), make(chan struct{})
	f.mutex.Lock()
	data = bytes.Clone(data)
	f.recordDirtyPagesLocked(pagereads.Interval{Offset: offset, EndOffset: offset + int64(len(data))})
	queued, ambiguousPages := f.queueStoresLocked(credentials, data, offset, fromWriteback)
	f.writebacks, f.isSharedMemory = append(f.writebacks, committed), true
	pending := f.beginRetrievalLocked(ambiguousPages)
	f.mutex.Unlock()
	finish := func() {
		queued = append(queued, f.retrieveStores(credentials, pending)...)
		close(retrieved)
		_ = f.server.spillCopies()                   // Only a page read can be refused.
		_ = waitForAll(context.Background(), queued) // Each commit has a timeout.
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.writebacks = slices.DeleteFunc(f.writebacks, func(other chan struct{}) bool { return other == committed })
		close(committed)
	}
	if !f.server.tasks.StartTask(finish) {
		finish()
	}
	return func() { f.waitUntilAnswerable(retrieved, committed) }
}

// waitUntilAnswerable takes the channels that are closed at the end of the retrieval, and of the commits, of a writeback.
func (f *mappedFile) waitUntilAnswerable(retrieved, committed <-chan struct{}) {
	defer holdCount(&f.server.writebackCount)()
	<-retrieved
	isDropping := func() bool {
		return f.runningExpiryCount.Load() > 0 || f.server.dropCount.Load() > 0 && f.server.writebackCount.Load() > maxHeldWritebackCount
	}
	isPublished := waitUnless(committed, isDropping) &&
		waitUnless(f.getLastPublication(), func() bool { return isDropping() || f.hasStalledStep() })
	if !isPublished {
		f.delayUnlocks(committed)
	}
}

// delayUnlocks precedes the early reply to a writeback, after which its process can exit. committed is that of the writeback.
func (f *mappedFile) delayUnlocks(committed <-chan struct{}) {
	end := f.server.config.FileSystem.DelayUnlocks()
	if !f.server.tasks.StartTask(func() {
		defer end()
		<-committed
		<-f.getLastPublication()
	}) {
		end()
	}
}

// waitForHandedOverWritebacks precedes each unlock. The guard answers writebacks around a missed renewal, also those that are in service.
func (s *Server) waitForHandedOverWritebacks() {
	if s.connection.WaitForHandover(); !s.mayHaveDroppedStores() {
		return
	}
	for _, file := range s.listWatchedFiles() {
		if file.mayHaveStores.Load() {
			file.waitUntilPublished()
		}
	}
}

// waitUnless reports whether done was closed before isBlocking returned true.
func waitUnless(done <-chan struct{}, isBlocking func() bool) bool {
	for !isBlocking() {
		select {
		case <-done:
			return true
		case <-time.After(blockingPollInterval):
		}
	}
	return false
}

func waitForAll(ctx context.Context, channels []chan struct{}) error {
	for _, done := range channels {
		select {
		case <-done:
		case <-ctx.Done():
			return fmt.Errorf("wait for the writeback of mapped pages: %w", ctx.Err())
		}
	}
	return nil
}

// queueStoresLocked starts the commit of the stores in data, which it keeps, and returns its channel if there is one.
// retrieveStores must follow for each of ambiguousPages, which is keyed by offset.
func (f *mappedFile) queueStoresLocked(credentials fs.Credentials, data []byte, offset int64, source pageSource) (queued []chan struct{}, ambiguousPages map[int64]*pageCopy) {
	added := &commit{interval: pagereads.Interval{Offset: offset, EndOffset: offset + int64(len(data))}, data: data, base: bytes.Clone(data), done: make(chan struct{})}
	ambiguousPages = map[int64]*pageCopy{}
	for pageOffset, content := range splitPages(data, offset) {
		page, err := f.loadCopyLocked(pageOffset)
		if page == nil {
			f.recordFailureLocked(cmp.Or(err, fmt.Errorf("the dirty page at offset %d has no copy", pageOffset)))
			continue
		}
		hasStores, needsRetrieval := page.takeStores(content, added.base[pageOffset-offset:], source)
		if hasStores {
			f.pages.setFingerprint(pageOffset, unknownFingerprint)
			queued = []chan struct{}{added.done}
		}
		if needsRetrieval {
			page.retrievalCount++
			ambiguousPages[pageOffset] = page
		}
	}
	if queued != nil {
		earlier := f.listCommitsLocked(added.interval)
		if !f.server.tasks.StartTask(func() { f.runCommit(credentials, added, earlier) }) {
			return nil, ambiguousPages
		}
		f.commits = append(f.commits, added)
	}
	return queued, ambiguousPages
}

// runCommit commits c after the earlier commits of its pages.
func (f *mappedFile) runCommit(credentials fs.Credentials, c *commit, earlier []chan struct{}) {
	defer holdCount(&f.runningCommitCount)()
	ctx, cancel := f.server.config.NewContext(int64(len(c.data)))
	defer cancel()
	_ = waitForAll(context.Background(), earlier) // Their timeouts are earlier.
	f.commitLock.RLock()
	defer f.commitLock.RUnlock()
	err := f.content.WriteChanges(f.unpublishedChange.Defer(ctx), credentials, c.data, c.base, c.interval.Offset)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer close(c.done)
	f.commits = slices.DeleteFunc(f.commits, func(other *commit) bool { return other == c })
	if f.commitWaiterCount.Load() > 0 && err == nil {
		f.recordPageUpdateLocked()
	}
	f.queuePublicationLocked()
	if err == nil {
		f.recordCommit()
		return
	}
	f.recordFailureLocked(err)
	for offset, content := range splitPages(c.data, c.interval.Offset) {
		if page, _ := f.loadCopyLocked(offset); page != nil {
			page.markUncommitted(content, c.base[offset-c.interval.Offset:])
		}
	}
	// The kernel keeps the lost stores in clean pages.
	f.server.tasks.StartTask(func() { f.dropPages(c.interval) })
}

func (f *mappedFile) listCommitsLocked(interval pagereads.Interval) (channels []chan struct{}) {
	for _, c := range f.commits {
		if c.interval.Overlaps(interval) {
			channels = append(channels, c.done)
		}
	}
	return channels
}

// waitForCommits precedes a read of interval, because the kernel takes an answered writeback as committed.
func (f *mappedFile) waitForCommits(ctx context.Context, interval pagereads.Interval) error {
	f.mutex.Lock()
	channels := f.listCommitsLocked(interval)
	f.mutex.Unlock()
	return waitForAll(ctx, channels)
}

// waitForWritebacks returns once the writebacks that have arrived are committed, or recorded as lost.
func (f *mappedFile) waitForWritebacks(ctx context.Context) error {
	defer f.beginCommitWait(ctx)()
	f.mutex.Lock()
	channels := slices.Clone(f.writebacks)
	f.mutex.Unlock()
	return waitForAll(ctx, channels)
}

// SuspendCommits delays the commits of the stores to inode, which is mapped, until resume. It serves tests.
func (s *Server) SuspendCommits(inode uint64) (resume func()) {
	file := s.findFile(inode)
	file.commitLock.Lock()
	return file.commitLock.Unlock
}
