package payload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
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

// PeerResolver returns the addresses of the other nodes that have holder.
type PeerResolver func(holder []byte) (peerAddresses []string)

// scrubResult describes one pass.
type scrubResult struct {
	payloadCount, corruptCount, unrepairedCount int
}

// RunScrub verifies the engine's tables and every payload once per interval, at a
// limited rate, and repairs the corrupt payloads. It returns when ctx ends, which
// must precede Store.Close.
func (e *Exchange) RunScrub(ctx context.Context, interval time.Duration, resolvePeers PeerResolver) {
	for delay := min(interval, firstScrubDelay); clock.Sleep(ctx, delay); delay = interval {
		if err := e.store.engine.VerifyTables(func(tableBytes int64) error { return paceScrub(ctx, tableBytes) }); err != nil && ctx.Err() == nil {
			e.store.config.Logger.Error("scrub of the tables failed", "error", err)
		}
		result, err := e.scrubPayloads(ctx, resolvePeers)
		if err == nil {
			e.store.config.Logger.Info("scrub completed", "payload_count", result.payloadCount,
				"corrupt_count", result.corruptCount, "unrepaired_count", result.unrepairedCount)
		} else if ctx.Err() == nil {
			e.store.config.Logger.Error("scrub failed", "error", err)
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
func (e *Exchange) scrubPayloads(ctx context.Context, resolvePeers PeerResolver) (result scrubResult, err error) {
	var firstID wire.PayloadID
	rand.Read(firstID[:])
	all, firstKey := engine.GetPrefixSpan(encodeNumericKey(kindLocation)), encodeLocationKey(firstID)
	for _, bounds := range []engine.Span{{Start: firstKey, End: all.End}, {Start: all.Start, End: firstKey}} {
		for {
			references, err := readReferences(e.store.engine, bounds, scrubBatchSize)
			if err != nil {
				return result, err
			}
			for _, reference := range references {
				if err := e.scrubPayload(ctx, reference, resolvePeers, &result); err != nil {
					return result, err
				}
			}
			if len(references) < scrubBatchSize {
				break
			}
			bounds.Start = append(encodeLocationKey(references[len(references)-1].GetID()), 0)
		}
	}
	return result, nil
}

func (e *Exchange) scrubPayload(ctx context.Context, reference *wire.PayloadReference, resolvePeers PeerResolver, result *scrubResult) error {
	if err := paceScrub(ctx, int64(reference.Length)); err != nil {
		return err
	}
	result.payloadCount++
	data, err := e.store.Read(ctx, reference, 0, int(reference.Length))
	data.Release()
	if errors.Is(err, ErrNotFound) {
		return nil // It was freed meanwhile.
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}

	result.corruptCount++
	var peerAddresses []string
	err = scanHolders(e.store.engine, reference.GetID(), func(holder []byte) bool {
		peerAddresses = append(peerAddresses, resolvePeers(slices.Clone(holder))...)
		return true
	})
	if err != nil {
		return fmt.Errorf("read holders of payload %x: %w", reference.GetID(), err)
	}
	slices.Sort(peerAddresses)
	data, err = e.Read(ctx, reference, 0, int(reference.Length), slices.Compact(peerAddresses))
	data.Release()
	if errors.Is(err, ErrCorrupt) {
		result.unrepairedCount++
		e.store.config.Logger.Error("scrub cannot repair payload", "error", err)
	}
	return ctx.Err()
}
