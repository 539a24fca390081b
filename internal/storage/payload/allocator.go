package payload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// A segment is reused once 1/reuseDivisor of it is free, which amortizes
	// the scan of its extent records.
	reuseDivisor = 8
	// maxReuseAttemptCount bounds the segments that one allocation examines
	// before it creates one.
	maxReuseAttemptCount = 3
	// maxSampleCount bounds the summaries that one selection examines in each
	// map. A missed segment costs a new file, and no disk space.
	maxSampleCount = 1024
)

// segment is the constant-size summary of one segment file.
type segment struct {
	id uint64
	// usedBytes counts the recorded and the reserved extents, each once.
	usedBytes int64
	// reservations holds the extents that may lack a record but are not free:
	// those being written, and those whose deletion is not yet durable.
	reservations map[extent]struct{}
	// maxFreeLength is an upper bound on the length of a free extent.
	maxFreeLength int64
	// isReleasing excludes the segment from allocation while holes are punched.
	isReleasing bool
	// punchTime is st_ctime after the last release of free extents.
	punchTime time.Time
	// hasFailedRead is set when a read finds corruption, until the segmentWatcher next sees a change.
	hasFailedRead bool
}

// allocator assigns one contiguous extent to each payload. It keeps a free list
// only for the active segment, and derives that list from the index.
type allocator struct {
	engine       *engine.Engine
	files        *fileCache
	segmentBytes int64
	// canPreallocate reports whether the disk can spare a whole segment.
	canPreallocate func() bool

	// activeLock guards active and activeFreeList. It is held during I/O.
	activeLock chan struct{}
	active     *segment
	// activeFreeList omits the extents that were freed after activation.
	activeFreeList freeList

	// mutex guards the fields below and the fields of every segment.
	mutex         sync.Mutex
	segments      map[uint64]*segment
	lastSegmentID uint64
	usedBytes     int64
	// releaseTimes holds the segments whose free extents may occupy disk
	// blocks, with the time at which those return to the filesystem.
	releaseTimes map[*segment]time.Time
}

// loadSegments reads one counter per segment, and no record of a payload.
func (a *allocator) loadSegments() error {
	counters, err := readSegmentCounters(a.engine)
	if err != nil {
		return fmt.Errorf("read segment counters: %w", err)
	}
	segmentIDs, err := a.files.listSegmentIDs()
	if err != nil {
		return fmt.Errorf("list segment files: %w", err)
	}
	for _, segmentID := range slices.AppendSeq(segmentIDs, maps.Keys(counters)) {
		if a.segments[segmentID] == nil {
			// The previous process may have left blocks in any free extent.
			a.scheduleRelease(a.addSegment(segmentID, counters[segmentID]))
		}
	}
	return nil
}

func (a *allocator) addSegment(segmentID uint64, usedBytes int64) *segment {
	added := &segment{id: segmentID, usedBytes: usedBytes, maxFreeLength: math.MaxInt64}
	a.segments[segmentID] = added
	a.lastSegmentID = max(a.lastSegmentID, segmentID)
	a.usedBytes += usedBytes
	return added
}

// listSegmentIDs returns them in order.
func (a *allocator) listSegmentIDs() []uint64 {
	a.mutex.Lock()
	segmentIDs := slices.Collect(maps.Keys(a.segments))
	a.mutex.Unlock()
	slices.Sort(segmentIDs)
	return segmentIDs
}

// updateSegment calls update under mutex, unless the segment was removed.
func (a *allocator) updateSegment(segmentID uint64, update func(*segment)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if target := a.segments[segmentID]; target != nil {
		update(target)
	}
}

func (a *allocator) getUsedBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usedBytes
}

// allocateExtent reserves length bytes if checkSpace, which is serialized with
// other allocations, returns nil. The caller ends the reservation with
// confirmExtent or freeExtent.
func (a *allocator) allocateExtent(ctx context.Context, length int64, checkSpace func() error) (segmentID uint64, allocated extent, err error) {
	select {
	case a.activeLock <- struct{}{}:
		defer func() { <-a.activeLock }()
	case <-ctx.Done():
		return 0, extent{}, ctx.Err()
	}
	if err := checkSpace(); err != nil {
		return 0, extent{}, err
	}
	for attemptCount := 0; ; attemptCount++ {
		if allocated, isFound := a.activeFreeList.takeFirstFit(length); isFound {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.active.reserveExtent(allocated)
			a.active.usedBytes += length
			a.usedBytes += length
			return a.active.id, allocated, nil
		}
		if err := a.activateSegment(length, attemptCount < maxReuseAttemptCount); err != nil {
			return 0, extent{}, err
		}
	}
}

// activateSegment replaces the active segment by one that may have length
// contiguous free bytes. The caller holds activeLock.
func (a *allocator) activateSegment(length int64, allowsReuse bool) error {
	a.mutex.Lock()
	a.deactivateSegment()
	var selected *segment
	if allowsReuse {
		selected = a.selectSegment(length)
	}
	if selected == nil {
		selected = a.addSegment(a.lastSegmentID+1, 0)
	}
	// freeExtent raises this if it runs after the free list is read.
	selected.maxFreeLength = 0
	delete(a.releaseTimes, selected)
	a.scheduleRelease(selected)
	a.mutex.Unlock()

	list, err := a.readFreeList(selected, max(a.segmentBytes, length))
	if err == nil {
		err = a.files.createFile(selected.id)
	}
	if err == nil && a.canPreallocate() && list.getMaxLength() >= length {
		err = a.files.useFile(selected.id, func(file *segmentFile) error { return file.preallocate(list) })
		if engine.IsFullDiskError(err) {
			err = nil // The payload itself may still fit.
		}
	}
	if err != nil {
		return fmt.Errorf("activate segment %d: %w", selected.id, err)
	}
	a.active, a.activeFreeList = selected, list
	return nil
}

// deactivateSegment discards the free list. The caller holds both locks.
func (a *allocator) deactivateSegment() {
	if a.active != nil {
		a.active.maxFreeLength = max(a.active.maxFreeLength, a.activeFreeList.getMaxLength())
	}
	a.active, a.activeFreeList = nil, nil
}

// selectSegment returns the emptiest reusable segment of a random sample, or
// nil. It prefers the segments whose free extents still have their disk blocks.
func (a *allocator) selectSegment(length int64) (selected *segment) {
	maxUsedBytes := a.segmentBytes - max(a.segmentBytes/reuseDivisor, length)
	for _, candidates := range []iter.Seq[*segment]{maps.Keys(a.releaseTimes), maps.Values(a.segments)} {
		sampleCount := 0
		for candidate := range candidates {
			if sampleCount++; sampleCount > maxSampleCount {
				break
			}
			if candidate.isReleasing || candidate.maxFreeLength < length || candidate.usedBytes > maxUsedBytes {
				continue
			}
			if selected == nil || cmp.Or(cmp.Compare(candidate.usedBytes, selected.usedBytes), cmp.Compare(candidate.id, selected.id)) < 0 {
				selected = candidate
			}
		}
		if selected != nil {
			break
		}
	}
	return selected
}

// readFreeList returns the extents of [0, size) that are neither recorded nor
// reserved. They stay free while the caller excludes other allocations from target.
func (a *allocator) readFreeList(target *segment, size int64) (freeList, error) {
	// An extent is reserved before its record is written or deleted, and until
	// afterwards. So one of two simultaneous views contains it.
	a.mutex.Lock()
	reserved := slices.Collect(maps.Keys(target.reservations))
	snapshot := a.engine.NewSnapshot()
	a.mutex.Unlock()
	recorded, err := readExtents(snapshot, target.id)
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return nil, err
	}
	return buildFreeList(append(recorded, reserved...), size), nil
}

// reserveExtent protects a recorded extent before its record is deleted.
func (a *allocator) reserveExtent(segmentID uint64, recorded extent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.segments[segmentID].reserveExtent(recorded)
}

// confirmExtent ends the reservation of an extent whose record is committed.
func (a *allocator) confirmExtent(segmentID uint64, reserved extent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.segments[segmentID].endReservation(reserved)
}

// freeExtent ends the reservation of an extent that has no record, even after a crash.
func (a *allocator) freeExtent(segmentID uint64, reserved extent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	owner := a.segments[segmentID]
	owner.endReservation(reserved)
	owner.usedBytes -= reserved.length
	owner.maxFreeLength = math.MaxInt64
	a.usedBytes -= reserved.length
	a.scheduleRelease(owner)
}

func (s *segment) reserveExtent(reserved extent) {
	if s.reservations == nil {
		s.reservations = make(map[extent]struct{})
	}
	s.reservations[reserved] = struct{}{}
}

func (s *segment) endReservation(reserved extent) {
	delete(s.reservations, reserved)
	if len(s.reservations) == 0 {
		s.reservations = nil
	}
}
