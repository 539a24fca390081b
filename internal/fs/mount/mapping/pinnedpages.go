package mapping

// An expiry also drops a page that a direct read has pinned as its buffer, and the read then fills a page of no file.
// Neither the pin nor the end of the read sends a request. But a pin dirties its page, and nothing else changes a dropped one.
// So an expiry keeps the recently dirty pages in pipes (pagepipe.go), and a later change of one is recorded as a failed writeback.

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	// maxRetainedBlockCount bounds the pipes of all files, and maxRecentBlockCount the clean blocks of one file that get one.
	maxRetainedBlockCount = 256
	maxRecentBlockCount   = 128
	// maxRetainingFileCount bounds the threads that fill pipes.
	maxRetainingFileCount = 8
	// defaultRetentionTimeout bounds the delay of a drop. The guard repeats one that takes 40 ms.
	defaultRetentionTimeout = 10 * time.Millisecond
	// recentWritebackDuration exceeds the time from the flush at a missed renewal to the expiry.
	recentWritebackDuration = 3 * time.Second
	// retentionSweepCount is the number of sweeps with a current subscription after which the direct reads are taken to have ended.
	retentionSweepCount = 60
)

var errDroppedReadBuffer = errors.New("a direct read has filled a page of a shared mapping after an expiry had dropped it")

// retentionBudget bounds the retained pages of all files.
type retentionBudget struct {
	blockCount  atomic.Int32
	threadSlots *semaphore.Weighted
	timeout     atomic.Int64
	// files has a key for each *mappedFile that may have retained blocks.
	files sync.Map
	seed  maphash.Seed
}

// retentionState is the part of mappedFile that describes the dropped pages that may be pinned.
type retentionState struct {
	// recentBlockOffsets holds the blocks of the last writebacks, the latest last.
	recentBlockOffsets []int64
	lastWritebackTime  time.Time
	// retainedBlocks changes only under retentionMutex too.
	retainedBlocks []*retainedBlock
}

// retainedBlock holds dropped pages of one block.
type retainedBlock struct {
	interval pagereads.Interval
	pipe     *pagePipe
	// digests is keyed by the offset of each page that is still watched, and has the hash of its bytes after the drop.
	digests    map[int64]uint64
	sweepCount int
}

// SetRetentionTimeout replaces the time for which an expiry waits for its pipes. It serves tests.
func (s *Server) SetRetentionTimeout(timeout time.Duration) {
	s.retention.timeout.Store(int64(timeout))
}

// CountRetainedBlocks returns the number of pipes with dropped pages.
func (s *Server) CountRetainedBlocks() int { return int(s.retention.blockCount.Load()) }

// recordDirtyPagesLocked follows the writeback of interval. The mount stores the bytes of most direct reads in the
// current pages itself (caller.DeliverRead). So the change of a former page proves no loss once its successor has been dirty.
func (f *mappedFile) recordDirtyPagesLocked(interval pagereads.Interval) {
	for offset := interval.Offset - interval.Offset%blockLength; offset < interval.EndOffset; offset += blockLength {
		if index := slices.Index(f.recentBlockOffsets, offset); index >= 0 || len(f.recentBlockOffsets) == maxRecentBlockCount {
			f.recentBlockOffsets = slices.Delete(f.recentBlockOffsets, max(index, 0), max(index, 0)+1)
		}
		f.recentBlockOffsets = append(f.recentBlockOffsets, offset)
	}
	f.lastWritebackTime = time.Now()
	f.forgetRetainedPagesLocked(interval)
}

func (f *mappedFile) forgetRetainedPagesLocked(interval pagereads.Interval) {
	for _, block := range f.retainedBlocks {
		if block.interval.Overlaps(interval) {
			maps.DeleteFunc(block.digests, func(offset int64, _ uint64) bool { return offset >= interval.Offset && offset < interval.EndOffset })
		}
	}
}

// retainDirtyPages precedes the drop of all pages, which watchPages must follow.
func (f *mappedFile) retainDirtyPages() (watchPages func()) {
	if !f.mayHaveStores.Load() {
		return func() {}
	}
	s := f.server
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(s.retention.timeout.Load()))
	defer cancel()
	f.mutex.Lock()
	sequence, isIdle := f.pages.sequence, time.Since(f.lastWritebackTime) > recentWritebackDuration
	f.mutex.Unlock()
	// All files expire together, and a queue of the idle ones would use up the timeout of the others.
	if isIdle && !s.retention.threadSlots.TryAcquire(1) || !isIdle && s.retention.threadSlots.Acquire(ctx, 1) != nil {
		return func() {}
	}
	// A splice can wait for the whole outage, if the kernel has evicted its page and is reading it again.
	filled := make(chan *retainedBlock)
	if !s.tasks.StartTask(func() {
		defer close(filled)
		defer s.retention.threadSlots.Release(1)
		_ = f.inspectPages(func(descriptor int) error { return f.fillPipes(ctx, descriptor, filled) }) // The drop must not fail.
	}) {
		s.retention.threadSlots.Release(1)
		return func() {}
	}
	var blocks []*retainedBlock
	for {
		select {
		case block := <-filled:
			if block != nil {
				blocks = append(blocks, block)
				continue
			}
		case <-ctx.Done():
		}
		return func() { f.watchBlocks(blocks, sequence) }
	}
}

// fillPipes sends the blocks of the last writebacks and the dirty ones to filled, until ctx ends. descriptor is from inspectPages.
func (f *mappedFile) fillPipes(ctx context.Context, descriptor int, filled chan<- *retainedBlock) error {
	isRetained := map[int64]bool{}
	retainBlocks := func(offsets []int64, isSelected func(offset int64) bool) (err error) {
		for index := len(offsets) - 1; index >= 0 && err == nil; index-- {
			if err = ctx.Err(); err == nil && !isRetained[offsets[index]] && isSelected(offsets[index]) {
				isRetained[offsets[index]], err = true, f.fillPipe(ctx, descriptor, offsets[index], filled)
			}
		}
		return err
	}
	retainRecentBlocks := func() error {
		f.mutex.Lock()
		offsets := slices.Clone(f.recentBlockOffsets)
		f.mutex.Unlock()
		return retainBlocks(offsets, selectEveryBlock)
	}
	if err := retainRecentBlocks(); err != nil {
		return err
	}
	f.mutex.Lock()
	offsets := slices.Collect(maps.Keys(f.pages.fingerprints))
	f.mutex.Unlock()
	if err := retainBlocks(offsets, func(offset int64) bool { return mayBeDirty(descriptor, offset, blockLength) }); err != nil {
		return err
	}
	return retainRecentBlocks() // A writeback may have overtaken that search.
}

// fillPipe is fillPipes for the block at blockOffset.
func (f *mappedFile) fillPipe(ctx context.Context, descriptor int, blockOffset int64, filled chan<- *retainedBlock) (err error) {
	block := &retainedBlock{interval: pagereads.Interval{Offset: blockOffset, EndOffset: blockOffset + blockLength}, digests: map[int64]uint64{}}
	// The kernel may be reading the other pages.
	var supplied []pagereads.Interval
	f.mutex.Lock()
	for offset := blockOffset; offset < block.interval.EndOffset; offset += pageLength {
		if f.pages.hasCopy(offset) {
			supplied = appendPage(supplied, offset, blockLength)
		}
	}
	f.mutex.Unlock()
	if f.server.retention.blockCount.Add(1) > maxRetainedBlockCount {
		err = unix.ENOBUFS
	} else if block.pipe, err = spliceCachedPages(descriptor, supplied); block.pipe != nil {
		select {
		case filled <- block:
			return nil
		case <-ctx.Done():
			runOnOtherThread(block.pipe.close)
		}
	}
	f.server.retention.blockCount.Add(-1)
	return err
}

// watchBlocks follows the drop of the pages of blocks, which were cached at sequence.
func (f *mappedFile) watchBlocks(blocks []*retainedBlock, sequence uint64) {
	if len(blocks) == 0 {
		return
	}
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	for _, block := range blocks {
		for offset, content := range block.pipe.peekPages() {
			block.digests[offset] = maphash.Bytes(f.server.retention.seed, content)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, block := range blocks {
		// The successor of such a page may have been written back already.
		maps.DeleteFunc(block.digests, func(offset int64, _ uint64) bool { return !f.pages.isSuppliedUntil(offset, sequence) })
	}
	f.retainedBlocks = append(f.retainedBlocks, blocks...)
	f.server.retention.files.Store(f, nil)
}

// detectLostReads records a failure if a direct read has filled a retained page. It waits for no lock of the kernel.
func (f *mappedFile) detectLostReads() { f.compareBlocks(pagereads.NewSuffix(0), pagereads.Interval{}) }

// detectLostReadsBeforeSupply is detectLostReads for a page read of interval. A store to its pages would end the watch of their predecessors.
func (f *mappedFile) detectLostReadsBeforeSupply(interval pagereads.Interval) {
	f.compareBlocks(interval, interval)
}

// compareBlocks runs compareBlock for the blocks that overlap interval.
func (f *mappedFile) compareBlocks(interval, unsupplied pagereads.Interval) {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	for _, block := range f.retainedBlocks {
		if block.interval.Overlaps(interval) {
			f.compareBlock(block, unsupplied)
		}
	}
}

// compareBlock requires retentionMutex. The current pages of unsupplied have no content yet, although Linux 6.12 would retrieve them.
func (f *mappedFile) compareBlock(block *retainedBlock, unsupplied pagereads.Interval) {
	for offset, content := range block.pipe.peekPages() {
		f.mutex.Lock()
		digest, isWatched := block.digests[offset]
		f.mutex.Unlock()
		if !isWatched || digest == maphash.Bytes(f.server.retention.seed, content) {
			continue
		}
		mayBeDelivered := (offset < unsupplied.Offset || offset >= unsupplied.EndOffset) && f.mayHaveDeliveredRead(offset, content)
		f.mutex.Lock()
		if _, isWatched = block.digests[offset]; isWatched && !mayBeDelivered {
			f.recordFailureLocked(errDroppedReadBuffer)
		}
		delete(block.digests, offset)
		f.mutex.Unlock()
	}
}

// mayHaveDeliveredRead reports whether the current page at offset is dirty, or has content, the bytes of a former one.
func (f *mappedFile) mayHaveDeliveredRead(offset int64, content []byte) bool {
	isDirty := true
	_ = f.inspectPages(func(descriptor int) error { // A failure proves no loss.
		isDirty = mayBeDirty(descriptor, offset, pageLength)
		return nil
	})
	// Before Linux 6.16, a page is clean before its writeback has arrived.
	return isDirty || slices.Equal(content, f.server.connection.RetrievePages(f.nodeID, offset, pageLength))
}

// sweepRetainedBlocks frees the pipes that have no watched page, or have reached retentionSweepCount.
func (s *Server) sweepRetainedBlocks(ctx context.Context) {
	for clock.Sleep(ctx, sweepInterval) {
		s.releaseBlocks(false)
	}
}

// releaseBlocks is one sweep. isFinal follows the end of all tasks.
func (s *Server) releaseBlocks(isFinal bool) {
	for key := range s.retention.files.Range {
		key.(*mappedFile).releaseBlocks(isFinal)
	}
}

func (f *mappedFile) releaseBlocks(isFinal bool) {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	var kept []*retainedBlock
	for _, block := range f.retainedBlocks {
		f.mutex.Lock()
		if f.set != nil && clock.Now().Before(f.set.GetExpiry()) {
			block.sweepCount++
		}
		isWatched := len(block.digests) > 0 && !isFinal
		f.mutex.Unlock()
		if isWatched && block.sweepCount < retentionSweepCount {
			kept = append(kept, block)
			continue
		}
		if isWatched {
			f.compareBlock(block, pagereads.Interval{})
		}
		block.pipe.close()
		f.server.retention.blockCount.Add(-1)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.retainedBlocks = kept; kept == nil {
		f.server.retention.files.Delete(f)
	}
}
