package kvserver

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// checkSpace refuses a transaction that adds data while a replica's disk is full.
// A follower cannot refuse a log entry, so its leader must. Every other
// transaction may use the reserve, so that deletion and its bookkeeping still work.
func (s *Store) checkSpace(descriptor *wire.RangeDescriptor, transaction *wire.Transaction) error {
	// The bytes of a checkpoint have been acknowledged.
	if !slices.ContainsFunc(transaction.Operations, needsSpace) || wire.FindCheckpoint(transaction.Operations) != nil {
		return nil
	}
	for _, replica := range descriptor.Replicas {
		if replica.NodeId == s.nodeID && s.payloads.GetUsage().AvailableBytes == 0 || replica.NodeId != s.nodeID && s.isPeerFull(replica.NodeId) {
			return fmt.Errorf("group %#x on node %016x: %w", transaction.AnchorGroup, replica.NodeId, payload.ErrNoSpace)
		}
	}
	return nil
}

func needsSpace(operation *wire.Operation) bool {
	write := operation.GetWriteExtent()
	return operation.NeedsSpace || operation.GetPut().GetPayload() != nil || len(write.GetExtent().GetData()) > 0 && write.Mode != wire.WriteExtent_REPLACE
}
