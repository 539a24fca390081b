package payload

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// format2VerifiedKey exists once every payload of disk format 2 has been read. That format left no trace of a restore.
const format2VerifiedKey = string(engine.TableNode) + "payload/format-2-verified"

// verifyRestoredSegments verifies the payloads of each segment that was restored or deleted without the version file.
//
// Such a segment has changed since the previous process last wrote that file, but so has one that was moved or
// has a new owner. Only an old copy lacks its newest payload, so one read tells them apart.
// Disk format 2 does not record which is the newest, so a changed segment with only such payloads is verified.
func (s *Store) verifyRestoredSegments() error {
	stopTime := s.getVersionTime()
	isFormat2Verified, err := s.isFormat2Verified()
	if err != nil {
		return err
	}
	type result struct {
		isRestored bool
		err        error
	}
	segmentIDs, isRestored := s.allocator.listSegmentIDs(), map[uint64]bool{}
	for index, checked := range concurrent.Map(segmentIDs, verificationConcurrency, func(segmentID uint64) (checked result) {
		if !isFormat2Verified {
			checked.err = scanExtents(s.engine, segmentID, func(record extentRecord) { checked.isRestored = checked.isRestored || record.logEnd == 0 })
		}
		if !checked.isRestored && checked.err == nil {
			checked.isRestored, checked.err = s.mayBeRestored(segmentID, stopTime)
		}
		return checked
	}) {
		if checked.err != nil {
			return checked.err
		}
		isRestored[segmentIDs[index]] = checked.isRestored
	}
	if err := s.verifyChangedSegments(context.Background(), isRestored); err != nil || isFormat2Verified {
		return err
	}
	// The log orders this record after the records of the corrupt payloads.
	return s.engine.Set([]byte(format2VerifiedKey), nil, engine.NoSync)
}

func (s *Store) isFormat2Verified() (bool, error) {
	_, closer, err := s.engine.Get([]byte(format2VerifiedKey))
	if errors.Is(err, engine.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// getVersionTime returns when the version file was last written, by the filesystem's clock, or zero.
func (s *Store) getVersionTime() time.Time {
	if info, err := s.config.FS.Stat(s.config.FS.PathJoin(s.config.Directory, versionFileName)); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

func (s *Store) verifyChangedSegments(ctx context.Context, isRestored map[uint64]bool) error {
	if maps.DeleteFunc(isRestored, func(_ uint64, isSelected bool) bool { return !isSelected }); len(isRestored) == 0 {
		return nil
	}
	s.config.Logger.Warn("verifying segments that have changed and may lack chunks, as after a restore", "directory", s.config.Directory, "segment_count", len(isRestored))
	return s.verifySegments(ctx, func(segmentID uint64) bool { return isRestored[segmentID] })
}

// getChangeTime returns st_ctime, which a restore cannot set back. It is zero for an in-memory file.
func getChangeTime(info vfs.FileInfo) time.Time {
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return time.Unix(stat.Ctim.Unix())
	}
	return time.Time{}
}

// mayBeRestored takes a zero stopTime if the time is unknown. Every segment then counts as changed.
func (s *Store) mayBeRestored(segmentID uint64, stopTime time.Time) (bool, error) {
	var changeTime time.Time
	if info, err := s.config.FS.Stat(s.files.getPath(segmentID)); err == nil {
		// The previous process may have stopped before its segmentWatcher saw the change.
		if changeTime = getChangeTime(info); changeTime.IsZero() || changeTime.Before(stopTime.Add(-2*segmentWatchInterval)) {
			return false, nil
		}
	}
	// The previous process may also have written to the old copy, so a segment that last changed around its stop is probed whole.
	previousLogEnd := uint64(math.MaxUint64)
	if changeTime.Before(stopTime.Add(segmentWatchInterval)) {
		previousLogEnd = 0
	}
	return s.mayLackPayloads(segmentID, previousLogEnd, !stopTime.IsZero() && !changeTime.Before(stopTime))
}

// mayLackPayloads reads one block of each payload that was written to a segment from previousLogEnd on, and of the newest before that.
// An old copy lacks a run of consecutive writes, which ends at the restore and so can end at any of those payloads.
// isChangeUnexplained is the result for a segment that has only payloads of disk format 2.
func (s *Store) mayLackPayloads(segmentID, previousLogEnd uint64, isChangeUnexplained bool) (bool, error) {
	var probed []extentRecord
	var newestEarlier extentRecord
	var requiredBytes int64
	if err := scanExtents(s.engine, segmentID, func(record extentRecord) {
		requiredBytes = max(requiredBytes, record.offset+record.length)
		if record.logEnd >= max(previousLogEnd, 1) {
			probed = append(probed, record)
		} else if record.logEnd > newestEarlier.logEnd {
			newestEarlier = record
		}
	}); err != nil || requiredBytes == 0 {
		return false, err
	}
	if info, _ := s.config.FS.Stat(s.files.getPath(segmentID)); info == nil || info.Size() < requiredBytes {
		return true, nil
	}
	if newestEarlier.logEnd != 0 {
		probed = append(probed, newestEarlier)
	}
	if len(probed) == 0 {
		return isChangeUnexplained, nil
	}
	for _, record := range probed {
		reference, err := s.FindReference(record.id)
		if reference != nil {
			err = s.checkPayload(reference, min(int(reference.Length), wire.ChecksumBlockSize))
		}
		if errors.Is(err, ErrCorrupt) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (s *Store) verifySegments(ctx context.Context, isSelected func(segmentID uint64) bool) error {
	return s.visitLocations(engine.GetPrefixSpan(encodeNumericKey(kindLocation)), func(locations []*wire.PayloadLocation) error {
		var references []*wire.PayloadReference
		for _, location := range locations {
			if isSelected(location.SegmentId) {
				references = append(references, location.Reference)
			}
		}
		return cmp.Or(s.verifyPayloads(references), ctx.Err())
	})
}
