package payloadserver

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// backlog is the state of the backfill of one replica.
type backlog struct {
	// passLock is held during a pass.
	passLock chan struct{}
	// isScheduled is true while the background loop runs or repeats passes.
	isScheduled atomic.Bool
	summary     atomic.Pointer[passSummary]
	// offerTimes maps a node ID to the time.Time at which that node last offered retained parts.
	offerTimes sync.Map
}

// passSummary is what the current or the last pass knows.
type passSummary struct {
	// missingCount excludes abandonedCount and includes lostCount.
	missingCount int64
	// The parts that cannot be restored are abandoned if their keys are marked, because their writes may have failed.
	lostCount, abandonedCount int64
	minSpareCount             int
}

type backlogTable struct {
	mutex   sync.Mutex
	entries map[*replication.Replica]*backlog
}

func (t *backlogTable) getEntry(replica *replication.Replica) *backlog {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[replica] == nil {
		t.entries[replica] = &backlog{passLock: make(chan struct{}, 1)}
		t.entries[replica].summary.Store(&passSummary{})
	}
	return t.entries[replica]
}

// listEntries forgets the replicas that host no longer has.
func (t *backlogTable) listEntries(host *replication.Host) map[*replication.Replica]*backlog {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(replica *replication.Replica, _ *backlog) bool {
		return host.FindReplica(replica.GetDescriptor().FirstGroup) != replica
	})
	return maps.Clone(t.entries)
}

// GetBacklog describes, by range ID, the replicas that lacked bytes when backfill last examined them.
func (s *Server) GetBacklog() map[uint64]*wire.PayloadBacklog {
	backlogs := map[uint64]*wire.PayloadBacklog{}
	for replica, entry := range s.backlogs.listEntries(s.host) {
		if summary := entry.summary.Load(); summary.missingCount > 0 {
			backlogs[replica.GetDescriptor().RangeId] = &wire.PayloadBacklog{
				MissingCount: summary.missingCount, LostCount: summary.lostCount, MinSpareCount: int32(max(summary.minSpareCount, -1)),
			}
		}
	}
	return backlogs
}

// HasBacklog reports whether the node lacks the replica of descriptor, or bytes of it that it may be able to restore.
// It ignores the writes in progress.
func (s *Server) HasBacklog(descriptor *wire.RangeDescriptor) bool {
	replica, err := s.findReplica(descriptor)
	if err != nil {
		return true
	}
	count, err := s.countMissingParts(replica, false)
	if err != nil || count == 0 {
		return err != nil
	}
	summary := s.backlogs.getEntry(replica).summary.Load()
	return count > summary.lostCount+summary.abandonedCount
}

// countMissingParts omits those that are expected from their writers.
func (s *Server) countMissingParts(replica *replication.Replica, omitsUnacknowledged bool) (count int64, err error) {
	err = replica.View(func(descriptor *wire.RangeDescriptor) error {
		return s.store.ScanMissing(getHolderSpan(descriptor), func(holder []byte, id wire.PayloadID) bool {
			if isOmitted := s.arrivals.isExpected(id) || omitsUnacknowledged && s.isUnacknowledged(descriptor, holder); !isOmitted {
				count++
			}
			return true
		})
	})
	return count, err
}

// isUnacknowledged reports whether the missing part of holder shows that its write has not succeeded.
// A coded write needs every voter, so no file depends on a marked key whose fragment never reached this one.
func (s *Server) isUnacknowledged(descriptor *wire.RangeDescriptor, holder []byte) bool {
	if descriptor.Code == nil || descriptor.FindReplica(s.config.NodeID).GetRole() == wire.ReplicaDescriptor_LEARNER {
		return false
	}
	part := &missingPart{holder: holder}
	value := s.readHolder(part)
	part.reference = value.GetPayload()
	return value.GetIsMarked() && part.reference.GetCode() != nil && !s.hasArrived(descriptor, part)
}
