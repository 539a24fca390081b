package mapping

// No notification says which bytes a change has replaced. So an update compares the fingerprint of each cached page
// with that of the file, which needs only the extents. A change of the attributes alone therefore touches no page.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	// maxSpanLength bounds the bytes whose extents one read returns, and maxScanCount the concurrent reads of an update.
	maxSpanLength = 64 << 20
	maxScanCount  = 8
	// stalledStepDuration exceeds the usual duration of a step in the kernel.
	stalledStepDuration = 20 * time.Millisecond
	// An update counts as blocked after maxStepDuration without progress, however long it has run. If the pages can have
	// stores, that takes maxWritableStepDuration, which exceeds a failover: their expiry can lose a direct read into them.
	maxStepDuration         = time.Second
	maxWritableStepDuration = 5 * time.Second
)

// errOutdatedSnapshot restarts an update.
var errOutdatedSnapshot = errors.New("the file may have grown since the snapshot")

// updateState is the part of mappedFile that describes the updates.
type updateState struct {
	// No cached page is older than refreshedVersion.
	refreshedVersion fs.ContentVersion
	// updatedVersion is the same bound, from the last update of all pages.
	updatedVersion fs.ContentVersion
	// refreshedPeriod is the period of the last refresh.
	refreshedPeriod fs.CachePeriod
	isUpdating      bool
	// updateProgressTime is the start of the running update, or the end of its last step.
	updateProgressTime time.Time
	// pageProgress is when an update has last compared or changed the bytes of a page. It needs no mutex.
	pageProgress progressTime
	// blockingStepCount counts the steps of beginBlockingStep, of which the last began at blockingStepTime.
	blockingStepCount atomic.Int32
	blockingStepTime  time.Time
	inPlaceState
}

// Refresh implements fs.Cache.
func (f *mappedFile) Refresh(ctx context.Context, version fs.ContentVersion) error {
	f.mutex.Lock()
	set, hasPages, expiryCount := f.set, f.hasPages, f.expiryCount
	f.mutex.Unlock()
	if set == nil || !f.server.tasks.BeginTask() {
		return nil
	}
	defer f.server.tasks.EndTask()
	version, period, err := set.ConfirmPeriod(ctx, version, hasPages)
	if err != nil {
		return err
	}
	f.followSize(version.Length)
	if f.mayLackVersion(version) {
		defer clock.BeginQueueWait(ctx, f.pageProgress.getTime)()
		// The end of the mount does not end the context of a subscription.
		ctx, cancel := f.server.config.NewContext(maxRequestLength)
		defer cancel()
		if err := f.updateToVersion(ctx, version); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expiryCount == expiryCount && !f.refreshedVersion.IsAfter(version) {
		f.refreshedVersion, f.refreshedPeriod = version, period
	}
	return nil
}

// mayLackVersion reports whether a cached page may be older than version.
func (f *mappedFile) mayLackVersion(version fs.ContentVersion) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasPages && version.IsAfter(f.refreshedVersion) && version.IsAfter(f.updatedVersion)
}

// showChanges is Server.ShowChanges. It does not rely on the subscription, which may not have been told of a committed change yet.
func (f *mappedFile) showChanges(ctx context.Context) error {
	f.mutex.Lock()
	mayGetStores := f.needsCopies && f.hasPages
	f.mutex.Unlock()
	if !mayGetStores {
		return nil
	}
	attributes, err := f.server.config.FileSystem.GetAttributes(ctx, f.inode)
	if err != nil || !f.mayLackVersion(attributes.GetContentVersion()) {
		return err
	}
	return f.updateToVersion(ctx, attributes.GetContentVersion())
}

// IsBlocked implements fs.Cache.
func (f *mappedFile) IsBlocked() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isWritableLocked() {
		return f.isUpdateStalledLocked(maxWritableStepDuration)
	}
	return f.isUpdateStalledLocked(maxStepDuration)
}

// isUpdateStalledLocked reports whether an update has been running without progress for over duration.
func (f *mappedFile) isUpdateStalledLocked(duration time.Duration) bool {
	return f.isUpdating && time.Since(f.updateProgressTime) > duration
}

// recordPageUpdateLocked records progress that also restarts the timeouts of the calls that wait for an update.
func (f *mappedFile) recordPageUpdateLocked() {
	f.updateProgressTime = time.Now()
	f.pageProgress.recordProgress()
}

// beginBlockingStep precedes a step that can wait for the reply to a writeback.
func (f *mappedFile) beginBlockingStep() (end func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.blockingStepTime = time.Now()
	return holdCount(&f.blockingStepCount)
}

// hasStalledStep reports whether such a step, or an update that depends on one, seems to be doing so.
func (f *mappedFile) hasStalledStep() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.blockingStepCount.Load() > 0 && time.Since(f.blockingStepTime) > stalledStepDuration || f.isUpdateStalledLocked(maxStepDuration/4)
}

func (f *mappedFile) setUpdating(isUpdating bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isUpdating, f.updateProgressTime = isUpdating, time.Now()
}

// updatePages returns once the size, the end of the file and the pages of changed are no older than the call.
func (f *mappedFile) updatePages(ctx context.Context, changed pagereads.Interval) error {
	f.mutex.Lock()
	set, hasPages := f.set, f.hasPages
	f.mutex.Unlock()
	switch {
	case set == nil:
		return nil // The next readable handle refreshes the file.
	case !hasPages:
		version, err := set.Confirm(ctx, fs.ContentVersion{}, false)
		f.followSize(version.Length)
		return err
	}
	return f.runUpdate(ctx, changed, func() bool { return true })
}

// updateToVersion returns once no cached page is older than version. The calls that wait for one update share the next.
func (f *mappedFile) updateToVersion(ctx context.Context, version fs.ContentVersion) error {
	return f.runUpdate(ctx, pagereads.NewSuffix(0), func() bool { return f.mayLackVersion(version) })
}

// runUpdate runs the update of updatePages, unless the file is closed or isNeeded returns false after the earlier updates.
func (f *mappedFile) runUpdate(ctx context.Context, changed pagereads.Interval, isNeeded func() bool) error {
	if !f.retainIfOpen() {
		return nil
	}
	defer f.release(ctx)
	defer clock.BeginQueueWait(ctx, f.pageProgress.getTime)()
	if err := f.updateSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.updateSlot.Release(1)
	if !isNeeded() {
		return nil
	}
	f.setUpdating(true)
	defer f.setUpdating(false)
	for {
		if err := f.attemptUpdate(ctx, changed); !errors.Is(err, errOutdatedSnapshot) {
			return err
		}
	}
}

func (f *mappedFile) attemptUpdate(ctx context.Context, changed pagereads.Interval) error {
	f.mutex.Lock()
	f.shownSize, f.minSuppliedSize = 0, pagereads.NoLimit
	expiryCount := f.expiryCount
	f.mutex.Unlock()
	attributes, err := f.server.config.FileSystem.GetAttributes(ctx, f.inode)
	if err != nil {
		return err
	}
	size, includesAllPages := attributes.Size, changed == pagereads.NewSuffix(0)
	f.coverSize(size)
	// Later reads get at least the version of attributes.
	if err := f.reads.WaitForReads(ctx, pagereads.NewSuffix(0)); err != nil {
		return err
	}
	f.mutex.Lock()
	f.completeSize = min(f.completeSize, size)
	tail := pagereads.NewSuffix(f.completeSize)
	changed.EndOffset = min(changed.EndOffset, tail.Offset)
	spans := append(f.pages.listSpans(changed, maxSpanLength), f.pages.listSpans(tail, maxSpanLength)...)
	f.mutex.Unlock()

	var scans errgroup.Group
	scans.SetLimit(maxScanCount)
	for _, span := range spans {
		scans.Go(func() error { return f.updateSpan(ctx, span) })
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	f.mutex.Lock()
	f.completeSize = min(size, f.minSuppliedSize)
	f.mutex.Unlock()
	if err := f.lowerSize(size, expiryCount); err != nil || !includesAllPages {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updatedVersion = attributes.GetContentVersion()
	return nil
}

// updateSpan updates or drops the changed pages of span.
func (f *mappedFile) updateSpan(ctx context.Context, span pagereads.Interval) error {
	view, err := f.content.OpenViewWithoutReadahead(ctx, span.Offset, span.EndOffset-span.Offset)
	if err != nil {
		return err
	}
	dropped, copied, err := f.findChangedPages(view, span)
	view.Close()
	for _, interval := range dropped {
		endStep := f.beginBlockingStep()
		f.dropPages(interval)
		endStep()
		f.mutex.Lock()
		f.recordPageUpdateLocked()
		f.mutex.Unlock()
	}
	for ; err == nil && len(copied) > 0; copied = copied[1:] {
		err = f.updateInPlace(ctx, copied[0])
	}
	return err
}

// findChangedPages returns the pages of span that differ from view. The caller must drop the first ones, and update the others in place.
func (f *mappedFile) findChangedPages(view *fs.View, span pagereads.Interval) (dropped, copied []pagereads.Interval, _ error) {
	size := view.GetSize()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.admitSnapshotLocked(size, span); err != nil {
		return nil, nil, err
	}
	for offset := span.Offset; offset < span.EndOffset; offset += pageLength {
		fingerprint := f.pages.getFingerprint(offset)
		if fingerprint == 0 || fingerprint == view.GetFingerprint(offset, offset+pageLength) {
			continue
		}
		if f.pages.hasCopy(offset) && offset < size {
			copied = appendPage(copied, offset, maxRequestLength)
			continue
		}
		f.pages.truncateCopy(offset)
		f.needsLowering = f.needsLowering || offset >= size
		f.pages.setFingerprint(offset, 0)
		dropped = appendPage(dropped, offset, maxSpanLength)
	}
	return dropped, copied, nil
}

// admitSnapshotLocked precedes the use of a snapshot of span, in which the file has size bytes.
func (f *mappedFile) admitSnapshotLocked(size int64, span pagereads.Interval) error {
	f.updateProgressTime = time.Now()
	if size < min(span.EndOffset, f.shownSize) {
		return errOutdatedSnapshot
	}
	f.recordSupplyLocked(min(size, span.EndOffset), size)
	return nil
}

// appendPage adds the page at offset to sorted intervals of at most maxLength bytes.
func appendPage(intervals []pagereads.Interval, offset, maxLength int64) []pagereads.Interval {
	if last := len(intervals) - 1; last >= 0 && intervals[last].EndOffset == offset && offset-intervals[last].Offset < maxLength {
		intervals[last].EndOffset += pageLength
		return intervals
	}
	return append(intervals, pagereads.Interval{Offset: offset, EndOffset: offset + pageLength})
}
