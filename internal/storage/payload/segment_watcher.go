package payload

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"
)

const (
	segmentWatchInterval = 5 * time.Second
	// One round ends after this many segments, or changed segments, and the next continues there.
	maxWatchedSegmentCount = 1024
	maxProbedSegmentCount  = 16
)

// segmentWatcher finds the segments that another program overwrites, replaces or deletes while the store is open.
// The store's own writes change st_ctime too, so that only selects the segments to probe.
type segmentWatcher struct {
	store *Store
	// opened applies to the segments that visits lacks.
	opened segmentVisit
	visits map[uint64]segmentVisit
	// pendingIDs are the rest of the current pass.
	pendingIDs []uint64
}

// segmentVisit is the last state in which a segment had its payloads, or their loss was recorded.
type segmentVisit struct {
	changeTime time.Time
	logEnd     uint64
}

// startSegmentWatcher does nothing on an in-memory disk.
func (s *Store) startSegmentWatcher(ctx context.Context) {
	if info, err := s.config.FS.Stat(s.config.Directory); err == nil && !getChangeTime(info).IsZero() {
		w := &segmentWatcher{store: s, opened: segmentVisit{s.getVersionTime(), uint64(s.engine.GetLogEnd())}, visits: map[uint64]segmentVisit{}}
		s.startWorker(ctx, "watch the segments", segmentWatchInterval, w.checkSegments)
	}
}

func (w *segmentWatcher) checkSegments(ctx context.Context) (err error) {
	s := w.store
	if len(w.pendingIDs) == 0 {
		w.pendingIDs = s.allocator.listSegmentIDs()
		maps.DeleteFunc(w.visits, func(segmentID uint64, _ segmentVisit) bool {
			_, exists := slices.BinarySearch(w.pendingIDs, segmentID)
			return !exists
		})
	}
	isRestored, visits := map[uint64]bool{}, map[uint64]segmentVisit{}
	for probeCount := 0; len(w.pendingIDs) > 0 && len(visits) < maxWatchedSegmentCount && probeCount < maxProbedSegmentCount; w.pendingIDs = w.pendingIDs[1:] {
		segmentID, visit := w.pendingIDs[0], segmentVisit{logEnd: uint64(s.engine.GetLogEnd())}
		info, probeErr := s.config.FS.Stat(s.files.getPath(segmentID))
		if probeErr == nil {
			visit.changeTime = getChangeTime(info)
		} else if !errors.Is(probeErr, fs.ErrNotExist) {
			err = probeErr
			continue
		}
		previous, isVisited := w.visits[segmentID]
		if !isVisited {
			previous = w.opened
		}
		hasChangedSinceVisit := isVisited && !visit.changeTime.Equal(previous.changeTime)
		mayHaveChangedSinceOpen := !isVisited && (probeErr != nil || !visit.changeTime.Before(previous.changeTime))
		if hasChangedSinceVisit || mayHaveChangedSinceOpen {
			probeCount++
			if isRestored[segmentID], probeErr = w.probeSegment(ctx, segmentID, visit.changeTime, previous.logEnd); probeErr != nil {
				err = probeErr
				continue
			}
		}
		visits[segmentID] = visit
	}
	if verifyErr := s.verifyChangedSegments(ctx, isRestored); ctx.Err() != nil {
		return nil
	} else if verifyErr != nil {
		return verifyErr
	}
	maps.Copy(w.visits, visits)
	return err
}

// probeSegment reports whether a changed segment needs a verification.
func (w *segmentWatcher) probeSegment(ctx context.Context, segmentID uint64, changeTime time.Time, previousLogEnd uint64) (bool, error) {
	s := w.store
	isReplaced := s.files.closeReplacedFile(ctx, segmentID)
	var hasFailedRead, isOwnChange bool
	s.allocator.updateSegment(segmentID, func(target *segment) {
		hasFailedRead, target.hasFailedRead, isOwnChange = target.hasFailedRead, false, target.punchTime.Equal(changeTime)
	})
	if isReplaced || hasFailedRead { // A repair may have hidden the loss from the probe.
		return true, nil
	}
	return s.mayLackPayloads(segmentID, previousLogEnd, !isOwnChange)
}
