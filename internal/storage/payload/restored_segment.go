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
// Disk format 2 does not record which is the newest, so a changed segment with only such payloads is verified.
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
		checked.isRestored, checked.err = s.mayLackPayloads(segmentID, stopTime)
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
	s.config.Logger.Warn("segments have changed and may lack chunks, as after a restore: verifying them before the node starts",
		"directory", s.config.Directory, "segment_count", len(isRestored))
	return s.verifySegments(func(segmentID uint64) bool { return isRestored[segmentID] })
}

// hasChangedSince uses st_ctime, which a restore cannot set back. An in-memory file has none.
func hasChangedSince(info vfs.FileInfo, startTime time.Time) bool {
	stat, isOnDisk := info.Sys().(*syscall.Stat_t)
	return isOnDisk && !time.Unix(stat.Ctim.Unix()).Before(startTime)
}

// mayLackPayloads takes a zero stopTime for a store without a version file, in which every segment counts as changed.
func (s *Store) mayLackPayloads(segmentID uint64, stopTime time.Time) (bool, error) {
	var fileBytes, requiredBytes int64
	if info, err := s.config.FS.Stat(s.files.getPath(segmentID)); err == nil {
		if !hasChangedSince(info, stopTime) {
			return false, nil
		}
		fileBytes = info.Size()
	}
	var newest extentRecord
	if err := scanExtents(s.engine, segmentID, func(record extentRecord) {
		requiredBytes = max(requiredBytes, record.offset+record.length)
		if record.logEnd > newest.logEnd {
			newest = record
		}
	}); err != nil || requiredBytes == 0 {
		return false, err
	}
	if fileBytes < requiredBytes {
		return true, nil
	}
	if newest.logEnd == 0 {
		return !stopTime.IsZero(), nil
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
