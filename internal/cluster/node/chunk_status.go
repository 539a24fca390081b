package node

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recountInterval is the least time between two scans of a range whose size changes.
const recountInterval = 10 * time.Second

// chunkCounts caches the number of chunks in each range that lacks a live voter, by range ID.
type chunkCounts struct {
	mutex   sync.Mutex
	entries map[uint64]chunkCount
}

type chunkCount struct {
	count, sizeBytes int64
	scanTime         time.Time
}

func (m *services) getLiveness() map[uint64]bool {
	isLive := map[uint64]bool{}
	for _, clusterNode := range m.gossip.ListNodes() {
		isLive[clusterNode.Record.NodeId] = clusterNode.Liveness == gossip.Live
	}
	return isLive
}

// listDegradedChunks returns, by range ID, what this node lacks as a voter, and what the absent voters of its ranges hold.
// Only the first live voter of a range reports the latter.
func (m *services) listDegradedChunks() map[uint64]*wire.PayloadBacklog {
	payloads, isLive := m.store.GetPayloadServer(), m.getLiveness()
	backlogs, entries := payloads.GetBacklog(), map[uint64]chunkCount{}
	m.chunkCounts.mutex.Lock()
	defer m.chunkCounts.mutex.Unlock()
	for _, local := range m.store.ListRanges() {
		route := local.Replica.GetRoute()
		descriptor, health := route.Range, monitor.AssessRange(route, isLive)
		// The chunks that a learner has yet to copy are as safe as before its move began.
		if descriptor.FindReplica(m.nodeID).GetRole() == wire.ReplicaDescriptor_LEARNER {
			delete(backlogs, descriptor.RangeId)
		}
		if !wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() || !health.IsUnderReplicated || health.FirstLiveVoterID != m.nodeID {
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
		spareCount := health.LiveVoterCount - max(int(descriptor.Code.GetDataFragmentCount()), 1)
		backlog := &wire.PayloadBacklog{MissingCount: entry.count, MinSpareCount: int32(max(spareCount, -1))}
		if spareCount < 0 {
			backlog.LostCount = entry.count
		}
		monitor.MergeBacklog(backlogs, descriptor.RangeId, backlog)
	}
	m.chunkCounts.entries = entries
	return backlogs
}

// visitReplicaSizes is gossip.Config.ReplicaSizes.
func (m *services) visitReplicaSizes(visit func(*wire.RangeDescriptor, int64) bool) {
	for _, local := range m.store.ListRanges() {
		if !visit(local.Replica.GetDescriptor(), max(local.SizeBytes, 0)) {
			return
		}
	}
}
