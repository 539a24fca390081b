package mapping

// A fault beyond the kernel's size gives SIGBUS without a request, so that size must cover the file. It starts as the
// file's size, rounded up to a page, and becomes maxSmallFileSize and then unboundedSize when the file outgrows it, so later growth costs nothing.
//
// It returns to the end of the file when a page beyond that is requested or cached. Otherwise MAP_POPULATE and mlock
// would repeat their failed read forever, and a private copy of a truncated page would stay mapped.

import (
	"context"
	"math"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// unboundedSize ends in a page that no read can have locked, so raising the size to it never waits.
var unboundedSize = fs.MaxFileSize + pageLength

// maxSmallFileSize is the highest size at which the kernel opens a backing file for a caller without O_LARGEFILE.
var maxSmallFileSize = pagereads.RoundDown(math.MaxInt32)

// getLargeFileFlag returns the kernel's O_LARGEFILE, which is 0 in the headers of a 64-bit program.
func getLargeFileFlag() uint32 {
	if runtime.GOARCH == "arm64" {
		return 0o400000
	}
	return 0o100000
}

// sizeState is the part of mappedFile that describes the sizes.
type sizeState struct {
	// kernelSize is a lower bound of the size of the mapping inode.
	kernelSize int64
	// isLowering is set while a stat gives kernelSize to the kernel, which then discards the pages beyond it.
	isLowering       bool
	loweringThreadID uint32
	// needsLowering makes the next update lower the size.
	needsLowering bool
	// completeSize is an offset below which the file ends in no cached page.
	completeSize int64
	// minSuppliedSize is the lowest size that a page read has found since the running update began.
	minSuppliedSize int64
	// shownSize bounds the bytes that replies have shown to programs since then. If the snapshot of the update
	// is shorter, it may be outdated, and would discard the stores to those bytes.
	shownSize int64
}

func (f *mappedFile) getKernelSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.kernelSize
}

func (f *mappedFile) isLoweringThread(threadID uint32) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isLowering && f.loweringThreadID == threadID
}

// recordSupplyLocked records a page read up to endOffset of a file of size bytes.
func (s *sizeState) recordSupplyLocked(endOffset, size int64) {
	s.shownSize, s.completeSize, s.minSuppliedSize = max(s.shownSize, endOffset), min(s.completeSize, size), min(s.minSuppliedSize, size)
}

// recordShownSize makes the kernel's size cover size, and reports whether the cached pages do.
func (f *mappedFile) recordShownSize(size int64) (isCovered bool) {
	f.mutex.Lock()
	f.shownSize = max(f.shownSize, size)
	isCovered = f.set == nil || !f.hasPages || size <= f.completeSize
	f.mutex.Unlock()
	f.coverSize(size)
	return isCovered
}

// followSize is coverSize for the current size of the file.
func (f *mappedFile) followSize(size int64) {
	f.mutex.Lock()
	if !f.hasPages {
		// No update follows, which would repair a lowering that is in progress.
		f.completeSize, f.shownSize = size, max(f.shownSize, size)
	}
	f.mutex.Unlock()
	f.coverSize(size)
}

// coverSize returns once the kernel's size is at least size, if the file can be mapped. It does not wait for the cluster.
func (f *mappedFile) coverSize(size int64) {
	isCovered := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.set == nil || size <= f.kernelSize
	}
	if isCovered() {
		return
	}
	f.sizeMutex.Lock()
	defer f.sizeMutex.Unlock()
	raisedSize := unboundedSize
	if size <= maxSmallFileSize {
		raisedSize = maxSmallFileSize
	}
	if !isCovered() && f.server.connection.RaiseSize(f.nodeID, raisedSize) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.kernelSize = raisedSize
	}
}

// admitSmallFileOpen lowers a size that would fail the open of request, as the size after an expiry or a truncation can.
func (f *mappedFile) admitSmallFileOpen(ctx context.Context, request OpenRequest) error {
	if request.Flags&getLargeFileFlag() != 0 || request.Version.Length > maxSmallFileSize || f.getKernelSize() <= maxSmallFileSize {
		return nil
	}
	// The writers must wait for a later raise.
	if err := f.Refresh(ctx, request.Version); err != nil {
		return err
	}
	return f.runUpdate(ctx, pagereads.Interval{}, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.needsLowering = f.needsLowering || f.kernelSize > maxSmallFileSize
		return f.needsLowering
	})
}

// startLowering follows a page read beyond the end of the file.
func (f *mappedFile) startLowering() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.needsLowering {
		f.needsLowering = true
		f.server.startStep(func(ctx context.Context) { _ = f.updatePages(ctx, pagereads.Interval{}) }) // The next update repeats it.
	}
}

// lowerSize gives size to the kernel if that is needed, unless an expiry has followed expiryCount.
func (f *mappedFile) lowerSize(size int64, expiryCount int) error {
	f.sizeMutex.Lock()
	defer f.sizeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.needsLowering {
		return nil
	}
	if f.shownSize > size || f.expiryCount != expiryCount {
		return errOutdatedSnapshot
	}
	f.kernelSize, f.isLowering = pagereads.RoundUp(size), true
	f.mutex.Unlock()
	// The stat waits for their pages, and an expiry waits for the stat.
	f.reads.CancelReads(pagereads.NewSuffix(pagereads.RoundUp(size)), errBeyondEnd)
	err := f.callKernel(unix.O_PATH, func(descriptor int) error {
		f.mutex.Lock()
		f.loweringThreadID = uint32(unix.Gettid())
		f.mutex.Unlock()
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t))
	})
	f.mutex.Lock()
	f.isLowering, f.needsLowering = false, false
	return describeKernelError("lower the size", f.inode, err)
}
