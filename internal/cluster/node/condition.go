package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// reportTimeout bounds how long one node can delay a report on the cluster.
const reportTimeout = 3 * time.Second

var methodGetCondition = rpc.Method{ID: 96, Name: "get node condition", Class: rpc.ClassRequest}

func (i *instance) handleGetCondition(_ context.Context, request *wire.ConditionRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	m := i.member.Load()
	if m == nil {
		return nil, nil, i.describeAbsence()
	}
	health, statistics := m.store.GetHost().GetNodeHealth(), m.store.GetPayloadServer().GetStatistics()
	response := &wire.ConditionResponse{
		NodeId:                 m.nodeID,
		IsWaitingForPeers:      !m.store.GetHost().IsVoting() || i.identity.CheckActive() != nil,
		RelayedPeerCount:       uint32(len(i.client.ListRelayedAddresses())),
		SeesMajority:           hasLiveMajority(m.directory.ListMembers()),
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
		Version:                i.config.Version,
		RepairDelayNanoseconds: int64(i.config.RepairDelay),
		HasDivergedStore:       m.hasDivergedStore.Load(),
	}
	for _, replica := range m.store.GetHost().ListReplicas() {
		if replica.LacksRows() {
			response.IncompleteReplicaCount++
		}
	}
	if request.IncludesRangeSizes {
		response.RangeSizeBytes, response.Backlogs = placement.ListLeaderSizes(m.store), m.listDegradedChunks()
		response.DisconnectedNodeIds = m.listDisconnectedVoters()
		response.RangeIdsWithoutSpace = m.store.GetHost().ListRangesWithoutSpace()
	}
	return response, nil, nil
}

// listDisconnectedVoters returns the nodes that vote in a range that this node leads, and exchange no heartbeats with it.
func (m *member) listDisconnectedVoters() (nodeIDs []uint64) {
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
func hasLiveMajority(members []gossip.Member) bool {
	liveCount, memberCount := 0, 0
	for _, member := range members {
		if member.Liveness == gossip.Live {
			liveCount++
		}
		if member.Liveness == gossip.Live || member.IsRetained() {
			memberCount++
		}
	}
	return quorum.IsMajority(liveCount, memberCount)
}

// chooseReportingNode returns the first of addresses that sees a majority of the nodes, or else
// the first that answers. It asks all at once, so that the timeouts of silent nodes do not add up.
func chooseReportingNode(ctx context.Context, client *rpc.Client, addresses []string) (string, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	conditions, results := make([]wire.ConditionResponse, len(addresses)), make([]chan error, len(addresses))
	for index, address := range addresses {
		results[index] = make(chan error, 1)
		calls.Go(func() { results[index] <- callNode(ctx, client, address, methodGetCondition, nil, &conditions[index]) })
	}

	const maxListedErrorCount = 5
	errs, fallbackAddress := []error{fmt.Errorf("none of %d nodes returned a status: check that they run and are reachable, or name others with --addresses", len(addresses))}, ""
	for index, address := range addresses {
		switch err := <-results[index]; {
		case err == nil && conditions[index].SeesMajority:
			return address, nil
		case err == nil && fallbackAddress == "":
			fallbackAddress = address
		case err != nil && len(errs) <= maxListedErrorCount:
			errs = append(errs, err)
		}
	}
	if fallbackAddress == "" {
		return "", errors.Join(errs...)
	}
	return fallbackAddress, nil
}

// callNodes calls all addresses at once. The result has their order, and nil for a node that did not answer within timeout.
func callNodes[T any, P interface {
	*T
	rpc.Message
}](ctx context.Context, client *rpc.Client, addresses []string, method rpc.Method, request rpc.Message, timeout time.Duration) []*T {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return concurrent.Map(addresses, concurrent.Unlimited, func(address string) *T {
		response := new(T)
		if _, err := client.Call(ctx, address, method, request, P(response), nil); err != nil {
			return nil
		}
		return response
	})
}
