package node

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (i *instance) handleGetHealth(_ context.Context, request *wire.NodeHealthRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	m := i.services.Load()
	if m == nil {
		return nil, nil, i.describeAbsence()
	}
	health, statistics := m.store.GetHost().GetNodeHealth(), m.store.GetPayloadServer().GetStatistics()
	response := &wire.NodeHealthResponse{
		NodeId:                 m.nodeID,
		IsWaitingForPeers:      !m.store.GetHost().IsVoting() || i.identity.CheckActive() != nil,
		RelayedPeerCount:       uint32(len(i.client.ListRelayedAddresses())),
		SeesMajority:           hasLiveMajority(m.gossip.ListNodes()),
		ClockOffsetNanoseconds: int64(health.ClockOffset),
		SyncLatencyNanoseconds: int64(health.SyncLatency),
		IsClockSkewed:          health.IsClockSkewed,
		IsDiskSlow:             health.IsDiskSlow,
		IsDriveStalled:         i.payloads.IsDriveStalled(),
		HasRefusedWrite:        m.hasRefusedWrite(),
		ChecksumFailureCount:   statistics.CorruptCount,
		PayloadRepairCount:     statistics.RepairCount,
		HasDamagedChunks:       statistics.CorruptCount > statistics.RepairCount && len(m.store.GetPayloadServer().GetBacklog()) > 0,
		SessionCount:           m.maintenanceMetrics.GetSessionCount(),
		StalledClients:         m.maintenanceMetrics.ListStalledClients(),
		Version:                i.config.Version,
		RepairDelayNanoseconds: int64(i.config.RepairDelay),
		Scrub:                  i.payloads.GetScrubProgress(),
		HasDivergedStore:       m.hasDivergedStore.Load(),
		Usage:                  m.quotas.GetSummary(),
	}
	response.BackfillBytesPerSecond = m.store.GetPayloadServer().GetBackfillRate()
	for _, replica := range m.store.GetHost().ListReplicas() {
		if replica.LacksRows() {
			response.IncompleteReplicaCount++
		}
	}
	response.SnapshotCatalog, _ = m.store.ReadLedCatalog() // The coordinator logs a failure.
	if request.IncludesRangeSizes {
		response.RangeSizeBytes, response.Backlogs = placement.ListLeaderSizes(m.store), m.listDegradedChunks()
		response.DisconnectedNodeIds = m.listDisconnectedVoters()
		response.RangeIdsWithoutSpace = m.store.GetHost().ListRangesWithoutSpace()
	}
	return response, nil, nil
}

// listDisconnectedVoters returns the nodes that vote in a range that this node leads, and exchange no heartbeats with it.
func (m *services) listDisconnectedVoters() (nodeIDs []uint64) {
	for _, replica := range m.store.GetHost().ListReplicas() {
		if !replica.IsLeader() {
			continue
		}
		for _, status := range replica.GetStatus().Members {
			if !status.IsLive && status.Replica.GetRole() != wire.ReplicaDescriptor_LEARNER && !slices.Contains(nodeIDs, status.Replica.GetNodeId()) {
				nodeIDs = append(nodeIDs, status.Replica.GetNodeId())
			}
		}
	}
	return nodeIDs
}

// hasLiveMajority counts lost nodes too, because an isolated node soon considers all others lost.
func hasLiveMajority(clusterNodes []gossip.Node) bool {
	liveCount, memberCount := 0, 0
	for _, clusterNode := range clusterNodes {
		if clusterNode.Liveness == gossip.Live {
			liveCount++
		}
		if clusterNode.Liveness == gossip.Live || clusterNode.IsRetained() {
			memberCount++
		}
	}
	return quorum.IsMajority(liveCount, memberCount)
}
