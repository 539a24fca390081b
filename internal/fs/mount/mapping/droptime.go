package mapping

// The writers stop waiting about 0.17 s after a subscription has expired, and a drop takes time for each file, page and
// page table entry. So the mount estimates that time, and asks the leaders to keep the writers waiting for it.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// These are about four times what a drop takes on an idle machine. blockUnmapDuration is for each further mapping of a block.
	fileDropDuration      = 2 * time.Millisecond
	blockDropDuration     = 30 * time.Microsecond
	blockUnmapDuration    = 8 * time.Microsecond
	dirtyPageDropDuration = 4 * time.Microsecond
	// dirtyMemoryDivisor is the ratio of the machine's memory to the dirty pages that the kernel allows one FUSE connection by default.
	dirtyMemoryDivisor = 500

	// A drop needs no margin up to these durations. A file without stores has more time, because it can expire early.
	freeDropDuration      = 100 * time.Millisecond
	freeEarlyDropDuration = 750 * time.Millisecond
	// minExpiryMargin keeps the wait for a dead mount below 2 s. Longer margins double, because each change costs a commit.
	minExpiryMargin = 200 * time.Millisecond
	// longMarginFactor adds slack to the longer margins, because a loaded machine can need the whole estimate.
	longMarginFactor = 2

	// minScannedLength is the length of pages below which neither the mount nor a process is worth a scan of the mappings.
	minScannedLength = 16 << 20
	// The pause after a scan is at least minScanInterval, and scanIntervalFactor times its duration up to maxScanInterval.
	minScanInterval    = 500 * time.Millisecond
	maxScanInterval    = 5 * time.Second
	scanIntervalFactor = 50
)

// dropDurations holds the time that the drop of each file may take.
type dropDurations map[*mappedFile]time.Duration

// addContention returns the durations of simultaneous drops. They share the processors,
// so a longer one delays a shorter one by at most the duration of the shorter one.
func (d dropDurations) addContention() dropDurations {
	files := slices.SortedFunc(maps.Keys(d), func(a, b *mappedFile) int { return cmp.Compare(d[a], d[b]) })
	contended := make(dropDurations, len(d))
	var shorterDuration time.Duration
	for index, file := range files {
		contended[file] = shorterDuration + time.Duration(len(files)-index)*d[file]
		shorterDuration += d[file]
	}
	return contended
}

// estimateDrop returns the time that the drop of the pages may take by itself, and whether they can have stores.
func (f *mappedFile) estimateDrop() (duration time.Duration, isWritable bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	blockCount := int64(len(f.pages.fingerprints))
	var mappedBlockCount int64
	for _, length := range f.mappingLengths {
		mappedBlockCount += min(length/blockLength, blockCount)
	}
	duration = fileDropDuration + time.Duration(blockCount)*blockDropDuration + time.Duration(max(mappedBlockCount-blockCount, 0))*blockUnmapDuration
	dirtyPageCount := min(int64(len(f.pages.copies)+len(f.pages.spilledBlocks)*blockPageCount), countMemoryPages()/dirtyMemoryDivisor)
	return duration + time.Duration(dirtyPageCount)*dirtyPageDropDuration, f.isWritableLocked()
}

func (f *mappedFile) isWritableLocked() bool { return f.needsCopies || f.mayHaveStores.Load() }

// selectExpiryMargin returns the margin that follows current. The drop takes duration beside the drops of all files, and
// writableDuration beside the drops that cannot start early. The margin falls only if it would for 1.5 times these durations.
func selectExpiryMargin(current, duration, writableDuration time.Duration) time.Duration {
	computeMargin := func(duration, writableDuration time.Duration) (margin time.Duration) {
		for margin < max(duration-freeEarlyDropDuration, writableDuration-freeDropDuration) {
			margin = max(2*margin, minExpiryMargin)
		}
		if margin > minExpiryMargin {
			margin *= longMarginFactor
		}
		return margin
	}
	return min(max(current, computeMargin(duration, writableDuration)), computeMargin(duration*3/2, writableDuration*3/2))
}

// requestExpiryMargin takes the durations of selectExpiryMargin.
func (f *mappedFile) requestExpiryMargin(duration, writableDuration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expiryMargin = selectExpiryMargin(f.expiryMargin, duration, writableDuration); f.set != nil {
		f.set.RequestExpiryMargin(f.expiryMargin)
	}
}

// scanMappings keeps mappedFile.mappingLengths current, because neither mmap nor fork sends a request.
func (s *Server) scanMappings(ctx context.Context) {
	for interval := minScanInterval; clock.Sleep(ctx, interval); {
		files, startTime := s.listWatchedFiles(), time.Now()
		var suppliedLength int64
		for _, file := range files {
			file.mutex.Lock()
			suppliedLength += int64(len(file.pages.fingerprints)) * blockLength
			file.mutex.Unlock()
		}
		var lengths map[uint64][]int64
		if suppliedLength >= minScannedLength {
			lengths = caller.MeasureMappings(s.config.MainConnection.GetDevice(), minScannedLength)
		}
		for _, file := range files {
			file.mutex.Lock()
			file.mappingLengths = lengths[file.inode]
			file.mutex.Unlock()
		}
		interval = min(max(scanIntervalFactor*time.Since(startTime), minScanInterval), maxScanInterval)
	}
}

// GetExpiryMargin returns the margin that the subscription of inode has been asked for.
func (s *Server) GetExpiryMargin(inode uint64) time.Duration {
	file := s.findFile(inode)
	if file == nil {
		return 0
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.expiryMargin
}
