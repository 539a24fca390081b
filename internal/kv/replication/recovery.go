package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// soleReplicaID is the ID of the only member of a recovered range.
const soleReplicaID = 1

// recoveredRange is a range that Recover is about to create.
type recoveredRange struct {
	descriptor *wire.RangeDescriptor
	log        *raftlog.Log
	entries    []*raftpb.Entry
}

// GetPosition waits for the replica's current round, so a state machine must not call it.
func (r *Replica) GetPosition() *wire.ReplicaPosition {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lastIndex := r.log.GetLastIndex()
	lastTerm, _ := r.log.Term(lastIndex) // The last index and the truncated one always have a term.
	truncatedTerm, _ := r.log.Term(r.log.GetTruncatedIndex())
	return &wire.ReplicaPosition{
		NodeId: r.host.config.NodeID, Range: r.GetDescriptor(), LastTerm: lastTerm, LastIndex: lastIndex,
		LacksRows: r.LacksRows(), TruncatedTerm: truncatedTerm, TruncatedIndex: r.log.GetTruncatedIndex(),
	}
}

// Recover performs step durably and without consensus. The caller guarantees that no
// other range will ever serve the groups of step.Ranges. The log of each new range
// begins with the commands on metadata that the source has skipped, and then the commands that listCommands returns for it.
//
// The new ranges get new IDs, so that no message of a former member can reach them.
func (h *Host) Recover(step *wire.RecoveryStep, listCommands func(*wire.RangeDescriptor) ([][]byte, error)) error {
	if !h.isRunning() || !h.tasks.BeginTask() {
		return errHostNotRunning
	}
	defer h.tasks.EndTask()
	if step.Source == nil {
		ranges, err := h.buildRecoveredRanges(step, nil, listCommands)
		if err != nil {
			return err
		}
		return h.createEmptyRange(ranges)
	}
	return h.runWithExactReplica(step.Source, func(r *Replica) (err error) {
		var skippedCommands [][]byte
		if len(step.Ranges) > 0 && !wire.GetSpace(step.Source.FirstGroup).HoldsPayloads() {
			if skippedCommands, err = r.lostRows.listSkippedCommands(); err != nil {
				return h.stopOnError(err)
			}
		}
		ranges, err := h.buildRecoveredRanges(step, skippedCommands, listCommands)
		if err != nil {
			return err
		}
		return h.stopOnError(r.replaceWithRanges(ranges))
	})
}

// AccessRows calls access while the local replica has descriptor, and nothing else changes its rows. state is the encoded state of
// the state machine. lostRows is nil if the rows are complete. Otherwise no request uses them, and access may rewrite the rows that are lost.
func (h *Host) AccessRows(descriptor *wire.RangeDescriptor, access func(state []byte, lostRows *wire.LostRows) error) error {
	if !h.tasks.BeginTask() {
		return errHostNotRunning
	}
	defer h.tasks.EndTask()
	return h.runWithExactReplica(descriptor, func(r *Replica) error {
		lostRows, err := readLostRows(h.config.Engine, r.rangeID)
		if err != nil {
			return err
		}
		return catchCorruption(func() error { return access(r.applier.encodedState, lostRows) })
	})
}

// runWithExactReplica calls action with the mutex of the local replica held, if the replica has descriptor.
func (h *Host) runWithExactReplica(descriptor *wire.RangeDescriptor, action func(*Replica) error) error {
	r, _ := h.replicas.find(descriptor.GetRangeId(), 0)
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
	}
	if r == nil || r.isShutDown || !proto.Equal(r.GetDescriptor(), descriptor) {
		return fmt.Errorf("%w: the node has no replica of range %x with generation %d", ErrDescriptorChanged, descriptor.GetRangeId(), descriptor.GetGeneration())
	}
	return action(r)
}

func (h *Host) stopOnError(err error) error {
	if err != nil {
		h.stop(fmt.Errorf("recover a range: %w", err))
	}
	return err
}

func (h *Host) buildRecoveredRanges(step *wire.RecoveryStep, skippedCommands [][]byte, listCommands func(*wire.RangeDescriptor) ([][]byte, error)) (ranges []recoveredRange, err error) {
	for index, bounds := range step.Ranges {
		descriptor := &wire.RangeDescriptor{
			RangeId: randomid.GenerateSecure(idBitCount), FirstGroup: bounds.FirstGroup, LastGroup: bounds.LastGroup, Generation: bounds.Generation,
			Replicas: []*wire.ReplicaDescriptor{{ReplicaId: soleReplicaID, NodeId: h.config.NodeID}}, NextReplicaId: soleReplicaID + 1,
		}
		if bounds.FirstGroup > bounds.LastGroup || index > 0 && bounds.FirstGroup <= step.Ranges[index-1].LastGroup ||
			step.Source != nil && (!step.Source.ContainsGroup(bounds.FirstGroup) || !step.Source.ContainsGroup(bounds.LastGroup)) {
			return nil, fmt.Errorf("groups [%#x, %#x] are out of order or outside the source {%v}", bounds.FirstGroup, bounds.LastGroup, step.Source)
		}
		inheritSlots(descriptor, step.Source)
		commands, err := listCommands(descriptor)
		if err != nil {
			return nil, err
		}
		recovered := recoveredRange{descriptor: descriptor, log: h.logs.NewLog(descriptor.RangeId)}
		for offset, command := range slices.Concat(skippedCommands, commands) {
			entry, err := raftlog.NewEntry(&wire.RaftEntryHeader{}, command)
			if err != nil {
				return nil, err
			}
			entry.Term, entry.Index = new(uint64(initialTerm)), new(uint64(initialIndex+1+offset))
			recovered.entries = append(recovered.entries, entry)
		}
		ranges = append(ranges, recovered)
	}
	return ranges, nil
}

func (h *Host) createEmptyRange(ranges []recoveredRange) error {
	if len(ranges) != 1 {
		return fmt.Errorf("a step without a source has %d ranges, expected 1", len(ranges))
	}
	if err := h.replicas.reserve(ranges[0].descriptor); err != nil {
		return err
	}
	defer h.replicas.release(ranges[0].descriptor.RangeId)
	err := h.config.Engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error { return ranges[0].writeRecords(batch, nil) })
	if err == nil {
		err = h.startRecoveredRange(ranges[0], nil)
	}
	return h.stopOnError(err)
}

// replaceWithRanges syncs before it publishes a route, because a route that names a live voter prevents another recovery.
func (r *Replica) replaceWithRanges(ranges []recoveredRange) error {
	// A lost leader may have acknowledged any entry. The new ranges supersede the changes of the descriptor.
	if err := r.applier.applyStoredCommands(r.log.GetLastIndex()); err != nil {
		return err
	}
	if len(ranges) > 0 {
		if err := r.host.config.RowObserver.PrepareRecovery(r.GetDescriptor(), r.LacksRows()); err != nil {
			return err
		}
	}
	// Like a split, this has changed the rows without the state machine, and so may a lost table.
	discarded, state := listUncoveredBounds(r.GetDescriptor(), ranges), r.stateMachine.EncodeSplitState()
	err := r.replaceWithTombstone(engine.Sync, func(batch *engine.Batch) (err error) {
		for _, bounds := range discarded {
			err = errors.Join(err, r.host.deleteRows(batch, bounds))
		}
		for _, recovered := range ranges {
			err = errors.Join(err, recovered.writeRecords(batch, state))
		}
		return err
	})
	for _, recovered := range ranges {
		if err == nil {
			err = r.host.startRecoveredRange(recovered, state)
		}
	}
	return err
}

// listUncoveredBounds returns the intervals of source that are in none of ranges.
// They keep its members, because the node's slot names the fragments of their rows.
func listUncoveredBounds(source *wire.RangeDescriptor, ranges []recoveredRange) (uncovered []*wire.RangeDescriptor) {
	nextGroup := source.FirstGroup
	for _, recovered := range ranges {
		if firstGroup := recovered.descriptor.FirstGroup; firstGroup > nextGroup {
			uncovered = append(uncovered, &wire.RangeDescriptor{FirstGroup: nextGroup, LastGroup: firstGroup - 1, Replicas: source.Replicas})
		}
		if recovered.descriptor.LastGroup == math.MaxUint64 {
			return uncovered
		}
		nextGroup = recovered.descriptor.LastGroup + 1
	}
	if nextGroup <= source.LastGroup {
		uncovered = append(uncovered, &wire.RangeDescriptor{FirstGroup: nextGroup, LastGroup: source.LastGroup, Replicas: source.Replicas})
	}
	return uncovered
}

func (r recoveredRange) writeRecords(batch *engine.Batch, state []byte) error {
	return errors.Join(
		writeRangeState(batch, r.descriptor, initialIndex, state),
		r.log.Reset(batch, initialIndex, initialTerm),
		r.log.Append(batch, r.entries))
}

func (h *Host) startRecoveredRange(recovered recoveredRange, state []byte) error {
	stored := &storedReplica{descriptor: recovered.descriptor, applied: wire.RaftAppliedState{Index: initialIndex, State: state}}
	return h.loadReplica(recovered.descriptor.RangeId, stored, recovered.log)
}
