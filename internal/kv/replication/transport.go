package replication

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	methodHeartbeat         = rpc.Method{ID: 16, Name: "replication.Heartbeat", Class: rpc.ClassControl, MinimumRole: certificate.RoleNode}
	methodControlMessage    = rpc.Method{ID: 17, Name: "replication.ControlMessage", Class: rpc.ClassControl, MinimumRole: certificate.RoleNode}
	methodLogMessage        = rpc.Method{ID: 18, Name: "replication.LogMessage", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
	methodOfferSnapshot     = rpc.Method{ID: 19, Name: "replication.OfferSnapshot", Class: rpc.ClassRequest, IsTransfer: true, MinimumRole: certificate.RoleNode}
	methodFetchSnapshotPage = rpc.Method{ID: 20, Name: "replication.FetchSnapshotPage", Class: rpc.ClassBulk, IsTransfer: true, MinimumRole: certificate.RoleNode}
)

// methodAppendResponse is methodLogMessage on the control connection, where it does not wait behind the appends of its sender's own ranges.
var methodAppendResponse = rpc.Method{ID: methodLogMessage.ID, Name: methodLogMessage.Name, Class: rpc.ClassControl}

// minBackgroundSendBytes is the size from which sending costs more than waking another goroutine.
const minBackgroundSendBytes = 8 << 10

// readIndexContextLength is the length of the context of a Raft heartbeat that has one.
const readIndexContextLength = 8

func getMessageType(message *wire.RaftMessage) raftpb.MessageType {
	return raftpb.MessageType(message.Type)
}

// sendMessage never blocks. It returns false if message was dropped.
func (h *Host) sendMessage(message *wire.RaftMessage) bool {
	return h.sendMessageWith((*rpc.Client).Send, selectMethod(message), message)
}

// sendRaftMessage leaves the encryption and the system call of a large append to
// another goroutine if earlier entries are in flight, whose apply would otherwise wait.
func (r *Replica) sendRaftMessage(message *raftpb.Message) bool {
	converted := r.convertToWire(message)
	if r.leader != nil && r.leader.canBypassBacklog(converted) {
		return r.host.sendMessageWith((*rpc.Client).Send, methodBypassingAppend, converted)
	}
	if converted.Index > r.applier.index && measureEntries(converted) >= minBackgroundSendBytes {
		return r.host.sendMessageWith((*rpc.Client).SendInBackground, methodLogMessage, converted)
	}
	return r.host.sendMessage(converted)
}

func (h *Host) sendMessageWith(send func(*rpc.Client, string, rpc.Method, rpc.Message) bool, method rpc.Method, message *wire.RaftMessage) bool {
	address, isKnown := h.config.ResolveAddress(message.ToNodeId)
	if !isKnown || !h.isRunning() || !h.getPeer(message.ToNodeId).hasConfirmedDisk.Load() {
		return false
	}
	message.SenderCounter = h.logWriter.durableCounter.Load()
	return send(h.config.Client, address, method, message)
}

func selectMethod(message *wire.RaftMessage) rpc.Method {
	switch getMessageType(message) {
	case raftpb.MsgApp, raftpb.MsgTimeoutNow:
		return methodLogMessage
	case raftpb.MsgAppResp:
		return methodAppendResponse
	default:
		return methodControlMessage
	}
}

// newReply returns a message of kind to the sender of message.
func newReply(message *wire.RaftMessage, kind wire.RaftMessage_Kind) *wire.RaftMessage {
	return &wire.RaftMessage{
		Kind:          kind,
		RangeId:       message.RangeId,
		FromNodeId:    message.ToNodeId,
		ToNodeId:      message.FromNodeId,
		FromReplicaId: message.ToReplicaId,
		ToReplicaId:   message.FromReplicaId,
	}
}

// receiveMessage runs on the reader of a connection.
func (h *Host) receiveMessage(message *wire.RaftMessage) {
	if message.ToNodeId != h.config.NodeID || h.ctx.Err() != nil {
		return
	}
	if err := validateMessage(message); err != nil {
		h.logger.Warn("dropped an invalid Raft message", "from_node_id", message.FromNodeId, "error", err)
		return
	}
	sender := h.getPeer(message.FromNodeId)
	if sender.observeCounter(message.SenderCounter); !sender.hasConfirmedDisk.Load() {
		return
	}
	replica, isRemoved := h.replicas.find(message.RangeId, message.ToReplicaId)
	if isRemoved {
		if message.Kind == wire.RaftMessage_PROBE {
			stepDown := newReply(message, wire.RaftMessage_STEP_DOWN)
			stepDown.Term = math.MaxUint64
			h.sendMessage(stepDown)
		}
		return
	}
	if replica == nil && message.Kind == wire.RaftMessage_RAFT {
		replica = h.replicas.findOrCreate(h, message.RangeId, message.ToReplicaId)
	}
	if replica != nil {
		replica.mailbox.postMessage(message)
	}
}

func validateAddressing(message *wire.RaftMessage) error {
	if message.GetRangeId() == 0 || !isValidReplicaID(message.FromReplicaId) || !isValidReplicaID(message.ToReplicaId) || message.FromReplicaId == message.ToReplicaId {
		return fmt.Errorf("range_id %x, from_replica_id %d or to_replica_id %d is invalid", message.GetRangeId(), message.GetFromReplicaId(), message.GetToReplicaId())
	}
	return nil
}

// validateMessage rejects what would make the Raft library panic.
func validateMessage(message *wire.RaftMessage) error {
	if err := validateAddressing(message); err != nil || message.Kind != wire.RaftMessage_RAFT {
		return err
	}
	switch messageType := getMessageType(message); messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgTimeoutNow, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if length := len(message.Context); length != 0 && length != readIndexContextLength {
			return fmt.Errorf("%v has a context of %d bytes, expected 0 or %d", messageType, length, readIndexContextLength)
		}
	default:
		return fmt.Errorf("type %v is not sent between replicas", messageType)
	}
	if message.Term == 0 {
		return fmt.Errorf("%v has term 0", getMessageType(message))
	}
	return nil
}

func convertFromWire(message *wire.RaftMessage) *raftpb.Message {
	converted := &raftpb.Message{
		Type:       getMessageType(message).Enum(),
		From:       &message.FromReplicaId,
		To:         &message.ToReplicaId,
		Term:       &message.Term,
		LogTerm:    &message.LogTerm,
		Index:      &message.Index,
		Commit:     &message.Commit,
		Reject:     &message.Reject,
		RejectHint: &message.RejectHint,
		Context:    message.Context,
		Entries:    make([]*raftpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		converted.Entries[i] = raftlog.ConvertFromWire(entry, message.Index+1+uint64(i))
	}
	return converted
}

// newMessage returns a message of kind to the replica replicaID.
func (r *Replica) newMessage(kind wire.RaftMessage_Kind, replicaID uint64) *wire.RaftMessage {
	return &wire.RaftMessage{
		Kind:          kind,
		RangeId:       r.rangeID,
		FromNodeId:    r.host.config.NodeID,
		ToNodeId:      r.findNodeID(replicaID),
		FromReplicaId: r.replicaID,
		ToReplicaId:   replicaID,
		LacksRows:     r.LacksRows(),
	}
}

func (r *Replica) convertToWire(message *raftpb.Message) *wire.RaftMessage {
	converted := r.newMessage(wire.RaftMessage_RAFT, message.GetTo())
	converted.Type = int32(message.GetType())
	converted.Term = message.GetTerm()
	converted.LogTerm = message.GetLogTerm()
	converted.Index = message.GetIndex()
	converted.Commit = message.GetCommit()
	converted.Reject = message.GetReject()
	converted.RejectHint = message.GetRejectHint()
	converted.Context = message.Context
	r.attachAppliedEntry(converted)
	converted.Entries = make([]*wire.RaftEntry, len(message.Entries))
	for i, entry := range message.Entries {
		converted.Entries[i] = raftlog.ConvertToWire(entry)
	}
	if r.leader != nil {
		converted.TruncatedIndex = r.log.GetTruncatedIndex()
		converted.IsLeaderIdle = message.GetType() == raftpb.MsgHeartbeat && r.leader.isIdle()
		if message.GetType() == raftpb.MsgTimeoutNow && message.GetTerm() == r.leader.term {
			converted.Handover = r.buildHandover(true)
		}
	} else if promise := r.follower.promise; promise.leaderID == converted.ToReplicaId && promise.term == converted.Term {
		converted.LivenessGrantId = promise.grantID
	}
	return converted
}

func (h *Host) callPeer(ctx context.Context, nodeID uint64, method rpc.Method, request, response rpc.Message) error {
	address, isKnown := h.config.ResolveAddress(nodeID)
	if !isKnown {
		return fmt.Errorf("node %x has no known address", nodeID)
	}
	attachment, err := h.config.Client.Call(ctx, address, method, request, response, nil)
	attachment.Release()
	return err
}
