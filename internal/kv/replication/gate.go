package replication

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	maxGateLength = 1024
	// maxAcquiringCount is the number of appends at the front of a gate whose payloads are being acquired.
	maxAcquiringCount = 64
	// maxGatedPayloadBytes divides a large append, so that a follower that catches up acknowledges often.
	maxGatedPayloadBytes = 16 << 20
	// maxConcurrentAcquireCount applies to each call of acquirePayloads.
	maxConcurrentAcquireCount = 16
)

// acquireFunc is payload.Exchange.Acquire or payload.Exchange.Pull.
type acquireFunc func(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string) error

// acquirePayloads returns with all of references durable and pinned, or with an error and none pinned.
func (h *Host) acquirePayloads(ctx context.Context, references []*wire.PayloadReference, peerAddresses []string, acquire acquireFunc) error {
	if len(references) == 1 {
		return acquire(ctx, references[0], peerAddresses)
	}
	var mutex sync.Mutex
	var pinned []*wire.PayloadReference
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentAcquireCount)
	for _, reference := range references {
		group.Go(func() error {
			if err := acquire(ctx, reference, peerAddresses); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			pinned = append(pinned, reference)
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		h.unpinPayloads(pinned)
	}
	return err
}

func (h *Host) unpinPayloads(references []*wire.PayloadReference) {
	for _, reference := range references {
		h.config.Payloads.Unpin(reference)
	}
}

// gatedAppend is a MsgApp that Raft sees only once the engine has admitted its
// entries and its payloads are pinned. The gate is in front of Raft, not between
// Raft and the disk, so an append whose payloads are nowhere is simply dropped,
// and votes and heartbeats never wait.
type gatedAppend struct {
	message    *wire.RaftMessage
	payloads   []*wire.PayloadReference
	entryBytes int
	isAdmitted bool
	// acquired is nil before the acquisition starts, and closed when it has ended with err.
	acquired chan struct{}
	err      error
	// release ends the acquisition and unpins its payloads.
	release func()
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
	parts, err := divideAppend(message)
	if err != nil {
		r.host.logger.Warn("dropped an invalid append", "range_id", r.rangeID, "from_node_id", message.FromNodeId, "error", err)
		return
	}
	for _, part := range parts {
		part.entryBytes = measureEntries(part.message)
		r.host.gatedBytes.Add(int64(part.entryBytes))
	}
	r.gate = append(r.gate, parts...)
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

// divideAppend returns consecutive appends that have about maxGatedPayloadBytes each.
func divideAppend(message *wire.RaftMessage) ([]*gatedAppend, error) {
	part := &gatedAppend{message: message}
	parts := []*gatedAppend{part}
	var payloadBytes int
	firstIndex := message.Index + 1
	for i, entry := range message.Entries {
		index := firstIndex + uint64(i)
		header, _, err := raftlog.DecodeEntry(raftlog.ConvertFromWire(entry, index))
		if err != nil {
			return nil, err
		}
		if payloadBytes >= maxGatedPayloadBytes {
			previous := part.message
			entries, entryCount := previous.Entries, index-1-previous.Index
			previous.Entries = nil
			part, payloadBytes = &gatedAppend{message: previous.CloneVT()}, 0
			previous.Entries, part.message.Entries = entries[:entryCount], entries[entryCount:]
			part.message.Index, part.message.LogTerm = index-1, entries[entryCount-1].Term
			parts = append(parts, part)
		}
		for _, reference := range header.GetPayloads() {
			if err := reference.Validate(); err != nil {
				return nil, fmt.Errorf("entry %d: %w", index, err)
			}
			part.payloads = append(part.payloads, reference)
			payloadBytes += int(reference.Length)
		}
	}
	return parts, nil
}

// advanceGate steps the appends at the front that have their payloads, and starts further acquisitions.
func (r *Replica) advanceGate() {
	for len(r.gate) > 0 {
		gated := r.gate[0]
		// Raft appends nothing from a message of an old term or below the commit
		// index. The payloads of such a message may have been freed.
		isObsolete := gated.message.Term < r.raftStatus.GetTerm() || gated.message.Index < r.raftStatus.GetCommit()
		if !isObsolete && !r.pollAcquisition(gated) {
			break
		}
		r.gate[0], r.gate = nil, r.gate[1:]
		r.host.gatedBytes.Add(-int64(gated.entryBytes))
		if isObsolete || gated.err == nil {
			r.step(convertFromWire(gated.message))
		} else {
			r.host.logger.Debug("dropped an append without its payloads", "range_id", r.rangeID, "error", gated.err)
		}
		if gated.release != nil {
			r.roundCleanups = append(r.roundCleanups, gated.release)
		}
	}
	for _, gated := range r.gate[:min(len(r.gate), maxAcquiringCount)] {
		r.pollAcquisition(gated)
	}
}

// pollAcquisition reports whether the acquisition of gated has ended, and starts it if necessary.
func (r *Replica) pollAcquisition(gated *gatedAppend) bool {
	if gated.acquired != nil {
		return isClosed(gated.acquired)
	}
	h, priority := r.host, getPriority(gated.message)
	gated.isAdmitted = gated.isAdmitted || h.config.Engine.TryAdmit(priority, gated.entryBytes)
	if gated.isAdmitted && len(gated.payloads) == 0 {
		return true
	}
	var pinned, missing []*wire.PayloadReference
	for _, reference := range gated.payloads {
		if h.config.Payloads.Pin(reference) {
			pinned = append(pinned, reference)
		} else {
			missing = append(missing, reference)
		}
	}
	gated.payloads = nil
	if gated.isAdmitted && len(missing) == 0 {
		gated.release = func() { h.unpinPayloads(pinned) }
		return true
	}
	// A writer sends its copies when it proposes, so none is coming for an old entry.
	acquire := h.config.Exchange.Acquire
	if gated.message.Index < gated.message.Commit {
		acquire = h.config.Exchange.Pull
	}
	peerAddresses := h.listAddresses(r.GetDescriptor(), gated.message.FromNodeId)
	ctx, cancel := context.WithCancel(h.ctx)
	gated.acquired, gated.release = make(chan struct{}), cancel
	h.tasks.StartTask(func() {
		if !gated.isAdmitted {
			gated.err = h.config.Engine.Admit(ctx, priority, gated.entryBytes)
		}
		if gated.err == nil {
			gated.err = h.acquirePayloads(ctx, missing, peerAddresses, acquire)
		}
		if gated.err == nil {
			pinned = append(pinned, missing...)
		}
		close(gated.acquired)
		r.scheduleRound()
		<-ctx.Done()
		h.unpinPayloads(pinned)
	})
	return false
}

func (r *Replica) clearGate() {
	for _, gated := range r.gate {
		r.host.gatedBytes.Add(-int64(gated.entryBytes))
		if gated.release != nil {
			gated.release()
		}
	}
	r.gate = nil
}
