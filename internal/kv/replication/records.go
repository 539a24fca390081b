package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// A range begins as if the entry (initialIndex, initialTerm) had been applied
// and truncated, so an empty replica can only be initialized by a snapshot.
const (
	initialIndex = 1
	initialTerm  = 1
)

// recordKind is the second byte of a key in storage.TableReplica. The range ID follows.
type recordKind byte

const (
	// recordApplied is a wire.RaftAppliedState.
	recordApplied recordKind = 'a'
	// recordDescriptor is the wire.RangeDescriptor of an initialized replica.
	recordDescriptor recordKind = 'd'
	// recordHardState is a wire.RaftHardState. Splits never write it, so they preserve the term and the vote.
	recordHardState recordKind = 'h'
	// recordInstalling is empty. It exists while staged rows belong to the replica's state.
	recordInstalling recordKind = 'i'
	// recordLacksRows is a wire.LostRows. It exists from the loss of rows until a snapshot replaces them.
	recordLacksRows recordKind = 'l'
	// recordStagedRow continues with the key of a row of a snapshot.
	recordStagedRow recordKind = 's'
	// recordTombstone is a wire.RaftTombstone.
	recordTombstone recordKind = 't'

	recordKeyLength = 1 + 1 + 8
)

// bootstrapKey exists once Bootstrap has run.
const bootstrapKey = string(engine.TableNode) + "replication/bootstrap"

func encodeRecordKey(kind recordKind, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, recordKeyLength), byte(engine.TableReplica), byte(kind)), rangeID)
}

func writeAppliedState(batch *engine.Batch, rangeID, index uint64, state []byte) error {
	return raftlog.WriteMessage(batch, encodeRecordKey(recordApplied, rangeID), &wire.RaftAppliedState{Index: index, State: state})
}

// writeRangeState stores descriptor and state as the result of the entry at index.
func writeRangeState(batch *engine.Batch, descriptor *wire.RangeDescriptor, index uint64, state []byte) error {
	return errors.Join(
		raftlog.WriteMessage(batch, encodeRecordKey(recordDescriptor, descriptor.RangeId), descriptor),
		writeAppliedState(batch, descriptor.RangeId, index, state))
}

func hasKey(db *engine.Engine, key []byte) (bool, error) {
	_, closer, err := db.Get(key)
	if errors.Is(err, engine.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// Bootstrap durably creates the replicas that descriptors assign to nodeID. It
// runs before Open. Only the first successful call on an engine has an effect.
func Bootstrap(db *engine.Engine, nodeID uint64, descriptors []*wire.RangeDescriptor) error {
	if isDone, err := hasKey(db, []byte(bootstrapKey)); isDone || err != nil {
		return err
	}
	return db.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
		for _, descriptor := range descriptors {
			if err := validateDescriptor(descriptor); err != nil {
				return err
			}
			if descriptor.FindReplica(nodeID) == nil {
				continue
			}
			err := errors.Join(
				writeRangeState(batch, descriptor, initialIndex, nil),
				raftlog.WriteTruncatedState(batch, descriptor.RangeId, initialIndex, initialTerm))
			if err != nil {
				return err
			}
		}
		return batch.Set([]byte(bootstrapKey), nil)
	})
}

// storedReplica collects the records of one range.
type storedReplica struct {
	descriptor    *wire.RangeDescriptor
	applied       wire.RaftAppliedState
	hardState     wire.RaftHardState
	tombstone     wire.RaftTombstone
	isInstalling  bool
	hasStagedRows bool
	lacksRows     bool
}

func readReplicaRecords(db *engine.Engine) (map[uint64]*storedReplica, error) {
	records := map[uint64]*storedReplica{}
	start, end := []byte{byte(engine.TableReplica)}, []byte{byte(engine.TableReplica) + 1}
	return records, raftlog.ScanRows(db, start, end, func(key, value []byte) (bool, error) {
		if len(key) < recordKeyLength {
			return false, fmt.Errorf("replica key %x is shorter than %d bytes", key, recordKeyLength)
		}
		rangeID := binary.BigEndian.Uint64(key[2:])
		if records[rangeID] == nil {
			records[rangeID] = &storedReplica{}
		}
		switch stored := records[rangeID]; recordKind(key[1]) {
		case recordApplied:
			return true, stored.applied.UnmarshalVT(value)
		case recordDescriptor:
			stored.descriptor = &wire.RangeDescriptor{}
			return true, stored.descriptor.UnmarshalVT(value)
		case recordHardState:
			return true, stored.hardState.UnmarshalVT(value)
		case recordInstalling:
			stored.isInstalling = true
		case recordLacksRows:
			stored.lacksRows = true
		case recordStagedRow:
			stored.hasStagedRows = true
		case recordTombstone:
			return true, stored.tombstone.UnmarshalVT(value)
		default:
			return false, fmt.Errorf("replica key %x has the unknown kind %q", key, key[1])
		}
		return true, nil
	})
}

// loadRecords creates the peers and the replicas that the engine holds.
func (h *Host) loadRecords(records map[uint64]*storedReplica) error {
	if err := h.diskVerifier.loadPeerCounters(); err != nil {
		return err
	}
	logs, err := h.logs.LoadLogs()
	if err != nil {
		return err
	}
	for rangeID, stored := range records {
		if err := h.loadReplica(rangeID, stored, logs[rangeID]); err != nil {
			return fmt.Errorf("range %x: %w", rangeID, err)
		}
	}
	return nil
}

func (h *Host) loadReplica(rangeID uint64, stored *storedReplica, log *raftlog.Log) error {
	if nextReplicaID := stored.tombstone.NextReplicaId; nextReplicaID != 0 {
		h.replicas.tombstones[rangeID] = nextReplicaID
	}
	if stored.isInstalling || stored.hasStagedRows {
		var installed *wire.RangeDescriptor
		if stored.isInstalling {
			installed = stored.descriptor
		}
		if err := h.raftSnapshotReceiver.drainStagedRows(rangeID, installed); err != nil {
			return err
		}
	}
	replicaID := stored.hardState.ReplicaId
	if stored.descriptor != nil {
		member := stored.descriptor.FindReplica(h.config.NodeID)
		if member == nil || log == nil {
			return fmt.Errorf("replica has no log, or node %x is not a member of %v", h.config.NodeID, stored.descriptor)
		}
		replicaID = member.ReplicaId
	}
	if replicaID == 0 {
		return nil
	}
	r := h.replicas.findOrCreate(h, rangeID, replicaID)
	if r == nil {
		return fmt.Errorf("replica %d is below the tombstone", replicaID)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hardState.Term, r.hardState.Vote, r.hardState.Commit = stored.hardState.Term, stored.hardState.Vote, stored.hardState.Commit
	if stored.descriptor == nil {
		return nil
	}
	if err := h.markSkippedEntries(rangeID, stored, log.GetTruncatedIndex()); err != nil {
		return err
	}
	r.log = log
	r.lostRows.lacksRows.Store(stored.lacksRows)
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	campaignsFirst := stored.descriptor.Replicas[0].ReplicaId == replicaID
	return r.initialize(stored.descriptor, stored.applied.Index, stored.applied.State, campaignsFirst)
}
