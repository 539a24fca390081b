package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// maxSnapshotCount limits the snapshots that a node sends at once, and the snapshots that it receives.
	maxSnapshotCount   = 4
	snapshotPageBytes  = 1 << 20
	snapshotRetryDelay = 200 * time.Millisecond
)

// raftSnapshotSender offers the snapshots of all ranges that a node leads, and serves their pages.
type raftSnapshotSender struct {
	host  *Host
	slots *semaphore.Weighted
	// lastProgress is the progress of the last snapshot that got a slot.
	lastProgress atomic.Pointer[clock.CallProgress]

	// mutex is held for reading while a page is read from a source.
	mutex   sync.RWMutex
	sources map[uint64]*raftSnapshotSource
}

func newRaftSnapshotSender(host *Host) *raftSnapshotSender {
	return &raftSnapshotSender{host: host, slots: semaphore.NewWeighted(maxSnapshotCount), sources: map[uint64]*raftSnapshotSource{}}
}

// raftSnapshotSource is a range's state at one applied index.
type raftSnapshotSource struct {
	offer *wire.RaftSnapshotOffer
	rows  *engine.Snapshot
}

// startSnapshot answers Raft's request for a snapshot to the member replicaID.
func (s *raftSnapshotSender) startSnapshot(r *Replica, replicaID uint64) {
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
		if err := s.sendSnapshot(ctx, r, l, replicaID); err != nil {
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

func (s *raftSnapshotSender) sendSnapshot(ctx context.Context, r *Replica, l *leaderState, replicaID uint64) error {
	h := s.host
	ctx, progress := clock.WithCallProgress(ctx)
	r.snapshotProgress.Store(progress)
	endWait := clock.BeginCallWait(ctx, s.lastProgress.Load)
	err := s.slots.Acquire(ctx, 1)
	if endWait(); err != nil {
		return err
	}
	defer s.slots.Release(1)
	s.lastProgress.Store(progress)
	source, err := captureSnapshot(r, l, replicaID)
	if err != nil {
		return err
	}
	s.addSource(source)
	defer s.closeSource(source)
	return h.callPeer(ctx, source.offer.Message.ToNodeId, methodOfferSnapshot, source.offer, nil)
}

func captureSnapshot(r *Replica, l *leaderState, replicaID uint64) (*raftSnapshotSource, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != l || r.LacksRows() || findMember(r.GetDescriptor(), replicaID) == nil {
		return nil, ErrNotLeader
	}
	appliedTerm, err := r.log.Term(r.applier.index)
	if err != nil {
		return nil, err
	}
	message := r.newMessage(wire.RaftMessage_RAFT, replicaID)
	message.Term, message.Index, message.LogTerm = l.term, r.applier.index, appliedTerm
	message.Range, message.TruncatedIndex = r.GetDescriptor(), r.log.GetTruncatedIndex()
	l.getMember(replicaID).snapshotIndex = r.applier.index
	return &raftSnapshotSource{
		offer: &wire.RaftSnapshotOffer{Message: message, SnapshotId: randomid.GenerateSecure(idBitCount), State: r.applier.encodedState},
		rows:  r.host.config.Engine.NewSnapshot(),
	}, nil
}

func (s *raftSnapshotSender) addSource(source *raftSnapshotSource) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sources[source.offer.SnapshotId] = source
}

func (s *raftSnapshotSender) closeSource(source *raftSnapshotSource) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sources, source.offer.SnapshotId)
	source.rows.Close()
}

func (s *raftSnapshotSender) handleSnapshotPage(_ context.Context, request *wire.RaftSnapshotPageRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	source := s.sources[request.SnapshotId]
	if source == nil {
		return nil, nil, fmt.Errorf("snapshot %x is not being offered", request.SnapshotId)
	}
	page, err := source.readPage(request.StartKey)
	return page, nil, err
}

// readPage relies on storage.GroupTables being in key order.
func (s *raftSnapshotSource) readPage(startKey []byte) (*wire.RaftSnapshotPage, error) {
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
