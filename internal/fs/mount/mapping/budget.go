package mapping

// A page that can be dirty needs its copy for as long as the kernel caches it. The mount cannot drop the page to free the copy,
// because a direct read may have pinned it. So the copies above the limit move to a local file, and end when the kernel evicts their pages.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/memorylimit"
)

const (
	// copyMemoryDivisor is the ratio of the memory that a mount may use to the memory of its page copies.
	copyMemoryDivisor = 16
	// refusalFactor is the multiple of that limit from which page reads fail, if no copy can be spilled.
	refusalFactor = 4
	// minSearchInterval is the pause after a search for evicted pages.
	minSearchInterval = 250 * time.Millisecond
)

// copyBudget bounds the page copies of all files.
type copyBudget struct {
	// pageCount counts the copies in memory.
	pageCount, maxPageCount atomic.Int64
	// spillMutex is held while spill is written or truncated.
	spillMutex sync.Mutex
	spill      spillFile
	// isEnforcing is set while enforceCopyBudget has a step running.
	isEnforcing atomic.Bool
	// retainedCount is the lowest number of copies, in memory or spilled, since the last search for evicted pages.
	retainedCount atomic.Int64
}

// countMemoryPages returns the size of the machine's memory.
var countMemoryPages = sync.OnceValue(func() int64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	return int64(system.Totalram*uint64(system.Unit)) / pageLength
})

func computeMaxCopyCount() int64 {
	return memorylimit.ReadTotalBytes(os.DirFS("/")) / pageLength / copyMemoryDivisor
}

// CountPageCopies returns the number of page copies of all files that are in memory.
func (s *Server) CountPageCopies() int64 { return s.budget.pageCount.Load() }

// LimitPageCopies replaces the number of page copies above which some are spilled.
func (s *Server) LimitPageCopies(pageCount int64) { s.budget.maxPageCount.Store(pageCount) }

// SetSpillDirectory replaces the directory of the spill file. It must precede the first spill.
func (s *Server) SetSpillDirectory(path string) {
	s.budget.spill.mutex.Lock()
	defer s.budget.spill.mutex.Unlock()
	s.budget.spill.directory = path
}

func (b *copyBudget) isExceeded() bool { return b.pageCount.Load() > b.maxPageCount.Load() }

func (b *copyBudget) countAllCopies() int64 {
	spilledCount, _ := b.spill.countPages()
	return b.pageCount.Load() + spilledCount
}

// waitForCopySpace precedes a page read. It waits for the local disk while the copies exceed their limit, and fails if there is no space for more.
func (f *mappedFile) waitForCopySpace() error {
	if !f.mayHaveStores.Load() {
		return nil
	}
	budget, err := &f.server.budget, f.server.spillCopies()
	if count := budget.pageCount.Load(); err != nil && count >= refusalFactor*budget.maxPageCount.Load() {
		return fmt.Errorf("%d page copies are in memory, and none can be spilled: %v", count, err) //nolint:errorlint // Its errno is not the errno of the read.
	}
	return nil
}

// spillCopies spills copies until they are within their limit. It takes at most one step for each that exceeds the limit now.
func (s *Server) spillCopies() error {
	for range s.budget.pageCount.Load() - s.budget.maxPageCount.Load() {
		if isSpilled, err := s.spillNextBlock(); !isSpilled || err != nil {
			return err
		}
	}
	return nil
}

// spillNextBlock spills a block of the file with the most copies, if all files have too many.
func (s *Server) spillNextBlock() (isSpilled bool, _ error) {
	s.budget.spillMutex.Lock()
	defer s.budget.spillMutex.Unlock()
	if !s.budget.isExceeded() {
		return false, nil
	}
	var largest *mappedFile
	maxCount := 0
	for _, file := range s.listWatchedFiles() {
		file.mutex.Lock()
		if count := len(file.pages.copies) - len(file.pages.updatedCopies); count > maxCount {
			largest, maxCount = file, count
		}
		file.mutex.Unlock()
	}
	if largest == nil {
		return false, nil
	}
	return largest.spillBlock()
}

// enforceCopyBudget starts to spill the copies above the limit, and to free the space that no copy needs. It does not wait.
func (s *Server) enforceCopyBudget() {
	budget := &s.budget
	_, spillPageCount := budget.spill.countPages()
	if hasWork := spillPageCount > 0 || budget.isExceeded(); !hasWork || budget.isEnforcing.Swap(true) {
		return
	}
	s.startStep(func(ctx context.Context) {
		defer budget.isEnforcing.Store(false)
		// A search takes a system call for each block, so it waits for a growth by a quarter.
		if s.spillCopies() != nil || budget.countAllCopies() > budget.retainedCount.Load()*5/4 {
			for _, file := range s.listWatchedFiles() {
				file.discardEvictedCopies(ctx)
			}
			budget.retainedCount.Store(budget.countAllCopies())
			clock.Sleep(ctx, minSearchInterval)
		}
		budget.retainedCount.Store(min(budget.retainedCount.Load(), budget.countAllCopies()))
		budget.spillMutex.Lock()
		defer budget.spillMutex.Unlock()
		budget.spill.truncateIfUnused()
	})
}

// discardEvictedCopies discards the copies of the blocks of which the kernel caches no page. The kernel evicts no pinned page.
func (f *mappedFile) discardEvictedCopies(ctx context.Context) {
	f.mutex.Lock()
	sequence, isEvicted := f.pages.sequence, f.pages.collectCopiedBlocks()
	f.mutex.Unlock()
	if len(isEvicted) == 0 {
		return
	}
	err := f.callKernel(unix.O_RDONLY, func(descriptor int) error {
		for offset := range isEvicted {
			status, err := readCacheStatus(descriptor, offset, blockLength)
			if err != nil {
				return err
			}
			if status.Cache > 0 {
				delete(isEvicted, offset)
			}
		}
		return nil
	})
	switch {
	case err == nil && len(isEvicted) > 0:
		f.discardCopies(ctx, sequence, func(blockOffset int64) bool { return isEvicted[blockOffset] })
	case err != nil && ctx.Err() == nil && !errors.Is(err, unix.ENOENT): // ENOENT follows the last close.
		f.server.config.Logger.Warn("search for evicted pages failed", "inode", f.inode, "error", err)
	}
}

// discardCopies follows a drop or an eviction. A kernel that writes back from temporary pages drops a page before its writeback has arrived.
func (f *mappedFile) discardCopies(ctx context.Context, sequence uint64, isSelected blockFilter) {
	if f.flushWithoutCaller(ctx) == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.discardCopiesLocked(sequence, isSelected)
	}
}

func (f *mappedFile) discardCopiesLocked(sequence uint64, isSelected blockFilter) {
	copyCount, slotOffsets := f.pages.discardCopies(sequence, isSelected)
	f.server.budget.pageCount.Add(-int64(copyCount))
	f.server.budget.spill.freeSlots(slotOffsets)
}
