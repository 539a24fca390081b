package simulation

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// payloadCheckInterval is shorter than the time in which backfill would hide a lost part.
const payloadCheckInterval = 150 * time.Millisecond

var corruptPartPattern = regexp.MustCompile(`msg="corrupt payload".* ([0-9a-f]{32}) `)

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

// observeCorruptPart reads one line of the log.
func (s *simulation) observeCorruptPart(line []byte) {
	if match := corruptPartPattern.FindSubmatch(line); match != nil && s.faults.hasCorruptPayloads && isLoggedByNode(line, s.faults.victimIndex) {
		id, _ := hex.DecodeString(string(match[1])) // The pattern admits only hexadecimal digits.
		s.faults.corruptPartIDs = append(s.faults.corruptPartIDs, wire.PayloadID(id))
	}
}

// isDamaged reports whether the victim has ever found damage in a part of reference.
func (s *simulation) isDamaged(reference *wire.PayloadReference) bool {
	for slot := range uint32(max(reference.Code.GetFragmentCount(), 1)) {
		if slices.Contains(s.faults.corruptPartIDs, reference.GetStoredPart(slot).GetID()) {
			return true
		}
	}
	return false
}

// findReadableNode returns nil unless the store of the node at index can be inspected.
func (s *simulation) findReadableNode(index int) *node.Node {
	running := s.cluster.GetNode(index)
	if running == nil || running.GetStore() == nil || running.GetFailure() != nil || slices.Contains(s.faults.unreadableIndexes, index) {
		return nil
	}
	return running
}

// absentPart is the part of a resolved payload that a voter lacks.
type absentPart struct {
	reference  *wire.PayloadReference
	descriptor *wire.RangeDescriptor
	member     *wire.ReplicaDescriptor
	nodeIndex  int
}

// checkPayloadQuorums requires that every majority of a range's voters can restore each of its resolved
// intents. A history would show a violation only if further disks failed before the next backfill.
func (s *simulation) checkPayloadQuorums() {
	lackingNodeIDs := map[payloadVersion][]uint64{}
	for _, absent := range s.listAbsentParts() {
		id, descriptor := absent.reference.GetID(), absent.descriptor
		// Damage to this very payload and absent members together can let a move complete without its part.
		if s.isDamaged(absent.reference) && !isInitialMember(descriptor, absent.member) {
			s.checkRetention(absent)
			continue
		}
		version := payloadVersion{id, descriptor.RangeId, descriptor.Generation}
		lackingNodeIDs[version] = append(lackingNodeIDs[version], absent.member.NodeId)
		if !descriptor.HasWriteQuorum(func(member *wire.ReplicaDescriptor) bool {
			return !slices.Contains(lackingNodeIDs[version], member.NodeId)
		}) {
			s.reportViolation("durability", "the voters %x of range %x lack the resolved payload %x in generation %d",
				lackingNodeIDs[version], descriptor.RangeId, id, descriptor.Generation)
		}
	}
}

// isInitialMember is true only if member was added before its range could hold a payload.
func isInitialMember(descriptor *wire.RangeDescriptor, member *wire.ReplicaDescriptor) bool {
	return int(member.GetReplicaId()) <= max(capacity.ReplicaCount, descriptor.Code.GetFragmentCount())
}

// checkRetention requires that a former member still has an undamaged fragment that its successor could not restore.
func (s *simulation) checkRetention(absent absentPart) {
	id := absent.reference.GetStoredPart(absent.member.Slot).GetID()
	if slices.Contains(s.faults.corruptPartIDs, id) || s.faults.lostNodeID != 0 {
		return
	}
	// The successor comes last, because the fragment may be freed as soon as it has that, or has lost the key.
	var store *payload.Store
	for offset, nodeCount := 1, s.cluster.CountNodes(); offset <= nodeCount; offset++ {
		running := s.findReadableNode((absent.nodeIndex + offset) % nodeCount)
		if running == nil {
			return
		}
		store = running.GetStore().GetPayloadServer().GetStore()
		if stored, err := store.FindReference(id); stored != nil || err != nil {
			return
		}
	}
	if hasKey, err := store.HasKey(id); hasKey && err == nil {
		s.reportViolation("durability", "no node has the fragment %x, which the voter %x of range %x lacks", id, absent.member.NodeId, absent.descriptor.RangeId)
	}
}

func (s *simulation) listAbsentParts() (parts []absentPart) {
	for index := range s.cluster.CountNodes() {
		running := s.findReadableNode(index)
		if running == nil {
			continue
		}
		nodeStore, nodeID, db := running.GetStore(), running.GetID(), running.GetEngine()
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			// A replica that is closed, removed or unreadable shows nothing.
			_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
				member := descriptor.FindReplica(nodeID)
				// The fault can occur during the scan.
				permitsDamage := func() bool { return index == s.faults.victimIndex && s.faults.hasCorruptPayloads }
				references, err := listAbsentPayloads(db, nodeStore.GetPayloadServer().GetStore(), descriptor, member, permitsDamage)
				if err != nil {
					return err
				}
				for _, reference := range references {
					parts = append(parts, absentPart{reference, descriptor, member, index})
				}
				return nil
			})
		}
	}
	return parts
}

// listAbsentPayloads returns the payloads of the unmarked keys of a range for which member, if it votes, lacks its part.
// A corrupt part counts as absent, unless permitsDamage.
func listAbsentPayloads(
	db *engine.Engine, store *payload.Store, descriptor *wire.RangeDescriptor, member *wire.ReplicaDescriptor, permitsDamage func() bool,
) (references []*wire.PayloadReference, err error) {
	if member == nil || member.Role == wire.ReplicaDescriptor_LEARNER || !wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() {
		return nil, nil
	}
	start, end := engine.GetGroupSpan(engine.TableReference, descriptor.FirstGroup, descriptor.LastGroup)
	err = raftlog.ScanRows(db, start, end, func(holder, encoded []byte) (bool, error) {
		reference := &wire.PayloadReference{}
		if err := reference.UnmarshalVT(encoded); err != nil {
			return false, fmt.Errorf("decode the reference at key %x: %w", holder, err)
		}
		part := reference.GetStoredPart(member.Slot)
		if isStored, err := store.IsStored(part); err != nil || isStored {
			return true, err
		}
		if corrupt, err := store.FindReference(part.GetID()); err != nil || corrupt != nil && permitsDamage() {
			return true, err
		}
		if value := mvcc.NewReader(db, 0).Get(engine.DecodeKey(holder)); value != nil && !value.IsMarked {
			references = append(references, reference)
		}
		return true, nil
	})
	return references, err
}
