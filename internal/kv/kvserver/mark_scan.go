package kvserver

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// markScanState lets ScanMarks skip a range that has not changed since a scan found no mark in it.
// Each cleared mark leaves a tombstone, which every scan would otherwise step over until its compaction.
type markScanState struct {
	// changeCount rises with each Load and Apply, under the replica's state lock.
	changeCount atomic.Uint64
	// unmarkedChangeCount is changeCount from before the last scan that found no mark.
	unmarkedChangeCount atomic.Uint64
}

func (s *markScanState) mayHaveMarks() bool {
	return s.changeCount.Load() != s.unmarkedChangeCount.Load()
}

// ScanMarks visits the marked keys of the ranges that this node leads, in key
// order, until visit returns false. The rows may be stale.
func (s *Store) ScanMarks(ctx context.Context, visit func(*wire.Row) bool) error {
	if !s.tasks.BeginTask() {
		return errClosed
	}
	defer s.tasks.EndTask()
	for _, replica := range s.host.ListReplicas() {
		if server := getRangeServer(replica); server.markScans.mayHaveMarks() && replica.IsLeader() {
			if isStopped, err := server.scanMarks(ctx, visit); isStopped || err != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
	}
	return ctx.Err()
}

// scanMarks reports whether visit or ctx has stopped the scan.
func (r *rangeServer) scanMarks(ctx context.Context, visit func(*wire.Row) bool) (isStopped bool, err error) {
	var changeCount uint64
	var span engine.Span
	// Within a view, the engine has the rows of every counted change.
	if hasRows := r.replica.View(func(descriptor *wire.RangeDescriptor) error {
		changeCount = r.markScans.changeCount.Load()
		span.Start, span.End = engine.GetGroupSpan(engine.TableMark, descriptor.FirstGroup, descriptor.LastGroup)
		return nil
	}) == nil; !hasRows {
		return false, nil
	}
	reader, hasMark := mvcc.NewReader(r.store.engine, 0), false
	for engineKey := range reader.ScanEngine(span.Start, span.End) {
		hasMark = true
		group, key := engine.DecodeKey(engineKey)
		value := reader.Get(group, key)
		r.adoptProxyRegistration(group, key, value)
		if isStopped = ctx.Err() != nil || value.GetIsMarked() && !visit(&wire.Row{Group: group, Key: slices.Clone(key), Value: value}); isStopped {
			break
		}
	}
	if !hasMark && reader.Err() == nil {
		r.markScans.unmarkedChangeCount.Store(changeCount)
	}
	return isStopped, reader.Err()
}
