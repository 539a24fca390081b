package replication

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const maxGateLength = 1024

// gatedAppend is a MsgApp that Raft sees only once the engine has admitted its entries. The
// gate is in front of Raft, not between Raft and the disk, so votes and heartbeats never wait.
type gatedAppend struct {
	message    *wire.RaftMessage
	entryBytes int
	// admitted is nil unless the append has had to wait, and is closed at its admission. cancel ends that wait.
	admitted chan struct{}
	cancel   context.CancelFunc
}

// receiveAppend passes a MsgApp to Raft, through the gate if necessary.
func (r *Replica) receiveAppend(message *wire.RaftMessage) {
	if r.GetDescriptor() == nil || message.Term < r.raftStatus.GetTerm() {
		// Raft rejects the message. Without its entries it cannot append one by mistake.
		message.Entries = nil
		r.step(convertFromWire(message))
		return
	}
	if len(r.gate) > 0 {
		last := r.gate[len(r.gate)-1].message
		if last.Term < message.Term {
			r.clearGate()
		} else if message.Index < last.Index+uint64(len(last.Entries)) || len(r.gate) >= maxGateLength {
			return
		}
	}
	if r.host.gatedBytes.Load() > maxGatedBytes && measureEntries(message) > 0 && (len(r.gate) > 0 || getPriority(message) == engine.Background) {
		return // The leader repeats it.
	}
	if r.refuseForSpace(message) {
		return
	}
	for offset, entry := range message.Entries {
		// An entry of a later version is appended, and stops the node when it is applied.
		if _, _, err := raftlog.DecodeEntry(raftlog.ConvertFromWire(entry, message.Index+1+uint64(offset))); err != nil && !errors.Is(err, wire.ErrUnknownContent) {
			r.host.logger.Warn("dropped an invalid append", "range_id", r.rangeID, "from_node_id", message.FromNodeId, "error", err)
			return
		}
	}
	gated := &gatedAppend{message: message, entryBytes: measureEntries(message)}
	r.host.gatedBytes.Add(int64(gated.entryBytes))
	r.gate = append(r.gate, gated)
	r.advanceGate()
}

func measureEntries(message *wire.RaftMessage) (byteCount int) {
	for _, entry := range message.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

// getPriority is storage.Background for an append whose entries have been committed without this replica.
func getPriority(message *wire.RaftMessage) engine.Priority {
	if message.Index+uint64(len(message.Entries)) <= message.Commit {
		return engine.Background
	}
	return engine.Foreground
}

// advanceGate steps the appends at the front that are admitted.
func (r *Replica) advanceGate() {
	for len(r.gate) > 0 {
		message := r.gate[0].message
		// Raft appends nothing from a message of an old term or below the commit index.
		isObsolete := message.Term < r.raftStatus.GetTerm() || message.Index < r.raftStatus.GetCommit()
		if !isObsolete && !r.pollAdmission(r.gate[0]) {
			return
		}
		r.popGate()
		r.step(convertFromWire(message))
	}
}

// pollAdmission reports whether gated is admitted, and otherwise schedules a round for when it is.
func (r *Replica) pollAdmission(gated *gatedAppend) bool {
	if gated.admitted != nil {
		return isClosed(gated.admitted)
	}
	h, priority := r.host, getPriority(gated.message)
	if h.config.Engine.TryAdmit(priority, gated.entryBytes) {
		return true
	}
	ctx, cancel := context.WithCancel(h.ctx)
	gated.admitted, gated.cancel = make(chan struct{}), cancel
	h.tasks.StartTask(func() {
		if h.config.Engine.Admit(ctx, priority, gated.entryBytes) == nil {
			close(gated.admitted)
			r.scheduleRound()
		}
	})
	return false
}

func (r *Replica) popGate() {
	gated := r.gate[0]
	r.gate[0], r.gate = nil, r.gate[1:]
	r.host.gatedBytes.Add(-int64(gated.entryBytes))
	if gated.cancel != nil {
		gated.cancel()
	}
}

func (r *Replica) clearGate() {
	for len(r.gate) > 0 {
		r.popGate()
	}
}
