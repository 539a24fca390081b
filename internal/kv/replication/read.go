package replication

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// View calls view under a read lock that excludes applies, splits, snapshots and
// removal. The state may be stale. view must be short, and must check the bounds.
// It fails with ErrNotLeader while the replica lacks rows.
func (r *Replica) View(view func(*wire.RangeDescriptor) error) error {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	if r.isShutDown {
		return ErrReplicaRemoved
	}
	if r.LacksRows() || r.applier.failure != nil {
		return ErrNotLeader
	}
	return view(r.GetDescriptor())
}

// Read is a linearizable View on the leader, and fails with ErrNotLeader on any
// other replica. view may run twice; only its last run counts.
func (r *Replica) Read(ctx context.Context, view func(*wire.RangeDescriptor) error) error {
	viewUnfrozen := func(descriptor *wire.RangeDescriptor) error {
		if descriptor.IsFrozen() {
			return ErrFrozen
		}
		return view(descriptor)
	}
	before := r.lease.getLeadership()
	if !before.isLeader() || r.host.ctx.Err() != nil {
		return ErrNotLeader
	}
	if before.hasLease() {
		err := r.View(viewUnfrozen)
		// The lease is checked afterwards, because the process may pause at any instruction.
		if after := r.lease.getLeadership(); after.route.Term == before.route.Term && after.isLeaseValid(r.host.readClock()) {
			return err
		}
	}
	if err := r.waitForReadIndex(ctx); err != nil {
		return err
	}
	return r.View(viewUnfrozen)
}

// readBatch is one ReadIndex request. Callers join it only while it is in the
// inbox, so it is sent after each of them began.
type readBatch struct {
	// id is 0 until the request is stepped, and index is 0 until a quorum has confirmed it.
	id    uint64
	index uint64
	err   error
	done  chan struct{}
}

func (b *readBatch) complete(err error) {
	b.err = err
	close(b.done)
}

// waitForReadIndex returns once the replica has applied everything that was committed before the call.
func (r *Replica) waitForReadIndex(ctx context.Context) error {
	defer r.BeginLogWait(ctx)()
	var batch *readBatch
	isPosted := r.mailbox.post(func(inbox *inbox) {
		if inbox.read == nil {
			inbox.read = &readBatch{done: make(chan struct{})}
		}
		batch = inbox.read
	})
	if !isPosted {
		return ErrNotLeader
	}
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// submitReads waits for isReady, because a sole voter would answer with the commit index of an earlier term.
func (l *leaderState) submitReads() {
	for _, batch := range l.reads {
		if l.replica.lease.getLeadership().isReady && batch.id == 0 {
			l.lastReadID++
			batch.id = l.lastReadID
			l.replica.raft.ReadIndex(encodeReadID(l.term, batch.id))
		}
	}
}

func encodeReadID(term, id uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, term), id)
}

func (l *leaderState) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		term, id := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.Uint64(state.RequestCtx[8:])
		if term == l.term {
			l.reads[id-l.reads[0].id].index = state.Index
		}
	}
}

func (l *leaderState) completeReads(appliedIndex uint64) {
	for len(l.reads) > 0 && l.reads[0].index != 0 && l.reads[0].index <= appliedIndex {
		l.reads[0].complete(nil)
		l.reads = l.reads[1:]
	}
}
