package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// minGarbageDivisor spares a pass that would free less than the tables' size divided by it.
	minGarbageDivisor = 50
	// That can exceed the whole reserve, so garbage of the free space divided by freeGarbageDivisor suffices too.
	freeGarbageDivisor = 32
	// Pebble has no event for the statistics of a new table, so a pass polls for them.
	statisticsPollInterval = 50 * time.Millisecond
	statisticsTimeout      = 5 * time.Second
)

// ErrStatisticsIncomplete means that the known tables have too little garbage, and that others kept appearing.
var ErrStatisticsIncomplete = fmt.Errorf("the statistics of the tables are incomplete after %v", statisticsTimeout)

// Flush writes the memtables to tables.
func (e *Engine) Flush() error {
	return e.db.Flush()
}

// Compact moves the rows of span, which must be bounded, to the lowest level.
func (e *Engine) Compact(ctx context.Context, span Span) error {
	return e.db.Compact(ctx, span.Start, span.End, false)
}

// Garbage describes the tables of the engine.
type Garbage struct {
	// GarbageBytes is an estimate of the part of TableBytes that a compaction would free.
	GarbageBytes, TableBytes uint64
}

// CompactDeletions flushes the memtable and, if the tables hold enough deleted data, rewrites them.
func (e *Engine) CompactDeletions(ctx context.Context) error {
	return e.CompactDeletionsIf(ctx, func(Garbage) bool { return true })
}

// CompactDeletionsIf is CompactDeletions that also needs the consent of isWorthwhile. It
// advances one table at a time, because a compaction frees its input only when it ends.
func (e *Engine) CompactDeletionsIf(ctx context.Context, isWorthwhile func(Garbage) bool) error {
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return nil
	}
	if hasGarbage, err := e.hasEnoughGarbage(ctx, isWorthwhile); !hasGarbage {
		return err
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
			if IsFullDiskError(err) {
				e.ballast.releaseBallast() // The next call needs space in order to free any.
			}
			return err
		}
	}
	return nil
}

// hasEnoughGarbage waits for the statistics that it needs. Pebble computes them in the
// background after each flush and compaction, and until then a table appears to have no garbage.
func (e *Engine) hasEnoughGarbage(ctx context.Context, isWorthwhile func(Garbage) bool) (bool, error) {
	maxGarbageBytes := uint64(max(e.GetFreeBytes()/freeGarbageDivisor, e.options.TargetFileSizes[0]))
	for deadline := time.Now().Add(statisticsTimeout); time.Now().Before(deadline); {
		levels, err := e.db.SSTables()
		if err != nil {
			return false, err
		}
		var garbageBytes, tableBytes uint64
		isComplete := true
		for _, table := range slices.Concat(levels...) {
			garbageBytes += table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
			tableBytes += table.Size
			isComplete = isComplete && table.TableStats != pebble.SSTableInfo{}.TableStats
		}
		isEnough := garbageBytes > min(tableBytes/minGarbageDivisor, maxGarbageBytes) && isWorthwhile(Garbage{garbageBytes, tableBytes})
		if isEnough || isComplete || !clock.Sleep(ctx, statisticsPollInterval) {
			return isEnough, nil
		}
	}
	return false, ErrStatisticsIncomplete
}

// RemoveSpareSegments frees the log files that only a later burst of writes would reuse.
func (e *Engine) RemoveSpareSegments() error {
	return e.log.RemoveSpares()
}
