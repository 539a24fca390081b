package node

import (
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
)

// WriteMetrics writes the metrics of every layer. The counters restart when the node abandons its store.
func (n *Node) WriteMetrics(w metrics.Writer) {
	i := n.current.Load()
	// The task keeps the engine open.
	i.installMutex.Lock()
	isOpen := i.lifetime.Err() == nil
	if isOpen {
		i.tasks.Add(1)
		defer i.tasks.Done()
	}
	i.installMutex.Unlock()

	m := i.services.Load()
	isServing := isOpen && m != nil
	w.WriteBool("node_is_member", "Whether the node runs as a member of a cluster.", isServing)
	if !isServing {
		return
	}
	i.server.WriteMetrics(w)
	i.client.WriteMetrics(w)
	i.engine.WriteMetrics(w)
	m.store.GetPayloadServer().WriteMetrics(w)
	w.WriteBool("drive_stalled", "Whether a request to the drive of the file bytes has waited for 10 s.", i.payloads.IsDriveStalled())
	m.store.WriteMetrics(w)
	m.store.GetHost().WriteMetrics(w)
	m.placementMetrics.WriteMetrics(w)
	m.maintenanceMetrics.WriteMetrics(w)
	m.writeReplicaMetrics(w)
	m.writeChunkMetrics(w)
	m.writeSnapshotMetrics(w)
	m.writeUsageMetrics(w)
	i.writeProblemMetrics(w, m)
}

func (m *services) writeChunkMetrics(w metrics.Writer) {
	chunks := monitor.ChunkStatus{SpareCount: new(capacity.ReplicaCount - 1)}
	for _, backlog := range m.listDegradedChunks() {
		chunks.AddChunks(monitor.BuildChunkStatus(backlog))
	}
	w.WriteGauge("chunks_degraded", "Chunks of which the node, or a voter that is not live, lacks a copy or a fragment.", float64(chunks.DegradedCount))
	w.WriteGauge("chunks_tolerated_failures", "Further disk losses that the least protected chunk survives, up to 2, or -1 if one is unreadable.", float64(*chunks.SpareCount))
}

// writeReplicaMetrics visits only the local replicas, so its cost does not grow with the cluster.
func (m *services) writeReplicaMetrics(w metrics.Writer) {
	var nodeCounts [gossip.Lost + 1]int
	isLive := m.getLiveness()
	for _, clusterNode := range m.gossip.ListNodes() {
		nodeCounts[clusterNode.Liveness]++
	}
	for liveness, count := range nodeCounts {
		w.WriteGauge("known_nodes", "Nodes of the cluster, as this node sees them.", float64(count), "liveness", gossip.Liveness(liveness).String())
	}

	var leaderCount, underReplicatedCount, copyingCount, unavailableCount float64
	replicas := m.store.GetHost().ListReplicas()
	for _, replica := range replicas {
		health := monitor.AssessRange(replica.GetRoute(), isLive)
		if !health.IsAvailable {
			unavailableCount++
		}
		if !replica.IsLeader() {
			continue
		}
		leaderCount++
		if health.IsUnderReplicated {
			underReplicatedCount++
		}
		if health.HasLearner {
			copyingCount++
		}
	}
	w.WriteGauge("replicas", "Replicas on the node.", float64(len(replicas)))
	w.WriteGauge("replicas_unavailable", "Replicas on the node whose range has no live leader or no live majority.", unavailableCount)
	var routedUnavailableCount float64
	for _, route := range m.gossip.ListRoutes() {
		if !monitor.AssessRange(route, isLive).IsAvailable {
			routedUnavailableCount++
		}
	}
	w.WriteGauge("ranges_unavailable", "Ranges of the cluster with no live leader or no live majority, as this node sees them.", routedUnavailableCount)
	w.WriteGauge("ranges_led", "Ranges that the node leads.", leaderCount)
	w.WriteGauge("ranges_under_replicated", "Ranges that the node leads with a voter that is not live, or too few voters.", underReplicatedCount)
	w.WriteGauge("ranges_copying", "Ranges that the node leads and copies to another node, for a repair or for balance.", copyingCount)
}
