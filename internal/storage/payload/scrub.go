package payload

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// scrubBytesPerSecond verifies 75 TB in 27 days.
	scrubBytesPerSecond = 32 << 20
	// minScrubCost charges a small payload for its disk access.
	minScrubCost = 256 << 10
	// firstScrubDelay leaves a restarted node's disk to catch-up.
	firstScrubDelay = time.Hour
	scrubBatchSize  = 256
)

// scrubResult describes one pass.
type scrubResult struct {
	payloadCount, corruptCount int
}

// RunScrub verifies the engine's tables and every payload once per interval, at a
// limited rate, and records the corrupt payloads as missing. It returns when ctx ends, which
// must precede Store.Close.
func (s *Store) RunScrub(ctx context.Context, interval time.Duration) {
	for delay := min(interval, firstScrubDelay); clock.Sleep(ctx, delay); delay = interval {
		if err := s.engine.VerifyTables(func(tableBytes int64) error { return paceScrub(ctx, tableBytes) }); err != nil && ctx.Err() == nil {
			s.config.Logger.Error("scrub of the tables failed", "error", err)
		}
		result, err := s.scrubPayloads(ctx)
		if err == nil {
			s.config.Logger.Info("scrub completed", "payload_count", result.payloadCount, "corrupt_count", result.corruptCount)
		} else if ctx.Err() == nil {
			s.config.Logger.Error("scrub failed", "error", err)
		}
	}
}

// paceScrub waits for the time that the rate limit allots to length bytes.
func paceScrub(ctx context.Context, length int64) error {
	clock.Sleep(ctx, time.Duration(max(length, minScrubCost))*time.Second/scrubBytesPerSecond)
	return ctx.Err()
}

// scrubPayloads starts at a random ID and wraps around, so that restarts which
// interrupt every pass neglect no payload.
func (s *Store) scrubPayloads(ctx context.Context) (result scrubResult, err error) {
	var firstID wire.PayloadID
	rand.Read(firstID[:])
	all, firstKey := engine.GetPrefixSpan(encodeNumericKey(kindLocation)), encodeLocationKey(firstID)
	for _, bounds := range []engine.Span{{Start: firstKey, End: all.End}, {Start: all.Start, End: firstKey}} {
		err := s.visitLocations(bounds, func(locations []*wire.PayloadLocation) error {
			for _, location := range locations {
				if err := s.scrubPayload(ctx, location.Reference, &result); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return result, err
		}
	}
	return result, nil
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

func (s *Store) scrubPayload(ctx context.Context, reference *wire.PayloadReference, result *scrubResult) error {
	if err := paceScrub(ctx, int64(reference.Length)); err != nil {
		return err
	}
	result.payloadCount++
	data, err := s.Read(ctx, reference, 0, int(reference.Length))
	data.Release()
	if errors.Is(err, ErrNotFound) {
		return nil // It was freed meanwhile.
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}

	result.corruptCount++
	return nil
}
