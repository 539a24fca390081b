package kvserver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// A measurement of the retained index is reused for measurementPauseFactor times its own duration.
const measurementPauseFactor = 1000

// retainedSizeCache holds the last measurement of the retained index of one range.
type retainedSizeCache struct {
	mutex          sync.Mutex
	indexTimestamp int64
	lastGroup      uint64
	expiry         time.Time
	// byteCounts is keyed by the timestamp of the snapshot. It is immutable.
	byteCounts map[int64]int64
}

// measureIndex returns the sum of wire.Retention.ByteCount for each snapshot.
func (c *retainedSizeCache) measureIndex(source engine.Reader, descriptor *wire.RangeDescriptor, indexTimestamp int64) (map[int64]int64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime := time.Now()
	if c.lastGroup == descriptor.LastGroup && (c.indexTimestamp == indexTimestamp || startTime.Before(c.expiry)) {
		return c.byteCounts, nil
	}
	reader, byteCounts := mvcc.NewReader(source, 0), map[int64]int64{}
	for row := range reader.ScanRetainedIndex(mvcc.Span{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}) {
		byteCounts[row.Value.Retention.GetSnapshotTimestamp()] += row.Value.Retention.GetByteCount()
	}
	if reader.Err() == nil {
		c.indexTimestamp, c.lastGroup, c.byteCounts = indexTimestamp, descriptor.LastGroup, byteCounts
		c.expiry = time.Now().Add(measurementPauseFactor * time.Since(startTime))
	}
	return byteCounts, reader.Err()
}

// planRelease returns the task that marks the retained keys whose snapshot is gone, or nil if the range can have none.
// Each new leader repeats it once.
func (r *rangeServer) planRelease(descriptor *wire.RangeDescriptor) sweepTask {
	if r.GetState().NamedSnapshots.GetReleaseTimestamp() == r.maintenance.releaseTimestamp {
		return nil
	}
	snapshots := r.GetState().NamedSnapshots.CloneVT()
	return func(ctx context.Context) error {
		for span := (mvcc.Span{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}); ; {
			marks, err := buildReleaseMarks(r.store.engine, span, snapshots)
			if err != nil {
				return err
			}
			if len(marks) == 0 {
				r.maintenance.releaseTimestamp = snapshots.GetReleaseTimestamp()
				return nil
			}
			if err := r.commitMarks(ctx, marks); err != nil {
				return err
			}
			last := marks[len(marks)-1]
			span.FirstGroup, span.FirstKey = last.Group, newKeySpan(last.Group, last.Key).EndKey
		}
	}
}

// buildReleaseMarks returns one batch of operations for the first keys of span that none of snapshots retains.
func buildReleaseMarks(source engine.Reader, span mvcc.Span, snapshots *wire.RangeSnapshots) (marks []*wire.Operation, err error) {
	reader := mvcc.NewReader(source, 0)
	for row := range reader.ScanRetainedIndex(span) {
		if snapshots.FindSnapshot(row.Value.Retention.GetSnapshotTimestamp()) == nil {
			marks = append(marks, kvclient.Check(row.Group, row.Key).WithMark())
		}
		if len(marks) == kvclient.MaxBatchLength {
			break
		}
	}
	return marks, reader.Err()
}

func (r *rangeServer) commitMarks(ctx context.Context, marks []*wire.Operation) error {
	if err := r.store.paceTransactions(ctx, r.replica.GetDescriptor(), collectionTransactionCount); err != nil {
		return err
	}
	command := &wire.Command{Group: marks[0].Group, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{Operations: marks}}}
	result, err := r.proposeUntilUnlocked(ctx, command, nil)
	if err != nil {
		return fmt.Errorf("mark %d retained keys: %w", len(marks), err)
	}
	return kvclient.GetOutcomeError(result.Outcome)
}
