package payload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// releaseDelay is how long free extents keep their disk blocks for reuse.
	releaseDelay = 10 * time.Second
	// maxFileOverheadBytes allows for the filesystem's own map of a segment.
	maxFileOverheadBytes = 32 << 10
)

// scheduleRelease keeps an earlier release time. The caller holds mutex.
func (a *allocator) scheduleRelease(target *segment) {
	if _, isScheduled := a.releaseTimes[target]; !isScheduled {
		a.releaseTimes[target] = time.Now().Add(releaseDelay)
	}
}

// releaseSegments returns to the filesystem the free extents of the segments
// whose release time is not after deadline.
func (a *allocator) releaseSegments(ctx context.Context, deadline time.Time) (err error) {
	var dueSegments []*segment
	a.mutex.Lock()
	for target, releaseTime := range a.releaseTimes {
		if !releaseTime.After(deadline) {
			dueSegments = append(dueSegments, target)
		}
	}
	a.mutex.Unlock()
	for _, target := range dueSegments {
		if ctx.Err() != nil {
			break
		}
		usedBytes, isDue := a.beginRelease(target, deadline)
		if !isDue {
			continue
		}
		var releaseErr error
		if usedBytes == 0 {
			releaseErr = a.removeSegment(target)
		} else {
			releaseErr = a.punchSegment(target, usedBytes)
		}
		a.mutex.Lock()
		target.isReleasing = false
		if releaseErr != nil {
			a.scheduleRelease(target)
			err = fmt.Errorf("release segment %d: %w", target.id, releaseErr)
		}
		a.mutex.Unlock()
	}
	return err
}

// beginRelease excludes target from allocation, unless an activation has
// postponed its release beyond deadline.
func (a *allocator) beginRelease(target *segment, deadline time.Time) (usedBytes int64, isDue bool) {
	a.activeLock <- struct{}{}
	defer func() { <-a.activeLock }()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.releaseTimes[target].After(deadline) {
		return 0, false
	}
	if a.active == target {
		a.deactivateSegment()
	}
	delete(a.releaseTimes, target)
	target.isReleasing = true
	return target.usedBytes, true
}

// removeSegment needs no sync: after a crash, an empty segment is removed again.
func (a *allocator) removeSegment(target *segment) error {
	if err := errors.Join(a.files.removeFile(target.id), a.engine.Delete(encodeNumericKey(kindSegment, target.id), engine.NoSync)); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.segments, target.id)
	return nil
}

func (a *allocator) punchSegment(target *segment, usedBytes int64) error {
	info, err := a.files.fileSystem.Stat(a.files.getPath(target.id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Reads report the lost payloads.
	}
	if err != nil || getDiskBytes(info) <= usedBytes+maxFileOverheadBytes {
		return err
	}
	list, err := a.readFreeList(target, info.Size())
	if err != nil {
		return err
	}
	return a.files.useFile(target.id, func(file *segmentFile) error {
		err := file.punchHoles(list)
		if info, statErr := file.Stat(); statErr == nil {
			a.updateSegment(target.id, func(target *segment) { target.punchTime = getChangeTime(info) })
		}
		return err
	})
}
