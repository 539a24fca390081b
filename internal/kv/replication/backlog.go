package replication

// All ranges share one connection to a peer for their appends. The peer has a backlog while
// one of those appends is overdue. Ranges with few bytes in flight then use a second connection.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// backlogMemory spans the time between two ticks of a leader.
	backlogMemory = 2 * leaderTickInterval
	// maxBypassBytes limits the unacknowledged entries of a range that bypasses a backlog.
	maxBypassBytes = 8 << 10
)

// methodBypassingAppend is methodLogMessage on a connection that carries neither the backlog nor the heartbeats.
var methodBypassingAppend = rpc.Method{ID: methodLogMessage.ID, Name: methodLogMessage.Name, Class: rpc.ClassRecord}

func (h *Host) hasBacklog(nodeID uint64) bool {
	endTime := time.Duration(h.getPeer(nodeID).backlogEndTime.Load())
	return endTime != 0 && h.readClock() < endTime
}

// detectBacklogs runs at each tick of a leader. It ignores the appends that an outage of the peer has delayed.
func (l *leaderState) detectBacklogs(now time.Duration) {
	for _, member := range l.replica.GetDescriptor().GetReplicas() {
		state := l.members[member.ReplicaId]
		if state == nil || len(state.sentAppends) == 0 || time.Since(state.sentAppends[0].sendTime) < clock.SlowTransferDuration {
			continue
		}
		if p := l.replica.host.getPeer(member.NodeId); p.state.Load().IsLive() && now >= time.Duration(p.recoveryEndTime.Load()) {
			p.backlogEndTime.Store(int64(now + backlogMemory))
		}
	}
}

// canBypassBacklog follows recordAppend. An append that overtakes another one is rejected, and both are repeated.
func (l *leaderState) canBypassBacklog(message *wire.RaftMessage) bool {
	if message.ToNodeId == 0 || getMessageType(message) != raftpb.MsgApp || !l.replica.host.hasBacklog(message.ToNodeId) {
		return false
	}
	byteCount := 0
	for _, sent := range l.getMember(message.ToReplicaId).sentAppends {
		byteCount += sent.byteCount
	}
	return byteCount <= maxBypassBytes
}
