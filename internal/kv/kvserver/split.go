package kvserver

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// The split size of data ranges grows with the data until it reaches maxDataSplitBytes, so that a node
// holds about dataReplicasPerNode replicas. A large cluster has about dataReplicasPerCluster instead,
// because every node and every client may cache the routes of all ranges.
const (
	dataReplicasPerNode    = 2000
	dataReplicasPerCluster = 3 * 90_000
	maxDataSplitBytes      = 16 << 30
)

// A burst of writes to a new cluster would split every data range several times, and each split costs an election.
// A data range below minEagerSplitAge, or on a saturated node, may therefore grow to deferredSplitFactor times the
// configured size. It stays below the disk's capacity divided by minRangesPerDisk, so that moves can balance the disks.
const (
	minEagerSplitAge    = 5 * time.Minute
	deferredSplitFactor = 8
	minRangesPerDisk    = 64
)

// getDeferredSplitBytes returns 0 if the operator has asked for smaller ranges than the default.
func (s *Store) getDeferredSplitBytes() int64 {
	if s.splitBytes < DefaultSplitBytes {
		return 0
	}
	return min(deferredSplitFactor*s.splitBytes, int64(s.payloads.GetUsage().CapacityBytes/minRangesPerDisk))
}

// chooseDataSplitBytes returns the size at which the data range of descriptor splits now.
func (m *maintenanceState) chooseDataSplitBytes(descriptor *wire.RangeDescriptor, limits sweepLimits, now time.Time) int64 {
	if m.lastGroup != descriptor.LastGroup {
		m.lastGroup, m.boundsTime = descriptor.LastGroup, now
	}
	if limits.isSaturated || now.Sub(m.boundsTime) < minEagerSplitAge {
		return max(limits.dataSplitBytes, limits.deferredSplitBytes)
	}
	return limits.dataSplitBytes
}

func (s *Store) getDataSplitBytes() int64 {
	return max(s.splitBytes, computeDataSplitBytes(s.payloads.GetUsage().UsedBytes, s.getClusterSpace().UsedBytes))
}

func computeDataSplitBytes(nodeUsedBytes, clusterUsedBytes uint64) int64 {
	return int64(min(maxDataSplitBytes, max(nodeUsedBytes/dataReplicasPerNode, clusterUsedBytes/dataReplicasPerCluster)))
}

// planSplit returns the task that measures or splits the range, or nil.
func (r *rangeServer) planSplit(descriptor *wire.RangeDescriptor, limits sweepLimits) sweepTask {
	loadSplitGroup := r.load.advanceWindow(descriptor, r.replica.GetLeaderTerm(), r.store.clock.source.ReadMonotonic())
	threshold := r.store.splitBytes
	if wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() {
		threshold = r.maintenance.chooseDataSplitBytes(descriptor, limits, time.Now())
	}
	// Hashed ranges grow in step. Up to 25% of jitter keeps them from splitting together.
	threshold += threshold * int64(descriptor.RangeId%256) / 1024
	state := r.GetState()
	if state.IsSizeEstimated || state.SizeBytes > max(threshold, r.maintenance.unsplittableBytes*5/4) {
		return r.measureAndSplit
	}
	if loadSplitGroup != 0 {
		return func(ctx context.Context) error { return r.replica.Split(ctx, loadSplitGroup) }
	}
	return nil
}

// measureAndSplit scans the range. It corrects the size if the size is an estimate, and otherwise splits the range.
func (r *rangeServer) measureAndSplit(ctx context.Context) error {
	var descriptor *wire.RangeDescriptor
	var state *wire.RangeState
	var snapshot *engine.Snapshot
	err := r.replica.View(func(current *wire.RangeDescriptor) error {
		descriptor, state, snapshot = current, r.GetState().CloneVT(), r.store.engine.NewSnapshot()
		return nil
	})
	if err != nil {
		return err
	}
	finder := splitFinder{totalBytes: state.SizeBytes}
	reader := mvcc.NewReader(snapshot, 0)
	historyBytes := measureRows(reader, descriptor, finder.addRow)
	if err := errors.Join(reader.Err(), snapshot.Close()); err != nil {
		return err
	}
	switch {
	case state.IsSizeEstimated:
		correction := &wire.CorrectSizeCommand{
			Generation: descriptor.Generation, DifferenceBytes: finder.scannedBytes - state.SizeBytes, HistoryDifferenceBytes: historyBytes - state.HistoryBytes,
		}
		_, err = r.proposeCommand(ctx, &wire.Command{Group: descriptor.FirstGroup, Body: &wire.Command_CorrectSize{CorrectSize: correction}})
		return err
	case finder.splitGroup == 0:
		r.maintenance.unsplittableBytes = state.SizeBytes
		return nil
	default:
		r.maintenance.unsplittableBytes = 0
		return r.replica.Split(ctx, finder.splitGroup)
	}
}

// splitFinder chooses a boundary between the groups of a range, which it is given in order.
type splitFinder struct {
	totalBytes   int64
	scannedBytes int64
	lastGroup    uint64
	// splitGroup is the best boundary so far, or 0, and splitCost is its cost.
	splitGroup uint64
	splitCost  int64
}

func (f *splitFinder) addRow(group uint64, sizeBytes int64) {
	if f.scannedBytes > 0 && group != f.lastGroup {
		boundary := getAlignedBoundary(f.lastGroup, group)
		cost := max(f.scannedBytes, f.totalBytes-f.scannedBytes)
		// Separating related groups makes their transactions span ranges, so it must balance much better.
		if !isLocalityBoundary(boundary) {
			cost += f.totalBytes * 2 / 5
		}
		if f.splitGroup == 0 || cost < f.splitCost {
			f.splitGroup, f.splitCost = boundary, cost
		}
	}
	f.scannedBytes, f.lastGroup = f.scannedBytes+sizeBytes, group
}

// getAlignedBoundary returns the group in (lowGroup, highGroup] with the most trailing zero bits.
func getAlignedBoundary(lowGroup, highGroup uint64) uint64 {
	shift := bits.Len64(lowGroup^highGroup) - 1
	return highGroup >> shift << shift
}

func isLocalityBoundary(group uint64) bool {
	return bits.TrailingZeros64(group) >= wire.LocalityBits
}
