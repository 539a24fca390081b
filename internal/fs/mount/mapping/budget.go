package mapping

import (
	"context"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// copyMemoryDivisor is the ratio of the memory that a mount may use to that of its page copies.
const copyMemoryDivisor = 16

// copyBudget bounds the page copies of all files, and with them the dirty pages.
type copyBudget struct {
	pageCount, maxPageCount atomic.Int64
	isEvicting              atomic.Bool
}

func computeMaxCopyCount() int64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	return int64(min(system.Totalram*uint64(system.Unit), readMemoryLimit(os.DirFS("/")))) / pageLength / copyMemoryDivisor
}

// CountPageCopies returns the number of page copies of all files.
func (s *Server) CountPageCopies() int64 { return s.budget.pageCount.Load() }

// LimitPageCopies replaces the number of page copies above which some are evicted.
func (s *Server) LimitPageCopies(pageCount int64) { s.budget.maxPageCount.Store(pageCount) }

// enforceCopyBudget starts to drop the pages of the file with the most copies, if all files have too many.
func (s *Server) enforceCopyBudget() {
	if s.budget.pageCount.Load() <= s.budget.maxPageCount.Load() || s.budget.isEvicting.Swap(true) {
		return
	}
	s.startStep(func(ctx context.Context) {
		var largest *mappedFile
		maxCount := 0
		for _, file := range s.listWatchedFiles() {
			file.mutex.Lock()
			if count := len(file.pages.copies); count > maxCount {
				largest, maxCount = file, count
			}
			file.mutex.Unlock()
		}
		// The flush bounds the stores that the drop leaves in memory.
		if largest != nil && largest.flushStores(ctx) == nil {
			largest.discardCopies(ctx, largest.dropAllPages())
		}
		if s.budget.isEvicting.Store(false); ctx.Err() == nil {
			s.enforceCopyBudget()
		}
	})
}
