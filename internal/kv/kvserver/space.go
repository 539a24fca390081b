package kvserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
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
//	any other, such as a deletion    always, at the rate of reservePacer
const (
	// recordSpaceFactor is the space that each replica of an inode withholds for a byte that its holder may buffer. Those
	// are acknowledged, and may all be committed inline: to the write-ahead log, a table and its compaction.
	recordSpaceFactor = 3
	// grantSpaceFactor keeps the withheld space a small part of the available space. That allows
	// for the concurrent grants of other leaders, and for nodes that share a disk.
	grantSpaceFactor = 4
	// spacePollInterval is the period in which a checkpoint measures exhausted disks.
	spacePollInterval = 100 * time.Millisecond
	// minorityTimeout is how long it waits for those of a minority.
	minorityTimeout = time.Second
)

// delegationTally counts delegations, and the space that they need. The zero value is empty.
type delegationTally struct {
	countsByClient map[uint64]int64
	spaceBytes     int64
}

// computeAddedBytes returns the space that one more delegation of clientID needs. The holders of a client share one buffer.
func (t *delegationTally) computeAddedBytes(clientID uint64) int64 {
	return recordSpaceFactor * min(wire.MaxHolderBytes, max(wire.MaxClientRecordBytes-t.countsByClient[clientID]*wire.MaxHolderBytes, 0))
}

func (t *delegationTally) addDelegation(clientID uint64) {
	if t.spaceBytes += t.computeAddedBytes(clientID); t.countsByClient == nil {
		t.countsByClient = map[uint64]int64{}
	}
	t.countsByClient[clientID]++
}

// spaceAccount holds the claims on the disks that their free space does not show yet.
type spaceAccount struct {
	// mutex guards the next two fields.
	mutex sync.Mutex
	// delegations is the last count over the node's replicas, plus the node's grants since then.
	delegations delegationTally
	// grantClientIDs holds the client of each grant since that count began.
	grantClientIDs []uint64
	// inlineBytes is the data of the transactions that the node has admitted and not yet applied.
	inlineBytes atomic.Int64
	// copiedBytes is the same for the stored data that transactions without any write again.
	copiedBytes atomic.Int64
	// checkpointLock is held by the one checkpoint that is using a reserve.
	checkpointLock chan struct{}
	pacer          reservePacer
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

// admitDelegation reports whether the replicas of descriptor can withhold the space of grant.
// The tally of this node stands for those of the others, whose available bytes exclude their own.
func (s *Store) admitDelegation(ctx context.Context, descriptor *wire.RangeDescriptor, grant *wire.Delegation) bool {
	account, clientID, availableBytes := &s.space, grant.GetID().SenderId, s.findLeastRowBytes(ctx, descriptor)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if availableBytes <= grantSpaceFactor*(account.delegations.spaceBytes+account.delegations.computeAddedBytes(clientID)) {
		return false
	}
	account.delegations.addDelegation(clientID)
	account.grantClientIDs = append(account.grantClientIDs, clientID)
	return true
}

// canKeepDelegations is false well before the replicas of descriptor are full, so that
// the holders have returned the withheld space by the time that other writes need it.
func (s *Store) canKeepDelegations(ctx context.Context, descriptor *wire.RangeDescriptor) bool {
	availableBytes := s.findLeastRowBytes(ctx, descriptor)
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return availableBytes > grantSpaceFactor/2*max(s.space.delegations.spaceBytes, recordSpaceFactor*wire.MaxHolderBytes)
}

// countDelegations withholds the space of the delegations in the node's replicas.
func (s *Store) countDelegations() {
	account := &s.space
	account.mutex.Lock()
	account.grantClientIDs = nil
	account.mutex.Unlock()
	var tally delegationTally
	for _, replica := range s.host.ListReplicas() {
		// A replica that cannot be read applies no checkpoint.
		_ = replica.View(func(*wire.RangeDescriptor) error {
			for row := range getRangeServer(replica).ListDelegations() {
				tally.addDelegation(row.Delegation.GetID().SenderId)
			}
			return nil
		})
	}
	s.payloads.SetPromisedBytes(tally.spaceBytes)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	for _, clientID := range account.grantClientIDs {
		tally.addDelegation(clientID)
	}
	account.delegations = tally
}
