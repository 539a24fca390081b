package replication

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

var errHostNotRunning = errors.New("replication is not running on this node")

// snapshotBytesPerSecond limits the rows that a node receives through snapshots.
const snapshotBytesPerSecond = 256 << 20

// serialSnapshotDuration is how long a node receives one snapshot at a time after
// one has lacked space. Several that each fit would otherwise keep refusing each other.
const serialSnapshotDuration = time.Minute

// raftSnapshotReceiver stages and installs the snapshots of all replicas of a node.
type raftSnapshotReceiver struct {
	host    *Host
	slots   *semaphore.Weighted
	limiter *rate.Limiter
	// stagedBytes is the size of the snapshots that are neither installed nor discarded yet.
	stagedBytes atomic.Int64
	// refusalTime is when a snapshot last lacked space, or nil.
	refusalTime atomic.Pointer[time.Time]
}

func newRaftSnapshotReceiver(host *Host) *raftSnapshotReceiver {
	return &raftSnapshotReceiver{host: host, slots: semaphore.NewWeighted(maxSnapshotCount), limiter: rate.NewLimiter(snapshotBytesPerSecond, rpc.MaxMessageBytes)}
}

// handleSnapshotOffer stages a snapshot beside the replica's state, which stays
// intact and keeps voting, and then lets Raft decide whether to install it.
func (s *raftSnapshotReceiver) handleSnapshotOffer(ctx context.Context, offer *wire.RaftSnapshotOffer, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := s.validateOffer(offer.Message); err != nil {
		return nil, nil, err
	}
	if !s.host.isRunning() || !s.host.getPeer(offer.Message.FromNodeId).hasConfirmedDisk.Load() || !s.host.tasks.BeginTask() {
		return nil, nil, errHostNotRunning
	}
	defer s.host.tasks.EndTask()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.host.ctx, cancel)()
	return nil, nil, s.receiveSnapshot(ctx, offer)
}

func (s *raftSnapshotReceiver) validateOffer(message *wire.RaftMessage) error {
	if err := errors.Join(validateAddressing(message), validateDescriptor(message.GetRange()), wire.CheckKnown(message.GetRange())); err != nil {
		return err
	}
	member := message.Range.FindReplica(s.host.config.NodeID)
	if message.ToNodeId != s.host.config.NodeID || message.Range.RangeId != message.RangeId || member.GetReplicaId() != message.ToReplicaId {
		return fmt.Errorf("snapshot for replica %d of range %x on node %x reached node %x with the descriptor {%v}",
			message.ToReplicaId, message.RangeId, message.ToNodeId, s.host.config.NodeID, message.Range)
	}
	if message.Index < initialIndex || message.LogTerm < initialTerm || message.Term < message.LogTerm {
		return fmt.Errorf("snapshot has the invalid index %d, log_term %d or term %d", message.Index, message.LogTerm, message.Term)
	}
	return nil
}

func (s *raftSnapshotReceiver) receiveSnapshot(ctx context.Context, offer *wire.RaftSnapshotOffer) error {
	message := offer.Message
	slotCount := int64(1)
	if refusalTime := s.refusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < serialSnapshotDuration {
		slotCount = maxSnapshotCount
	}
	if err := s.slots.Acquire(ctx, slotCount); err != nil {
		return err
	}
	defer s.slots.Release(slotCount)
	if err := s.host.replicas.reserve(message.Range); err != nil {
		return err
	}
	defer s.host.replicas.release(message.RangeId)

	var isNeeded bool
	err := s.runWithReplica(message, func(r *Replica) error {
		// A split or an earlier snapshot may have brought the log within the leader's.
		if isNeeded = r.raftStatus.GetCommit() < message.TruncatedIndex || r.LacksRows(); !isNeeded {
			r.follower.observeLeader(message)
			r.acknowledgeCommitIndex(message.FromReplicaId, message.Term)
		}
		return nil
	})
	if err != nil || !isNeeded {
		return err
	}
	var byteCount int64
	defer func() { s.stagedBytes.Add(-byteCount) }()
	if err = s.stageSnapshot(ctx, offer, &byteCount); err == nil {
		err = s.host.merger.runWithMergedReplicas(message.Range, func() error {
			return s.runWithReplica(message, func(r *Replica) error { return s.stepSnapshot(r, offer) })
		})
	}
	if s.host.ctx.Err() != nil {
		return errHostNotRunning // The next start completes or discards the staged rows.
	}
	if drainErr := s.drainStagedRows(message.RangeId, nil); drainErr != nil {
		s.host.stop(fmt.Errorf("discard the staged snapshot of range %x: %w", message.RangeId, drainErr))
	}
	return err
}

// runWithReplica calls action with the receiver of message locked. An error of action stops the host.
func (s *raftSnapshotReceiver) runWithReplica(message *wire.RaftMessage, action func(*Replica) error) error {
	r := s.host.lockReplica(message.RangeId, message.ToReplicaId)
	if r == nil {
		return fmt.Errorf("%w: replica %d of range %x", ErrReplicaRemoved, message.ToReplicaId, message.RangeId)
	}
	defer r.mutex.Unlock()
	defer r.scheduleRound()
	if message.Term < r.hardState.Term {
		return fmt.Errorf("snapshot of term %d reached a replica in term %d", message.Term, r.hardState.Term)
	}
	r.rememberSender(message.FromReplicaId, message.FromNodeId)
	err := r.startRaft()
	if err == nil {
		err = catchCorruption(func() error { return action(r) })
	}
	if err != nil {
		s.host.stop(fmt.Errorf("range %x: %w", r.rangeID, err))
	}
	return err
}

func (s *raftSnapshotReceiver) stepSnapshot(r *Replica, offer *wire.RaftSnapshotOffer) error {
	if err := r.drainReady(); err != nil || r.isShutDown {
		return err
	}
	r.follower.observeLeader(offer.Message)
	message := convertFromWire(offer.Message)
	message.Type = raftpb.MsgSnap.Enum()
	message.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: buildConfState(offer.Message.Range),
		Index:     message.Index,
		Term:      message.LogTerm,
	}}
	r.step(message)
	if err := r.handleReady(offer); err != nil {
		return err
	}
	if err := r.drainReady(); err != nil {
		return err
	}
	return r.lostRows.restoreRows(offer)
}

// installSnapshot replaces the state and the log.
func (s *raftSnapshotReceiver) installSnapshot(r *Replica, offer *wire.RaftSnapshotOffer) error {
	return s.installRows(r, offer, func(batch *engine.Batch) error {
		return errors.Join(r.log.Reset(batch, offer.Message.Index, offer.Message.LogTerm), r.writeHardState(batch))
	})
}

// installRows replaces the state, and the replicas that have missed a merge, by the staged rows.
// The first batch is the commit point: after a crash, the next start moves the remaining rows.
func (s *raftSnapshotReceiver) installRows(r *Replica, offer *wire.RaftSnapshotOffer, writeRaftState func(*engine.Batch) error) error {
	message := offer.Message
	merged := s.host.replicas.listOverlapping(message.Range) // runWithMergedReplicas has locked them.
	if merged.shutDown(); len(merged) > 0 {
		s.host.logger.Debug("a snapshot replaces replicas that have missed a merge", "range_id", r.rangeID)
	}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	err := s.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return errors.Join(
			s.host.deleteRows(batch, r.GetDescriptor()),
			merged.deleteRows(batch),
			merged.writeTombstones(batch),
			writeRaftState(batch),
			writeLacksRows(batch, r.rangeID, false),
			writeRangeState(batch, message.Range, message.Index, offer.State),
			batch.Set(encodeRecordKey(recordInstalling, r.rangeID), nil))
	})
	if err != nil {
		return err
	}
	if err := s.drainStagedRows(r.rangeID, message.Range); err != nil {
		return err
	}
	defer merged.unregister()
	r.needsSync = true
	r.lostRows.lacksRows.Store(false)
	s.host.logger.Debug("installed snapshot", "range_id", r.rangeID, "index", message.Index)
	return r.loadState(message.Range, message.Index, offer.State)
}
