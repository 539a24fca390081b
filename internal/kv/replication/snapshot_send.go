package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// maxSnapshotCount limits the snapshots that a node sends at once, and those that it receives.
	maxSnapshotCount = 4
	// snapshotBytesPerSecond limits the rows and payloads that a node receives through snapshots.
	snapshotBytesPerSecond = 256 << 20
	snapshotPageBytes      = 1 << 20
	snapshotRetryDelay     = 200 * time.Millisecond
)

// snapshotTransfers is the node-wide state of snapshots.
type snapshotTransfers struct {
	sendSlots    *semaphore.Weighted
	receiveSlots *semaphore.Weighted
	receiveRate  *rate.Limiter

	// mutex is held for reading while a page is read from a source.
	mutex   sync.RWMutex
	sources map[uint64]*snapshotSource
}

func newSnapshotTransfers() *snapshotTransfers {
	return &snapshotTransfers{
		sendSlots:    semaphore.NewWeighted(maxSnapshotCount),
		receiveSlots: semaphore.NewWeighted(maxSnapshotCount),
		receiveRate:  rate.NewLimiter(snapshotBytesPerSecond, rpc.MaxMessageBytes),
		sources:      map[uint64]*snapshotSource{},
	}
}

// snapshotSource is a range's state at one applied index.
type snapshotSource struct {
	offer *wire.RaftSnapshotOffer
	rows  *engine.Snapshot
}

// startSnapshot answers Raft's request for a snapshot to the member replicaID.
func (r *Replica) startSnapshot(replicaID uint64) {
	l := r.leader
	if l == nil || l.getMember(replicaID).cancelSnapshot != nil {
		return
	}
	member := l.getMember(replicaID)
	ctx, cancel := context.WithCancel(r.host.ctx)
	member.cancelSnapshot = cancel
	r.host.tasks.StartTask(func() {
		defer cancel()
		status := raft.SnapshotFinish
		if err := r.sendSnapshot(ctx, l, replicaID); err != nil {
			status = raft.SnapshotFailure
			r.host.logger.Debug("snapshot failed", "range_id", r.rangeID, "replica_id", replicaID, "error", err)
			clock.Sleep(ctx, snapshotRetryDelay)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		member.cancelSnapshot, member.snapshotIndex = nil, 0
		if status == raft.SnapshotFinish {
			member.progressTime = r.host.readClock()
		}
		if r.leader == l {
			r.raft.ReportSnapshot(replicaID, status)
			l.isProbed = true
			r.scheduleRound()
		}
	})
}

func (r *Replica) sendSnapshot(ctx context.Context, l *leaderState, replicaID uint64) error {
	h := r.host
	if err := h.snapshots.sendSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.snapshots.sendSlots.Release(1)
	source, err := r.captureSnapshot(l, replicaID)
	if err != nil {
		return err
	}
	h.snapshots.addSource(source)
	defer h.snapshots.closeSource(source)

	// Later entries may delete rows of the snapshot, and the receiver still needs their payloads.
	var pinned []*wire.PayloadReference
	defer func() { h.unpinPayloads(pinned) }()
	err = scanReferences(source.rows, source.offer.Message.Range, func(_ []byte, reference *wire.PayloadReference) error {
		if h.config.Payloads.Pin(reference) {
			pinned = append(pinned, reference)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return h.callNode(ctx, source.offer.Message.ToNodeId, methodOfferSnapshot, source.offer, nil)
}

func (h *Host) callNode(ctx context.Context, nodeID uint64, method rpc.Method, request, response rpc.Message) error {
	address, isKnown := h.config.ResolveAddress(nodeID)
	if !isKnown {
		return fmt.Errorf("node %x has no known address", nodeID)
	}
	attachment, err := h.config.Client.Call(ctx, address, method, request, response, nil)
	attachment.Release()
	return err
}

func (r *Replica) captureSnapshot(l *leaderState, replicaID uint64) (*snapshotSource, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != l || findMember(r.GetDescriptor(), replicaID) == nil {
		return nil, ErrNotLeader
	}
	appliedTerm, err := r.log.Term(r.appliedIndex)
	if err != nil {
		return nil, err
	}
	message := r.newMessage(wire.RaftMessage_RAFT, replicaID)
	message.Term, message.Index, message.LogTerm = l.term, r.appliedIndex, appliedTerm
	message.Range, message.TruncatedIndex = r.GetDescriptor(), r.log.GetTruncatedIndex()
	l.getMember(replicaID).snapshotIndex = r.appliedIndex
	return &snapshotSource{
		offer: &wire.RaftSnapshotOffer{Message: message, SnapshotId: generateID(), State: r.encodedState},
		rows:  r.host.config.Engine.NewSnapshot(),
	}, nil
}

func (t *snapshotTransfers) addSource(source *snapshotSource) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sources[source.offer.SnapshotId] = source
}

func (t *snapshotTransfers) closeSource(source *snapshotSource) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sources, source.offer.SnapshotId)
	source.rows.Close()
}

func (h *Host) handleSnapshotPage(_ context.Context, request *wire.RaftSnapshotPageRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	h.snapshots.mutex.RLock()
	defer h.snapshots.mutex.RUnlock()
	source := h.snapshots.sources[request.SnapshotId]
	if source == nil {
		return nil, nil, fmt.Errorf("snapshot %x is not being offered", request.SnapshotId)
	}
	page, err := source.readPage(request.StartKey)
	return page, nil, err
}

// readPage relies on storage.GroupTables being in key order.
func (s *snapshotSource) readPage(startKey []byte) (*wire.RaftSnapshotPage, error) {
	page, descriptor := &wire.RaftSnapshotPage{}, s.offer.Message.Range
	var byteCount int
	var err error
	for _, table := range engine.GroupTables {
		start, end := engine.GetGroupSpan(table, descriptor.FirstGroup, descriptor.LastGroup)
		if bytes.Compare(startKey, start) > 0 {
			start = startKey
		}
		if page.NextKey != nil || bytes.Compare(start, end) >= 0 {
			continue
		}
		err = errors.Join(err, raftlog.ScanRows(s.rows, start, end, func(key, value []byte) (bool, error) {
			if byteCount >= snapshotPageBytes {
				page.NextKey = bytes.Clone(key)
				return false, nil
			}
			page.Keys, page.Values = append(page.Keys, bytes.Clone(key)), append(page.Values, bytes.Clone(value))
			byteCount += len(key) + len(value)
			return true, nil
		}))
	}
	return page, err
}
