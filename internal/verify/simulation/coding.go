package simulation

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/payloadserver"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// codingNodeCount is the number of nodes from which a cluster codes.
const codingNodeCount = 6

// The clients of one seed in relocatingSeedPeriod relocate every stripe.
const relocatingSeedPeriod = 3

// codingObservations outlasts the restarts of nodes.
type codingObservations struct {
	relocation content.Relocation
	// counters has an entry for each start of a node.
	counters map[*payloadserver.Server]*maintenance.Metrics
	// slotReplicaIDs holds the latest voter, by range ID and slot.
	slotReplicaIDs map[[2]uint64]uint64
	moveCount      int
}

func newCodingObservations() codingObservations {
	return codingObservations{counters: map[*payloadserver.Server]*maintenance.Metrics{}, slotReplicaIDs: map[[2]uint64]uint64{}}
}

func (s *simulation) observeCoding() {
	for index := range s.cluster.CountNodes() {
		running := s.cluster.GetNode(index)
		if running == nil || running.GetStore() == nil {
			continue
		}
		s.coding.counters[running.GetStore().GetPayloadServer()] = running.GetMaintenanceMetrics()
		for _, replica := range running.GetStore().GetHost().ListReplicas() {
			s.coding.observeSlots(replica.GetDescriptor())
		}
	}
}

func (o *codingObservations) observeSlots(descriptor *wire.RangeDescriptor) {
	for _, member := range descriptor.Replicas {
		slot := [2]uint64{descriptor.RangeId, uint64(member.Slot)}
		if descriptor.Code != nil && member.Role == wire.ReplicaDescriptor_VOTER && member.ReplicaId > o.slotReplicaIDs[slot] {
			if o.slotReplicaIDs[slot] != 0 {
				o.moveCount++
			}
			o.slotReplicaIDs[slot] = member.ReplicaId
		}
	}
}

// checkRecoding requires that a cluster with enough nodes codes what it has stored as copies.
func (s *simulation) checkRecoding() {
	if !s.scenario.ChecksRecoding || s.cluster.CountNodes() < codingNodeCount {
		return
	}
	ctx, store := context.Background(), s.cluster.NewClient()
	for _, inode := range s.inodes {
		s.retryUntilSuccess("recoding", repairTimeout, func() error {
			if !chunkclient.New(store).CanCode(ctx, schema.GetCodedGroup(inode, 0)) {
				return errors.New("the coded space accepts no chunk")
			}
			for piece, err := range content.ScanPieces(ctx, store.Read, inode) {
				if err != nil {
					return err
				}
				// Recoding cuts a piece at a multiple of the chunk size in the file.
				if wire.GetSpace(piece.Group) == wire.SpaceReplicated && piece.Length >= 2*content.MinCodedLength {
					return fmt.Errorf("inode %#x has %d replicated bytes at offset %d", inode, piece.Length, piece.Offset)
				}
			}
			return nil
		})
	}
	s.checkLiveness() // Its reads put the recoded bytes in the history.
}

// formatCodingCounts sums over all clients and nodes, those that have crashed included. The first five counts are bytes.
func (s *simulation) formatCodingCounts() string {
	var relocatedBytes, codedBytes, fallbackBytes, recodedBytes, evacuatedBytes int64
	var reconstructionCount uint64
	for _, fileSystem := range s.fileSystems {
		staged := fileSystem.GetStagedBytes()
		codedBytes, fallbackBytes = codedBytes+staged.Coded, fallbackBytes+staged.Fallback
		relocatedBytes += staged.Relocated
	}
	for server, metrics := range s.coding.counters {
		encoded, evacuated := metrics.GetRecodedBytes()
		recodedBytes, evacuatedBytes = recodedBytes+encoded, evacuatedBytes+evacuated
		reconstructionCount += server.GetStatistics().ReconstructionCount
	}
	return fmt.Sprintf("relocated=%d coded=%d fallback=%d recoded=%d evacuated=%d reconstructions=%d moves=%d",
		relocatedBytes, codedBytes, fallbackBytes, recodedBytes, evacuatedBytes, reconstructionCount, s.coding.moveCount)
}
