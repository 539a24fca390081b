package payload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// verifyRestoredSegments verifies the payloads of each segment that was restored or deleted without the version file.
//
// Such a segment has changed since the previous process last wrote that file, but so has one that was moved or
// has a new owner. Only an old copy lacks its newest payload, so one read tells them apart.
func (s *Store) verifyRestoredSegments() error {
	var stopTime time.Time
	if info, err := s.config.FS.Stat(s.config.FS.PathJoin(s.config.Directory, versionFileName)); err == nil {
		stopTime = info.ModTime()
	}
	type result struct {
		isRestored bool
		err        error
	}
	segmentIDs, isRestored := slices.Sorted(maps.Keys(s.allocator.segments)), map[uint64]bool{}
	for index, checked := range concurrent.Map(segmentIDs, verificationConcurrency, func(segmentID uint64) (checked result) {
		if info, err := s.config.FS.Stat(s.files.getPath(segmentID)); err != nil || hasChangedSince(info, stopTime) {
			checked.isRestored, checked.err = s.lacksNewestPayload(segmentID)
		}
		return checked
	}) {
		if checked.err != nil {
			return checked.err
		} else if checked.isRestored {
			isRestored[segmentIDs[index]] = true
		}
	}
	if len(isRestored) == 0 {
		return nil
	}
	s.config.Logger.Warn("segments lack their newest chunks, as after a restore: verifying them before the node starts",
		"directory", s.config.Directory, "segment_count", len(isRestored))
	return s.verifySegments(func(segmentID uint64) bool { return isRestored[segmentID] })
}

// hasChangedSince uses st_ctime, which a restore cannot set back. An in-memory file has none.
func hasChangedSince(info vfs.FileInfo, startTime time.Time) bool {
	stat, isOnDisk := info.Sys().(*syscall.Stat_t)
	return isOnDisk && !time.Unix(stat.Ctim.Unix()).Before(startTime)
}

func (s *Store) lacksNewestPayload(segmentID uint64) (bool, error) {
	var newest extentRecord
	if err := scanExtents(s.engine, segmentID, func(record extentRecord) {
		if record.logEnd > newest.logEnd {
			newest = record
		}
	}); err != nil || newest.logEnd == 0 {
		return false, err
	}
	reference, err := s.FindReference(newest.id)
	if reference == nil {
		return false, err
	}
	data, err := s.Read(context.Background(), reference, 0, int(reference.Length))
	data.Release()
	if errors.Is(err, ErrCorrupt) {
		return true, nil
	}
	return false, err
}

func (s *Store) verifySegments(isSelected func(segmentID uint64) bool) error {
	return s.visitLocations(engine.GetPrefixSpan(encodeNumericKey(kindLocation)), func(locations []*wire.PayloadLocation) error {
		var references []*wire.PayloadReference
		for _, location := range locations {
			if isSelected(location.SegmentId) {
				references = append(references, location.Reference)
			}
		}
		return s.verifyPayloads(references)
	})
}
