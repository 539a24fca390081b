package engine

import (
	"context"
	"errors"
	"math"
	"slices"
	"syscall"
)

// minGarbageDivisor spares a pass that would free less than the tables' size divided by it.
const minGarbageDivisor = 50

// Flush writes the memtables to tables.
func (e *Engine) Flush() error {
	return e.db.Flush()
}

// Compact moves the rows of span, which must be bounded, to the lowest level.
func (e *Engine) Compact(ctx context.Context, span Span) error {
	return e.db.Compact(ctx, span.Start, span.End, false)
}

// CompactDeletions flushes the memtable and, if the tables hold enough deleted
// data, rewrites them. It advances one table at a time, because a compaction
// frees its input only when it ends.
func (e *Engine) CompactDeletions(ctx context.Context) error {
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return nil
	}
	metrics := e.Metrics()
	garbageBytes := metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate
	if garbageBytes <= metrics.Table.Local.LiveSize/minGarbageDivisor {
		return nil
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	boundaries := [][]byte{{0}}
	for _, table := range levels[len(levels)-1] {
		boundaries = append(boundaries, table.Largest.UserKey)
	}
	boundaries = slices.CompactFunc(append(boundaries, []byte{math.MaxUint8}), slices.Equal)
	for index := 1; index < len(boundaries) && ctx.Err() == nil; index++ {
		// An automatic compaction that keeps failing starves this one until ctx ends. Close waits for one that has started.
		if err := e.Compact(ctx, Span{Start: boundaries[index-1], End: boundaries[index]}); err != nil && ctx.Err() == nil {
			if errors.Is(err, syscall.ENOSPC) {
				e.ballast.releaseBallast() // The next call needs space in order to free any.
			}
			return err
		}
	}
	return nil
}

// RemoveSpareSegments frees the log files that only a later burst of writes would reuse.
func (e *Engine) RemoveSpareSegments() error {
	return e.log.RemoveSpares()
}
