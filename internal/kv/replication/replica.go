package replication

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Replica is this node's member of one range.
//
// A replica is uninitialized from its first message until a split or a snapshot
// gives it a descriptor. Until then it has an empty log, and can only vote.
type Replica struct {
	host      *Host
	rangeID   uint64
	replicaID uint64
	mailbox   mailbox
	// lease also publishes the descriptor, which changes under mutex and stateMutex.
	lease *leaderLease

	// stateMutex excludes views while the rows, the descriptor or the state machine change.
	stateMutex sync.RWMutex
	// stateMachine is set once, before the replica can be found.
	stateMachine StateMachine
	// isShutDown changes under mutex and stateMutex.
	isShutDown bool

	lostRows lostRowState
	space    spaceGuard
	// snapshotProgress is the progress of the last Raft snapshot that the replica has begun to send, or nil.
	snapshotProgress atomic.Pointer[clock.CallProgress]
	// slowProposalTime is the end of the last successful proposal that has taken clock.SlowTransferDuration, or nil.
	slowProposalTime atomic.Pointer[time.Time]

	// mutex guards the remaining fields. A worker holds it for a round.
	mutex sync.Mutex
	// raft is nil until the first round after the replica is created or initialized from the disk.
	raft *raft.RawNode
	// raftStatus is current after every call of observeRole.
	raftStatus raft.BasicStatus
	log        *raftlog.Log
	hardState  wire.RaftHardState
	applier    applier
	// pendingWriteCount is the number of submitted log writes whose responses have not been stepped.
	pendingWriteCount int
	// needsSync is true from a split or a snapshot until the next log write, which
	// must sync: the replica may not acknowledge a state that a crash would lose.
	needsSync bool
	// senderNodeIDs holds the nodes of the senders that the descriptor does not list.
	senderNodeIDs map[uint64]uint64
	gate          appendGate
	// leader is nil unless the replica leads.
	leader   *leaderState
	follower follower
	election election
	timer    roundTimer
}

func newReplica(host *Host, rangeID, replicaID uint64) *Replica {
	r := &Replica{host: host, rangeID: rangeID, replicaID: replicaID, lease: newLeaderLease(host), log: host.logs.NewLog(rangeID)}
	r.hardState.ReplicaId = replicaID
	r.mailbox.replica, r.lostRows.replica, r.space.replica = r, r, r
	r.applier.replica, r.gate.replica, r.follower.replica, r.election.replica = r, r, r, r
	r.timer = roundTimer{clock: host.config.Clock, mailbox: &r.mailbox}
	return r
}

// GetDescriptor returns the applied descriptor, which is immutable.
func (r *Replica) GetDescriptor() *wire.RangeDescriptor {
	return r.lease.getLeadership().route.Range
}

// GetRoute returns the descriptor, and the leader as far as the replica knows it.
func (r *Replica) GetRoute() *wire.Route {
	route := r.lease.getLeadership().route
	return &wire.Route{Range: route.Range, LeaderNodeId: route.LeaderNodeId, Term: route.Term}
}

// IsLeader reports whether the replica believes that it leads. It is a hint.
func (r *Replica) IsLeader() bool {
	return r.lease.getLeadership().isLeader() && r.host.ctx.Err() == nil
}

// GetLeaderTerm returns the term in which the replica believes that it leads, or 0.
func (r *Replica) GetLeaderTerm() uint64 {
	if current := r.lease.getLeadership(); current.isLeader() && r.host.ctx.Err() == nil {
		return current.route.Term
	}
	return 0
}

// WatchLeadership returns a channel that is closed at the next change of the role,
// the lease or the descriptor. Even an idle leader steps down once it loses its quorum.
func (r *Replica) WatchLeadership() <-chan struct{} {
	return r.lease.getLeadership().superseded
}

// DelegateLease returns the rest of the leader's lease, or 0. For that long from
// the call, on this node's monotonic clock, no other replica leads and the
// descriptor does not change, even if this replica steps down or its node
// restarts. Transfers, splits and membership changes wait meanwhile. It takes no lock.
func (r *Replica) DelegateLease() time.Duration {
	return r.lease.delegateRemainder()
}

// GetStateMachine returns what Config.NewStateMachine returned for the replica.
func (r *Replica) GetStateMachine() StateMachine {
	return r.stateMachine
}

// GetPeerAddresses returns the known addresses of the other members.
func (r *Replica) GetPeerAddresses() (addresses []string) {
	for _, member := range r.GetDescriptor().GetReplicas() {
		if address, isKnown := r.host.config.ResolveAddress(member.NodeId); isKnown && member.ReplicaId != r.replicaID {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findNodeID returns the node of the replica replicaID, or 0 if it is unknown.
func (r *Replica) findNodeID(replicaID uint64) uint64 {
	if member := findMember(r.GetDescriptor(), replicaID); member != nil {
		return member.NodeId
	}
	return r.senderNodeIDs[replicaID]
}

// setRoute publishes descriptor with the current term and leader. It requires mutex.
func (r *Replica) setRoute(descriptor *wire.RangeDescriptor) {
	leaderID, previous := r.raftStatus.Lead, r.lease.getLeadership().route
	leaderNodeID := cmp.Or(findMember(descriptor, leaderID).GetNodeId(), r.senderNodeIDs[leaderID])
	route := &wire.Route{Range: descriptor, LeaderNodeId: leaderNodeID, Term: r.raftStatus.GetTerm()}
	r.lease.updateLeadership(func(next *leadership) { next.route = route })
	hasChanged := route.Range != previous.Range || route.LeaderNodeId != previous.LeaderNodeId || route.Term != previous.Term
	if hasChanged && route.Range != nil && !r.isShutDown && r.host.config.OnRouteChange != nil {
		r.host.config.OnRouteChange(route)
	}
}

// setDescriptor requires mutex and stateMutex.
func (r *Replica) setDescriptor(descriptor *wire.RangeDescriptor) {
	r.host.updatePeers(r, r.GetDescriptor(), descriptor)
	r.senderNodeIDs = nil
	if promise := r.follower.promise; promise.leaderID != raft.None && findMember(descriptor, promise.leaderID) == nil {
		r.senderNodeIDs = map[uint64]uint64{promise.leaderID: promise.peer.nodeID}
	}
	r.setRoute(descriptor)
	if descriptor.IsFrozen() {
		r.host.merger.watchReplica(r, descriptor)
	}
}

func (r *Replica) rememberSender(replicaID, nodeID uint64) {
	if r.findNodeID(replicaID) == 0 {
		if r.senderNodeIDs == nil {
			r.senderNodeIDs = map[uint64]uint64{}
		}
		r.senderNodeIDs[replicaID] = nodeID
	}
}

// loadState adopts a state whose rows and records the engine holds. It requires mutex and stateMutex.
func (r *Replica) loadState(descriptor *wire.RangeDescriptor, appliedIndex uint64, state []byte) error {
	r.setDescriptor(descriptor)
	r.applier.index, r.applier.encodedState = appliedIndex, state
	if r.stateMachine == nil {
		r.stateMachine = r.host.config.NewStateMachine(r)
	}
	if err := r.stateMachine.Load(descriptor, state); err != nil {
		return err
	}
	r.host.replicas.addToIndex(r)
	return nil
}

// initialize is loadState for a start or a split, where Raft reads its state
// from r.log. Only a replica that campaignsFirst campaigns at once.
func (r *Replica) initialize(descriptor *wire.RangeDescriptor, appliedIndex uint64, state []byte, campaignsFirst bool) error {
	r.raft = nil
	r.hardState.Term = max(r.hardState.Term, initialTerm)
	r.hardState.Commit = max(r.hardState.Commit, appliedIndex)
	r.election.yieldsFirstAttempt = !campaignsFirst && r.hardState.Term == initialTerm
	r.election.isPreferred = campaignsFirst
	r.scheduleRound()
	return r.loadState(descriptor, appliedIndex, state)
}

// shutDown fails the requests of the replica and releases what it holds. It requires mutex.
func (r *Replica) shutDown() {
	r.stateMutex.Lock()
	r.isShutDown = true
	r.stateMutex.Unlock()
	r.endLeadership()
	r.raftStatus.Lead = raft.None
	r.setRoute(r.GetDescriptor())
	inbox := r.mailbox.takeInbox(true)
	r.rejectRequests(inbox.proposals, inbox.read)
	r.gate.removeAll()
	r.timer.stopTimer()
}

// raftStorage implements raft.Storage. Its methods run under the replica's mutex.
type raftStorage struct {
	*raftlog.Log
	replica *Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &s.replica.hardState
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}, buildConfState(s.replica.GetDescriptor()), nil
}

// Snapshot returns only an index. The sender captures the state later, at that index or a higher one.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.replica.applier.index)}}, nil
}
