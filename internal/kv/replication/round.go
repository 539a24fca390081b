package replication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Limits of one range.
const (
	maxAppendBytes   = 1 << 20
	maxInFlightBytes = 16 << 20
	maxInFlightCount = 256
	// maxApplyBatchBytes bounds the time for which an apply delays the next append.
	maxApplyBatchBytes = 256 << 10
)

const (
	noDeadline    = time.Duration(math.MaxInt64)
	minTimerDelay = time.Millisecond
	// unusedElectionTimeout is the smallest value that the library accepts.
	unusedElectionTimeout = 2
)

// process runs one round. Only a worker calls it.
func (r *Replica) process() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	inbox := r.mailbox.takeInbox(false)
	if err := catchCorruption(func() error { return r.runRound(&inbox) }); err != nil {
		r.host.stop(fmt.Errorf("range %x: %w", r.rangeID, err))
	}
	r.rejectRequests(inbox.proposals, inbox.read)
}

// catchCorruption returns the error of action, or the storage.ErrCorrupt with which
// the Raft library panics when it cannot read an entry. The caller stops the host.
func catchCorruption(action func() error) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			if err, _ = recovered.(error); !errors.Is(err, engine.ErrCorrupt) {
				panic(recovered)
			}
		}
	}()
	return action()
}

// runRound clears the requests in inbox that it admits.
func (r *Replica) runRound(inbox *inbox) error {
	if r.isShutDown {
		return nil
	}
	if inbox.isRemoved {
		return r.destroy()
	}
	if err := r.startRaft(); err != nil {
		return err
	}
	if inbox.hasTimerFired {
		r.timer.deadline = 0
	}
	if inbox.blocksSnapshot {
		r.follower.isLeaderSuspected = true
	}
	r.pendingWriteCount -= inbox.completedWriteCount
	for _, response := range inbox.localResponses {
		r.step(response)
	}
	for _, message := range inbox.messages {
		if err := r.receiveMessage(message); err != nil || r.isShutDown {
			return err
		}
	}
	r.gate.stepAdmitted()
	proposals, read := inbox.proposals, inbox.read
	inbox.proposals, inbox.read = nil, nil
	r.admitRequests(proposals, read)
	if err := r.drainReadyUntilInput(); err != nil || r.isShutDown {
		return err
	}

	maintain := r.follower.maintainFollower
	if r.leader != nil {
		maintain = r.leader.maintainLeader
	}
	deadline, err := maintain(r.host.readClock(), inbox.hasPeerChange)
	if err != nil {
		return err
	}
	r.timer.setDeadline(deadline)
	if err := r.drainReadyUntilInput(); err != nil || r.isShutDown {
		return err
	}
	return r.host.merger.createSuccessor(r)
}

// startRaft creates r.raft if it is nil. The library is never ticked, and its
// CheckQuorum is off: the liveness grants between nodes replace its timers and its vote lease.
func (r *Replica) startRaft() (err error) {
	if r.raft != nil {
		return nil
	}
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.replicaID,
		ElectionTick:              unusedElectionTimeout,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r.log, r},
		Applied:                   r.applier.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBatchBytes,
		MaxInflightMsgs:           maxInFlightCount,
		MaxInflightBytes:          maxInFlightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.host.logger, r.rangeID},
	})
	if err != nil {
		return err
	}
	r.observeRole()
	if promise := r.follower.promise; promise.term == r.hardState.Term && promise.leaderID != raft.None {
		// A split has initialized the replica after its leader's first append was rejected.
		r.acknowledgeCommitIndex(promise.leaderID, promise.term)
	}
	return nil
}

// acknowledgeCommitIndex tells a leader that plans a snapshot how far the log
// already reaches. Raft answers an append at index 0 with its commit index.
func (r *Replica) acknowledgeCommitIndex(leaderID, term uint64) {
	r.step(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &leaderID, To: new(r.replicaID), Term: &term})
}

func (r *Replica) step(message *raftpb.Message) {
	// The only error for these messages is a response from a replica that is no longer a member.
	_ = r.raft.Step(message)
	r.observeRole()
}

// stepTimerMessage injects what a tick of the library would.
func (r *Replica) stepTimerMessage(messageType raftpb.MessageType) {
	r.step(&raftpb.Message{Type: messageType.Enum(), From: new(raft.LocalAppendThread)})
}

// observeRole must follow each call that may change the role, the term or the leader.
func (r *Replica) observeRole() {
	previous := r.raftStatus
	r.raftStatus = r.raft.BasicStatus()
	if r.raftStatus.SoftState == previous.SoftState && r.raftStatus.GetTerm() == previous.GetTerm() {
		return
	}
	wasLeader := r.endLeadership()
	if r.raftStatus.RaftState == raft.StateLeader {
		r.beginLeadership()
	}
	r.setRoute(r.GetDescriptor())
	if wasLeader {
		r.scheduleRound()
	}
}

// drainReady performs the work that Raft has accumulated.
func (r *Replica) drainReady() error {
	for !r.isShutDown && r.raft.HasReady() {
		if err := r.handleReady(nil); err != nil {
			return err
		}
	}
	return nil
}

// drainReadyUntilInput leaves further applies to the next round once the mailbox has
// input. New entries then replicate while the earlier ones are applied.
func (r *Replica) drainReadyUntilInput() error {
	for !r.isShutDown && r.raft.HasReady() {
		if err := r.handleReady(nil); err != nil || r.mailbox.hasInput() {
			return err
		}
	}
	return nil
}

// handleReady relies on the order of the messages: the messages for other replicas come
// first, so a leader's appends travel while it syncs. offer is the snapshot that
// was just stepped, if any.
func (r *Replica) handleReady(offer *wire.RaftSnapshotOffer) error {
	// An error stops the host and leaves the rest of its Ready undone, so no other Ready may follow.
	if err := r.host.ctx.Err(); err != nil {
		return err
	}
	ready := r.raft.Ready()
	if r.leader != nil {
		r.leader.assignIndexes(ready.Entries)
		r.leader.confirmReads(ready.ReadStates)
	}
	// The library sends vote requests at once, and the votes of the others can then elect a candidate whose
	// term is not durable. After a crash it could win that term again, and write other entries with the same index and term.
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		var err error
		switch message.GetType() {
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		case raftpb.MsgStorageAppend:
			message.Responses = append(voteRequests, message.Responses...)
			err = r.writeLog(message, offer)
		case raftpb.MsgStorageApply:
			err = r.applier.applyEntries(message)
		case raftpb.MsgSnap:
			r.host.raftSnapshotSender.startSnapshot(r, message.GetTo())
		default:
			if l := r.leader; l != nil {
				if l.withholdCommitIndex(message, r.lease.getLeadership().isReady) {
					continue
				}
				l.trimRepeatedProbe(message)
				l.recordAppend(message)
			}
			if !r.sendRaftMessage(message) && message.GetType() == raftpb.MsgApp {
				r.raft.ReportUnreachable(message.GetTo())
			}
		}
		if err != nil {
			return err
		}
	}
	if r.leader != nil {
		r.leader.completeReads(r.applier.index)
	}
	return nil
}

// writeLog handles a MsgStorageAppend.
func (r *Replica) writeLog(message *raftpb.Message, offer *wire.RaftSnapshotOffer) error {
	if message.Term != nil {
		r.needsSync = r.needsSync || message.GetTerm() != r.hardState.Term || message.GetVote() != r.hardState.Vote
		r.hardState.Term, r.hardState.Vote, r.hardState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if message.Snapshot != nil {
		if err := r.host.raftSnapshotReceiver.installSnapshot(r, offer); err != nil {
			return fmt.Errorf("install snapshot: %w", err)
		}
	}
	write := logWrite{replica: r}
	for _, response := range message.Responses {
		if response.GetTo() == r.replicaID {
			write.localResponses = append(write.localResponses, response)
		} else if !r.follower.isRepeatedAcknowledgement(response) {
			r.election.observeResponse(response)
			write.remoteResponses = append(write.remoteResponses, r.convertToWire(response))
		}
	}
	switch {
	case len(message.Entries) > 0 || r.needsSync:
		r.needsSync = false
		write.counterValue = r.host.logWriter.counterValue.Add(1)
		r.hardState.WriteCounter = write.counterValue
		err := r.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
			return errors.Join(r.log.Append(batch, message.Entries), r.writeHardState(batch))
		})
		if err != nil {
			return err
		}
		write.logEnd = r.host.config.Engine.GetLogEnd()
	case len(write.localResponses) == 0 && len(write.remoteResponses) == 0:
		return nil
	case r.pendingWriteCount == 0:
		for _, response := range write.remoteResponses {
			r.host.sendMessage(response)
		}
		for _, response := range write.localResponses {
			r.step(response)
		}
		return nil
	}
	r.pendingWriteCount++
	r.host.logWriter.queue <- write
	return nil
}

func (r *Replica) writeHardState(batch *engine.Batch) error {
	return raftlog.WriteMessage(batch, encodeRecordKey(recordHardState, r.rangeID), &r.hardState)
}

// truncateLog needs no sync of the applied state: the engine's log orders the deletion after it.
func (r *Replica) truncateLog(index uint64) error {
	var err error
	if index > r.log.GetTruncatedIndex() && !r.LacksRows() {
		err = r.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return r.log.Truncate(batch, index) })
	}
	r.log.EvictEntries(r.applier.index)
	return err
}
