package replication

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// MaxCommandBytes limits the command of one proposal.
	MaxCommandBytes = 16 << 20
	// proposalOverheadBytes is added to the size of a proposal, so that the budget also bounds their number.
	proposalOverheadBytes = 1 << 10
)

// proposal is an entry on its way from a caller to the state machine. It is completed exactly once.
type proposal struct {
	ctx   context.Context
	entry *raftpb.Entry
	// descriptor is the descriptor that the entry proposes, or nil.
	descriptor *wire.RangeDescriptor
	// requiredTerm is 0, or the only term in which the entry may be appended.
	requiredTerm uint64
	// isUrgent makes the followers learn of the commit at once, as they do for a descriptor.
	isUrgent    bool
	budgetBytes int64
	index       uint64

	result any
	err    error
	done   chan struct{}
}

type requiredTermKey struct{}

// WithRequiredTerm makes Propose fail with ErrNotLeader in any other term.
func WithRequiredTerm(ctx context.Context, term uint64) context.Context {
	return context.WithValue(ctx, requiredTermKey{}, term)
}

// Propose replicates command, and returns what Apply returned for it on this
// replica. The followers apply it with the next entry or tick, or at once if isUrgent.
//
// After ErrNotLeader the command is certainly not applied. After any other error
// it may be. Propose never repeats a proposal, and fails as soon as the replica
// loses leadership.
func (r *Replica) Propose(ctx context.Context, command []byte, isUrgent bool) (any, error) {
	if len(command) > MaxCommandBytes {
		return nil, fmt.Errorf("command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes)
	}
	entry, err := raftlog.NewEntry(&wire.RaftEntryHeader{}, command)
	if err != nil {
		return nil, err
	}
	requiredTerm, _ := ctx.Value(requiredTermKey{}).(uint64)
	return r.propose(&proposal{ctx: ctx, entry: entry, requiredTerm: requiredTerm, isUrgent: isUrgent})
}

func (r *Replica) propose(p *proposal) (any, error) {
	h := r.host
	if !r.IsLeader() {
		return nil, ErrNotLeader
	}
	startTime := time.Now()
	defer r.BeginLogWait(p.ctx)()
	if err := h.config.Engine.Admit(p.ctx, engine.Foreground, len(p.entry.Data)); err != nil {
		return nil, err
	}
	p.budgetBytes, p.done = min(int64(len(p.entry.Data))+proposalOverheadBytes, maxProposalBytes), make(chan struct{})
	if err := h.proposalBudget.Acquire(p.ctx, p.budgetBytes); err != nil {
		return nil, err
	}
	if !r.mailbox.post(func(inbox *inbox) { inbox.proposals = append(inbox.proposals, p) }) {
		r.rejectRequests([]*proposal{p}, nil)
	}
	select {
	case <-p.done:
		if p.err == nil && time.Since(startTime) >= clock.SlowTransferDuration {
			r.slowProposalTime.Store(new(time.Now()))
		}
		return p.result, p.err
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

func (r *Replica) completeProposal(p *proposal, result any, err error) {
	r.host.proposalBudget.Release(p.budgetBytes)
	p.result, p.err = result, err
	close(p.done)
}

// rejectRequests fails requests that Raft has not seen. read may be nil.
func (r *Replica) rejectRequests(proposals []*proposal, read *readBatch) {
	for _, p := range proposals {
		r.completeProposal(p, nil, ErrNotLeader)
	}
	if read != nil {
		read.complete(ErrNotLeader)
	}
}

// admitRequests hands the requests of a round to the leader. read may be nil.
func (r *Replica) admitRequests(proposals []*proposal, read *readBatch) {
	if r.leader == nil || r.LacksRows() {
		r.rejectRequests(proposals, read)
		return
	}
	l := r.leader
	for _, p := range proposals {
		switch {
		case p.requiredTerm != 0 && p.requiredTerm != l.term:
			r.completeProposal(p, nil, ErrNotLeader)
		case p.descriptor == nil && r.GetDescriptor().IsFrozen():
			r.completeProposal(p, nil, ErrFrozen)
		case p.descriptor == nil:
			l.waiting = append(l.waiting, p)
		case !r.lease.getLeadership().acceptsChange() || p.descriptor.Generation != r.GetDescriptor().Generation+1:
			r.completeProposal(p, nil, ErrDescriptorChanged)
		default:
			r.lease.updateLeadership(func(next *leadership) { next.deferredChange = p })
		}
	}
	if read != nil {
		l.reads = append(l.reads, read)
	}
	l.submitRequests()
}

// submitRequests steps the waiting proposals as one message, so they share an append and a sync.
func (l *leaderState) submitRequests() {
	r := l.replica
	l.submitReads()
	current := r.lease.getLeadership()
	if current.transfer != nil && current.transfer.holdsProposals {
		return
	}
	if current.deferredChange != nil && r.host.readClock() >= r.lease.getDelegationExpiry() {
		l.waiting = append(l.waiting, current.deferredChange)
		r.lease.updateLeadership(func(next *leadership) { next.deferredChange, next.hasPendingChange = nil, true })
	}
	entries := make([]*raftpb.Entry, 0, len(l.waiting))
	for _, p := range l.waiting {
		if err := p.ctx.Err(); err != nil && p.descriptor == nil {
			r.completeProposal(p, nil, err)
			continue
		}
		entries, l.appended = append(entries, p.entry), append(l.appended, p)
		p.entry = nil
	}
	l.waiting = nil
	l.unassignedCount += len(entries)
	if len(entries) > 0 {
		// Raft drops no proposal here: the replica leads, is a voter, transfers nothing and sets no limit.
		r.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.replicaID), Entries: entries})
	}
}

// assignIndexes receives the new entries of a Ready, which end with the stepped proposals.
func (l *leaderState) assignIndexes(entries []*raftpb.Entry) {
	if l.urgentIndex == 0 && len(entries) > 0 {
		l.urgentIndex = entries[len(entries)-1].GetIndex() // The first entry of the term commits the earlier ones.
	}
	for ; l.unassignedCount > 0; l.unassignedCount-- {
		p := l.appended[len(l.appended)-l.unassignedCount]
		if p.index = entries[len(entries)-l.unassignedCount].GetIndex(); p.isUrgent || p.descriptor != nil {
			l.urgentIndex = p.index
		}
	}
}
