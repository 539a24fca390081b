package replication

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const maxGateLength = 1024

// appendGate holds the appends that wait for admission by the engine. It requires Replica.mutex.
type appendGate struct {
	replica *Replica
	// queue is in arrival order.
	queue []*gatedAppend
}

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
func (g *appendGate) receiveAppend(message *wire.RaftMessage) {
	r := g.replica
	if r.GetDescriptor() == nil || message.Term < r.raftStatus.GetTerm() {
		// Raft rejects the message. Without its entries it cannot append one by mistake.
		message.Entries = nil
		r.step(convertFromWire(message))
		return
	}
	if len(g.queue) > 0 {
		last := g.queue[len(g.queue)-1].message
		if last.Term < message.Term {
			g.removeAll()
		} else if message.Index < last.Index+uint64(len(last.Entries)) || len(g.queue) >= maxGateLength {
			return
		}
	}
	if r.host.gatedBytes.Load() > maxGatedBytes && measureEntries(message) > 0 && (len(g.queue) > 0 || getPriority(message) == engine.Background) {
		return // The leader repeats it.
	}
	if r.space.refuseAppend(message) {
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
	g.queue = append(g.queue, gated)
	g.stepAdmitted()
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

// stepAdmitted steps the appends at the front that are admitted.
func (g *appendGate) stepAdmitted() {
	r := g.replica
	for len(g.queue) > 0 {
		message := g.queue[0].message
		// Raft appends nothing from a message of an old term or below the commit index.
		isObsolete := message.Term < r.raftStatus.GetTerm() || message.Index < r.raftStatus.GetCommit()
		if !isObsolete && !g.pollAdmission(g.queue[0]) {
			return
		}
		g.removeFirst()
		r.step(convertFromWire(message))
	}
}

// pollAdmission reports whether gated is admitted, and otherwise schedules a round for when it is.
func (g *appendGate) pollAdmission(gated *gatedAppend) bool {
	if gated.admitted != nil {
		return isClosed(gated.admitted)
	}
	h, priority := g.replica.host, getPriority(gated.message)
	if h.config.Engine.TryAdmit(priority, gated.entryBytes) {
		return true
	}
	ctx, cancel := context.WithCancel(h.ctx)
	gated.admitted, gated.cancel = make(chan struct{}), cancel
	h.tasks.StartTask(func() {
		if h.config.Engine.Admit(ctx, priority, gated.entryBytes) == nil {
			close(gated.admitted)
			g.replica.scheduleRound()
		}
	})
	return false
}

func (g *appendGate) removeFirst() {
	gated := g.queue[0]
	g.queue[0], g.queue = nil, g.queue[1:]
	g.replica.host.gatedBytes.Add(-int64(gated.entryBytes))
	if gated.cancel != nil {
		gated.cancel()
	}
}

func (g *appendGate) removeAll() {
	for len(g.queue) > 0 {
		g.removeFirst()
	}
}
