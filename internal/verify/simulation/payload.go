package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// payloadCheckInterval is shorter than the time in which backfill would hide a lost part.
const payloadCheckInterval = 150 * time.Millisecond

// payloadVersion names a payload under one descriptor of its range.
type payloadVersion struct {
	id                  wire.PayloadID
	rangeID, generation uint64
}

// monitorPayloads runs until ctx ends.
func (s *simulation) monitorPayloads(ctx context.Context) {
	for clock.Sleep(ctx, payloadCheckInterval) && !s.t.Failed() {
		s.observeCoding()
		s.checkPayloadQuorums()
	}
}

// checkPayloadQuorums requires that every majority of a range's voters can restore each of its resolved
// intents. A history would show a violation only if further disks failed before the next backfill.
func (s *simulation) checkPayloadQuorums() {
	lackingNodeIDs := map[payloadVersion][]uint64{}
	for index := range s.cluster.CountNodes() {
		running := s.cluster.GetNode(index)
		if running == nil || running.GetStore() == nil || running.GetFailure() != nil || slices.Contains(s.faults.unreadableIndexes, index) {
			continue
		}
		nodeStore, nodeID, db := running.GetStore(), running.GetID(), running.GetEngine()
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			// A replica that is closed, removed or unreadable shows nothing.
			_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
				member := descriptor.FindReplica(nodeID)
				ids, err := listAbsentPayloads(db, nodeStore.GetPayloadServer().GetStore(), descriptor, member)
				// Damage and absent members together can let a move complete without a part. checkFilesystem requires its later return.
				if err != nil || s.faults.hasCorruptPayloads && (index == s.faults.victimIndex || !isInitialMember(descriptor, member)) {
					return err
				}
				for _, id := range ids {
					version := payloadVersion{id, descriptor.RangeId, descriptor.Generation}
					lackingNodeIDs[version] = append(lackingNodeIDs[version], nodeID)
					if !descriptor.HasWriteQuorum(func(member *wire.ReplicaDescriptor) bool {
						return !slices.Contains(lackingNodeIDs[version], member.NodeId)
					}) {
						s.reportViolation("durability", "the voters %x of range %x lack the resolved payload %x in generation %d",
							lackingNodeIDs[version], descriptor.RangeId, id, descriptor.Generation)
					}
				}
				return nil
			})
		}
	}
}

// isInitialMember is true only if member was added before its range could hold a payload.
func isInitialMember(descriptor *wire.RangeDescriptor, member *wire.ReplicaDescriptor) bool {
	return int(member.GetReplicaId()) <= max(gossip.ReplicaCount, descriptor.Code.GetFragmentCount())
}

// listAbsentPayloads returns the payloads of the unmarked keys of a range for which member, if it votes, lacks its part.
func listAbsentPayloads(db *engine.Engine, store *payload.Store, descriptor *wire.RangeDescriptor, member *wire.ReplicaDescriptor) (ids []wire.PayloadID, err error) {
	if member == nil || member.Role == wire.ReplicaDescriptor_LEARNER || !wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() {
		return nil, nil
	}
	start, end := engine.GetGroupSpan(engine.TableReference, descriptor.FirstGroup, descriptor.LastGroup)
	err = raftlog.ScanRows(db, start, end, func(holder, encoded []byte) (bool, error) {
		reference := &wire.PayloadReference{}
		if err := reference.UnmarshalVT(encoded); err != nil {
			return false, fmt.Errorf("decode the reference at key %x: %w", holder, err)
		}
		isStored, err := store.IsStored(reference.GetStoredPart(member.Slot))
		if err != nil || isStored {
			return true, err
		}
		if value := mvcc.NewReader(db, 0).Get(engine.DecodeKey(holder)); value != nil && !value.IsMarked {
			ids = append(ids, reference.GetID())
		}
		return true, nil
	})
	return ids, err
}
