package kvserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// A follower cannot refuse a log entry for good, so its leader decides what the disks of a range can take:
//
//	transaction                      is admitted
//	-------------------------------  ---------------------------------------------------------------
//	adds data                        while each replica has space outside its reserve
//	asks for a delegation            with the grant only if each replica can withhold its space
//	checkpoint of a delegation       into that withheld space, and otherwise into half of the reserve
//	copies stored rows               into an eighth of the reserve, and otherwise if ending holds avoids the copies
//	splits an extent without a hold  slowly, also into the eighth beyond the quarter of backfill
//	any other, such as a deletion    always, at the rate of reservePacer
const (
	// spacePollInterval is the period in which a checkpoint measures exhausted disks.
	spacePollInterval = 100 * time.Millisecond
	// minorityTimeout is how long it waits for those of a minority.
	minorityTimeout = time.Second
)

// spaceAccount holds the claims on the disks that their free space does not show yet.
type spaceAccount struct {
	delegations delegationSpace
	// inlineBytes is the data of the transactions that the node has admitted and not yet applied.
	inlineBytes atomic.Int64
	// copiedBytes is the same for the stored data that transactions without any write again.
	copiedBytes atomic.Int64
	// checkpointLock is held by the one checkpoint that is using a reserve.
	checkpointLock chan struct{}
	// splitPacer limits the splits of admitSlowSplit, and pacer all transactions.
	pacer, splitPacer reservePacer
}

// findUsage is Config.FindPeerUsage for any node.
func (s *Store) findUsage(ctx context.Context, nodeID, requiredBytes uint64) (payload.Usage, bool) {
	if nodeID == s.nodeID {
		return s.payloads.GetUsage(), true
	}
	return s.findPeerUsage(ctx, nodeID, requiredBytes)
}

// findFullNode returns a live node of descriptor with at most byteCount bytes for rows, or 0.
func (s *Store) findFullNode(ctx context.Context, descriptor *wire.RangeDescriptor, byteCount int64) uint64 {
	for _, replica := range descriptor.Replicas {
		if usage, isKnown := s.findUsage(ctx, replica.NodeId, uint64(byteCount)); isKnown && usage.GetRowBytes() <= uint64(byteCount) {
			return replica.NodeId
		}
	}
	return 0
}

// findLeastRowBytes returns the space for rows of the fullest live node of descriptor, as last reported.
func (s *Store) findLeastRowBytes(ctx context.Context, descriptor *wire.RangeDescriptor) int64 {
	leastBytes := uint64(math.MaxInt64)
	for _, replica := range descriptor.Replicas {
		if usage, isKnown := s.findUsage(ctx, replica.NodeId, 0); isKnown {
			leastBytes = min(leastBytes, usage.GetRowBytes())
		}
	}
	return int64(leastBytes)
}

// admitTransaction returns payload.ErrNoSpace, or a function that must be called once transaction has applied or failed.
func (r *rangeServer) admitTransaction(ctx context.Context, descriptor *wire.RangeDescriptor, transaction *wire.Transaction) (release func(), err error) {
	s := r.store
	addsData := slices.ContainsFunc(transaction.Operations, needsSpace)
	// This wait precedes the estimate, because a hold may begin meanwhile.
	if !addsData {
		if err := s.paceTransactions(ctx, descriptor, 1); err != nil {
			return nil, err
		}
	}
	copies, err := r.estimateCopies(descriptor, transaction)
	if err != nil {
		return nil, err
	}
	isCheckpoint := wire.FindCheckpoint(transaction.Operations) != nil
	if !addsData {
		if isCheckpoint {
			copies.splitBytes = 0 // Its bytes are acknowledged, so it is never refused.
		}
		return r.admitCopies(ctx, descriptor, copies)
	}
	byteCount := copies.totalBytes
	for _, operation := range transaction.Operations {
		byteCount += int64(len(operation.GetWriteExtent().GetExtent().GetData()))
	}
	earlierBytes := s.space.inlineBytes.Add(byteCount) - byteCount
	releaseBytes := func() { s.space.inlineBytes.Add(-byteCount) }
	nodeID := s.findFullNode(ctx, descriptor, earlierBytes)
	if nodeID == 0 {
		if err := s.paceTransactions(ctx, descriptor, 1); err != nil {
			releaseBytes()
			return nil, err
		}
		return releaseBytes, nil
	}
	if releaseBytes(); isCheckpoint {
		return r.admitCheckpoint(ctx, descriptor)
	}
	return nil, fmt.Errorf("group %#x on node %016x: %w", transaction.AnchorGroup, nodeID, payload.ErrNoSpace)
}

func needsSpace(operation *wire.Operation) bool {
	write := operation.GetWriteExtent()
	return operation.NeedsSpace || operation.GetPut().GetPayload() != nil || len(write.GetExtent().GetData()) > 0 && write.Mode != wire.WriteExtent_REPLACE
}

// admitCheckpoint is for a range that is full. The bytes of a checkpoint are acknowledged, so it is never refused.
// Another program may have taken their space, however, and an engine without any space cannot even delete.
// They are safe in their log, so it waits while a majority has used half of its reserve. It waits briefly for a minority
// too, which would fall behind and then need the space for a snapshot. A leader among them hands over first.
func (r *rangeServer) admitCheckpoint(ctx context.Context, descriptor *wire.RangeDescriptor) (release func(), err error) {
	s := r.store
	defer slowlog.BeginStep().End(ctx, "wait for disk space")
	isExhausted := func(replica *wire.ReplicaDescriptor) bool {
		usage, _ := s.findUsage(ctx, replica.NodeId, 0)
		return usage.IsExhausted
	}
	hasReserve := func(replica *wire.ReplicaDescriptor) bool { return !isExhausted(replica) }
	for startTime := time.Now(); ; {
		select {
		case s.space.checkpointLock <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		release = func() { <-s.space.checkpointLock }
		isAdmitted := !slices.ContainsFunc(descriptor.Replicas, isExhausted) ||
			time.Since(startTime) >= minorityTimeout && descriptor.HasMajority(hasReserve)
		if isAdmitted && s.payloads.GetUsage().IsExhausted {
			for _, replica := range descriptor.Replicas {
				if hasReserve(replica) && r.replica.TransferLeadership(ctx, replica.NodeId) == nil {
					break
				}
			}
		}
		if isAdmitted && r.replica.IsLeader() {
			return release, nil
		}
		if release(); !r.replica.IsLeader() {
			return nil, replication.ErrNotLeader
		}
		if !clock.Sleep(ctx, spacePollInterval) {
			return nil, ctx.Err()
		}
	}
}
