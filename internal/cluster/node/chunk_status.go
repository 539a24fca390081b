package node

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recountInterval is the least time between two scans of a range whose size changes.
const recountInterval = 10 * time.Second

// ChunkStatus describes the redundancy of a set of chunks.
type ChunkStatus struct {
	// DegradedCount counts the chunks that lack a copy or a fragment on a live voter.
	DegradedCount int64 `json:"degraded_count"`
	// UnreadableCount counts those of them that the live nodes cannot restore.
	UnreadableCount int64 `json:"unreadable_count"`
	// SpareCount is the number of further disk losses that the least protected
	// degraded chunk survives, or -1 if it is unreadable. It is nil if no chunk is degraded.
	SpareCount *int `json:"spare_count"`
	// UncountedRangeCount counts the ranges without a live replica. All their chunks are unreadable, and the other fields omit them.
	UncountedRangeCount int `json:"uncounted_range_count"`
}

// AddChunks merges the status of other chunks into s.
func (s *ChunkStatus) AddChunks(other ChunkStatus) {
	s.DegradedCount += other.DegradedCount
	s.UnreadableCount += other.UnreadableCount
	s.UncountedRangeCount += other.UncountedRangeCount
	if other.SpareCount != nil && (s.SpareCount == nil || *other.SpareCount < *s.SpareCount) {
		s.SpareCount = other.SpareCount
	}
}

func buildChunkStatus(backlog *wire.PayloadBacklog) ChunkStatus {
	if backlog == nil {
		return ChunkStatus{}
	}
	return ChunkStatus{DegradedCount: backlog.MissingCount, UnreadableCount: backlog.LostCount, SpareCount: new(int(backlog.MinSpareCount))}
}

// mergeBacklog combines two reports on one range. They may count the same chunks, so the result is a lower bound.
func mergeBacklog(backlogs map[uint64]*wire.PayloadBacklog, rangeID uint64, backlog *wire.PayloadBacklog) {
	if known := backlogs[rangeID]; known != nil {
		backlog = &wire.PayloadBacklog{
			MissingCount:  max(known.MissingCount, backlog.MissingCount),
			LostCount:     max(known.LostCount, backlog.LostCount),
			MinSpareCount: min(known.MinSpareCount, backlog.MinSpareCount),
		}
	}
	backlogs[rangeID] = backlog
}

// chunkCounts caches the number of chunks in each range that lacks a live voter, by range ID.
type chunkCounts struct {
	mutex   sync.Mutex
	entries map[uint64]chunkCount
}

type chunkCount struct {
	count, sizeBytes int64
	scanTime         time.Time
}

func (m *member) getLiveness() map[uint64]bool {
	isLive := map[uint64]bool{}
	for _, member := range m.directory.ListMembers() {
		isLive[member.Record.NodeId] = member.Liveness == gossip.Live
	}
	return isLive
}

// listDegradedChunks returns, by range ID, what this node lacks as a voter, and what the absent voters of its ranges hold.
// Only the first live voter of a range reports the latter.
func (m *member) listDegradedChunks() map[uint64]*wire.PayloadBacklog {
	payloads, isLive := m.store.GetPayloadServer(), m.getLiveness()
	backlogs, entries := payloads.GetBacklog(), map[uint64]chunkCount{}
	m.chunkCounts.mutex.Lock()
	defer m.chunkCounts.mutex.Unlock()
	for _, local := range m.store.ListRanges() {
		route := local.Replica.GetRoute()
		descriptor, condition := route.Range, assessRange(route, isLive)
		// The chunks that a learner has yet to copy are as safe as before its move began.
		if descriptor.FindReplica(m.nodeID).GetRole() == wire.ReplicaDescriptor_LEARNER {
			delete(backlogs, descriptor.RangeId)
		}
		if !wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() || !condition.isUnderReplicated || condition.firstLiveVoterID != m.nodeID {
			continue
		}
		entry := m.chunkCounts.entries[descriptor.RangeId]
		if entry.sizeBytes != local.SizeBytes && (entry.count == 0 || time.Since(entry.scanTime) > recountInterval) {
			if count, err := payloads.CountPayloads(descriptor); err == nil { // It fails for a replica that was removed or lacks rows.
				entry = chunkCount{count, local.SizeBytes, time.Now()}
			}
		}
		if entries[descriptor.RangeId] = entry; entry.count == 0 {
			continue
		}
		spareCount := condition.liveVoterCount - max(int(descriptor.Code.GetDataFragmentCount()), 1)
		backlog := &wire.PayloadBacklog{MissingCount: entry.count, MinSpareCount: int32(max(spareCount, -1))}
		if spareCount < 0 {
			backlog.LostCount = entry.count
		}
		mergeBacklog(backlogs, descriptor.RangeId, backlog)
	}
	m.chunkCounts.entries = entries
	return backlogs
}

// visitReplicaSizes is gossip.Config.ReplicaSizes.
func (m *member) visitReplicaSizes(visit func(*wire.RangeDescriptor, int64) bool) {
	for _, local := range m.store.ListRanges() {
		if !visit(local.Replica.GetDescriptor(), max(local.SizeBytes, 0)) {
			return
		}
	}
}
