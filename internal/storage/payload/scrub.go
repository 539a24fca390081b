package payload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// scrubBytesPerSecond applies while the drive has other work, and verifies 75 TB in 27 days.
	scrubBytesPerSecond = 32 << 20
	// idleScrubBytesPerSecond applies otherwise. The scrub also leaves the drive idle for half of the time.
	idleScrubBytesPerSecond = 1 << 30
	// minScrubCost charges a small payload for its disk access.
	minScrubCost = 256 << 10
	// A drive counts as busy for busyDriveDuration after another operation.
	busyDriveDuration = 200 * time.Millisecond
	// firstScrubDelay leaves a restarted node's disk to catch-up.
	firstScrubDelay = time.Hour
	scrubBatchSize  = 256
)

// scrubResult describes one pass.
type scrubResult struct {
	payloadCount, corruptCount int
}

// scrubPass is the state of one pass over the payloads.
type scrubPass struct {
	store *Store
	scrubResult
	startTime, busyEndTime    time.Time
	totalBytes, verifiedBytes int64
}

// RunScrub verifies the engine's tables, its log and every payload once per interval, at a
// limited rate, and records the corrupt payloads as missing. It returns when ctx ends, which
// must precede Store.Close.
func (s *Store) RunScrub(ctx context.Context, interval time.Duration) {
	paceRead := func(byteCount int64) error {
		clock.Sleep(ctx, computeScrubDelay(byteCount, scrubBytesPerSecond))
		return ctx.Err()
	}
	for delay := min(interval, firstScrubDelay); clock.Sleep(ctx, delay); delay = interval {
		if err := s.engine.VerifyTables(paceRead); err != nil && ctx.Err() == nil {
			s.config.Logger.Error("scrub of the tables failed", "error", err)
		}
		if err := s.engine.VerifyLog(paceRead); err != nil && ctx.Err() == nil {
			s.config.Logger.Error("scrub of the log failed", "error", err)
		}
		result, err := s.scrubPayloads(ctx)
		if err == nil {
			s.config.Logger.Info("scrub completed", "payload_count", result.payloadCount, "corrupt_count", result.corruptCount)
		} else if ctx.Err() == nil {
			s.config.Logger.Error("scrub failed", "error", err)
		}
	}
}

// GetScrubProgress returns nil unless the payloads are being verified.
func (s *Store) GetScrubProgress() *wire.ScrubProgress { return s.scrubProgress.Load() }

func computeScrubDelay(length, bytesPerSecond int64) time.Duration {
	return time.Duration(max(length, minScrubCost)) * time.Second / time.Duration(bytesPerSecond)
}

// scrubPayloads reads in the order of the segments and their offsets. It starts at a random
// segment and wraps around, so that restarts which interrupt every pass neglect no payload.
func (s *Store) scrubPayloads(ctx context.Context) (scrubResult, error) {
	defer s.scrubProgress.Store(nil)
	pass := scrubPass{store: s, startTime: time.Now(), totalBytes: s.allocator.getUsedBytes()}
	segmentIDs := s.allocator.listSegmentIDs()
	firstIndex := rand.IntN(max(len(segmentIDs), 1))
	err := pass.scrubSegments(ctx, slices.Concat(segmentIDs[firstIndex:], segmentIDs[:firstIndex]))
	return pass.scrubResult, err
}

// scrubSegments reads the segments with extents of disk format 2 last, and in the order of the payload IDs, which those extent records lack.
func (p *scrubPass) scrubSegments(ctx context.Context, segmentIDs []uint64) error {
	hasFormat2Extent := map[uint64]bool{}
	for _, segmentID := range segmentIDs {
		var records []extentRecord
		if err := scanExtents(p.store.engine, segmentID, func(record extentRecord) { records = append(records, record) }); err != nil {
			return err
		}
		if slices.ContainsFunc(records, func(record extentRecord) bool { return record.id == wire.PayloadID{} }) {
			hasFormat2Extent[segmentID] = true
		} else if err := p.scrubExtents(ctx, records); err != nil {
			return err
		}
	}
	if len(hasFormat2Extent) == 0 {
		return nil
	}
	return p.store.visitLocations(engine.GetPrefixSpan(encodeNumericKey(kindLocation)), func(locations []*wire.PayloadLocation) error {
		var records []extentRecord
		for _, location := range locations {
			if hasFormat2Extent[location.SegmentId] {
				records = append(records, extentRecord{extent: getExtent(location), id: location.Reference.GetID()})
			}
		}
		return cmp.Or(p.scrubExtents(ctx, records), ctx.Err())
	})
}

func (p *scrubPass) scrubExtents(ctx context.Context, records []extentRecord) error {
	for _, record := range records {
		if err := p.scrubExtent(ctx, record); err != nil {
			return err
		}
	}
	return nil
}

// visitLocations passes the location records within bounds to visit, in batches, and holds no iterator meanwhile.
func (s *Store) visitLocations(bounds engine.Span, visit func([]*wire.PayloadLocation) error) error {
	for {
		locations, err := readLocations(s.engine, bounds, scrubBatchSize)
		if err == nil {
			err = visit(locations)
		}
		if err != nil || len(locations) < scrubBatchSize {
			return err
		}
		bounds.Start = append(encodeLocationKey(locations[len(locations)-1].Reference.GetID()), 0)
	}
}

// scrubExtent ignores a payload that was freed meanwhile.
func (p *scrubPass) scrubExtent(ctx context.Context, record extentRecord) error {
	location, err := readLocation(p.store.engine, record.id)
	if location == nil {
		return err
	}
	p.payloadCount++
	readStartTime := time.Now()
	data, err := p.store.Read(ctx, location.Reference, 0, int(location.Reference.Length))
	data.Release()
	if errors.Is(err, ErrCorrupt) {
		p.corruptCount++
	} else if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	p.yieldDrive(ctx, record.length, time.Since(readStartTime))
	p.verifiedBytes += record.length
	p.store.scrubProgress.Store(&wire.ScrubProgress{
		RemainingBytes: max(p.totalBytes-p.verifiedBytes, 0), BytesPerSecond: float64(p.verifiedBytes) / max(time.Since(p.startTime), time.Millisecond).Seconds(),
	})
	return ctx.Err()
}

// yieldDrive pauses after a read of length bytes. The operations that begin during the pause are those of others.
func (p *scrubPass) yieldDrive(ctx context.Context, length int64, readDuration time.Duration) {
	bytesPerSecond := int64(idleScrubBytesPerSecond)
	if time.Now().Before(p.busyEndTime) {
		bytesPerSecond = scrubBytesPerSecond
	}
	operations := &p.store.files.operations
	startCount := operations.begunCount.Load()
	clock.Sleep(ctx, max(computeScrubDelay(length, bytesPerSecond), readDuration))
	if operations.begunCount.Load() != startCount {
		p.busyEndTime = time.Now().Add(busyDriveDuration)
	}
}
