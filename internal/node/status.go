package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/directory"
	"github.com/nereidfs/nereid/internal/placement"
	"github.com/nereidfs/nereid/internal/rpc"
	"github.com/nereidfs/nereid/internal/wire"
)

// ID is a cluster, node or range ID. Its text form is hexadecimal, because a JSON number cannot hold 64 bits.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// Status describes a cluster as one node sees it.
type Status struct {
	ClusterID ID `json:"cluster_id"`
	// Nodes is ordered by address. It omits lost nodes that hold no replica.
	Nodes []MemberStatus `json:"nodes"`
	// Ranges is ordered by group.
	Ranges []RangeStatus `json:"ranges"`
	// The space counters are sums over the live nodes, so a stored byte counts once per replica.
	CapacityBytes  uint64 `json:"capacity_bytes"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// UnavailableRangeCount counts the ranges without a live leader or a live majority,
	// and the intervals of groups for which the node knows no range.
	UnavailableRangeCount int `json:"unavailable_range_count"`
	// UnderReplicatedRangeCount counts the ranges with a voter that is not live.
	UnderReplicatedRangeCount int `json:"under_replicated_range_count"`
}

// MemberStatus describes one node.
type MemberStatus struct {
	ID            ID     `json:"id"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	// Liveness is "live", "unreachable" or "lost".
	Liveness     string `json:"liveness"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// RangeBytes is the total size of the ranges with a replica on the node.
	RangeBytes     int64  `json:"range_bytes"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
}

// RangeStatus describes one range.
type RangeStatus struct {
	ID ID `json:"id"`
	// Space is "system", "metadata" or "data".
	Space      string `json:"space"`
	FirstGroup ID     `json:"first_group"`
	LastGroup  ID     `json:"last_group"`
	Generation uint64 `json:"generation"`
	// Leader is 0 if the range has no live leader.
	Leader   ID   `json:"leader"`
	Voters   []ID `json:"voters"`
	Learners []ID `json:"learners"`
	// SizeBytes is 0 if the leader did not answer.
	SizeBytes int64 `json:"size_bytes"`
}

// GetStatus returns the view of the first node in addresses that answers, with
// the sizes of the ranges as their leaders report them.
func GetStatus(ctx context.Context, client *rpc.Client, addresses []string) (*Status, error) {
	errs := []error{fmt.Errorf("none of %d nodes returned a status", len(addresses))}
	for _, address := range addresses {
		response, err := fetchClusterStatus(ctx, client, address)
		if err == nil {
			return buildStatus(response, placement.FetchRangeSizes(ctx, client, decodeMembers(response))), nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func fetchClusterStatus(ctx context.Context, client *rpc.Client, address string) (*wire.ClusterStatusResponse, error) {
	response := &wire.ClusterStatusResponse{}
	return response, callNode(ctx, client, address, methodGetClusterStatus, &wire.ClusterStatusRequest{}, response)
}

func decodeMembers(response *wire.ClusterStatusResponse) []directory.Member {
	var members []directory.Member
	for _, member := range response.Members {
		members = append(members, directory.Member{Record: member.Record, Liveness: directory.Liveness(member.Liveness)})
	}
	return members
}

func buildStatus(response *wire.ClusterStatusResponse, sizeBytes map[uint64]int64) *Status {
	status := &Status{
		ClusterID:             ID(response.ClusterId),
		CapacityBytes:         response.Space.GetCapacityBytes(),
		UsedBytes:             response.Space.GetUsedBytes(),
		AvailableBytes:        response.Space.GetAvailableBytes(),
		UnavailableRangeCount: countGaps(response.Routes),
	}
	members := decodeMembers(response)
	isLive := map[ID]bool{}
	for _, member := range members {
		isLive[ID(member.Record.NodeId)] = member.Liveness == directory.Live
	}

	replicaCounts, leaderCounts, rangeBytes := map[ID]int{}, map[ID]int{}, map[ID]int64{}
	for _, route := range response.Routes {
		rangeStatus := buildRangeStatus(route, sizeBytes[route.Range.RangeId])
		liveVoterCount := 0
		for _, nodeID := range rangeStatus.Voters {
			replicaCounts[nodeID]++
			rangeBytes[nodeID] += rangeStatus.SizeBytes
			if isLive[nodeID] {
				liveVoterCount++
			}
		}
		if isLive[ID(route.LeaderNodeId)] && liveVoterCount > len(rangeStatus.Voters)/2 {
			rangeStatus.Leader = ID(route.LeaderNodeId)
			leaderCounts[rangeStatus.Leader]++
		} else {
			status.UnavailableRangeCount++
		}
		if liveVoterCount < len(rangeStatus.Voters) {
			status.UnderReplicatedRangeCount++
		}
		status.Ranges = append(status.Ranges, rangeStatus)
	}

	for _, member := range members {
		record, nodeID := member.Record, ID(member.Record.NodeId)
		if member.Liveness == directory.Lost && replicaCounts[nodeID] == 0 {
			continue
		}
		status.Nodes = append(status.Nodes, MemberStatus{
			ID:             nodeID,
			Address:        record.Address,
			FailureDomain:  record.FailureDomain,
			Liveness:       member.Liveness.String(),
			ReplicaCount:   replicaCounts[nodeID],
			LeaderCount:    leaderCounts[nodeID],
			RangeBytes:     rangeBytes[nodeID],
			CapacityBytes:  record.CapacityBytes,
			UsedBytes:      record.UsedBytes,
			AvailableBytes: record.AvailableBytes,
		})
	}
	slices.SortStableFunc(status.Nodes, func(a, b MemberStatus) int { return cmp.Compare(a.Address, b.Address) })
	return status
}

func buildRangeStatus(route *wire.Route, sizeBytes int64) RangeStatus {
	descriptor := route.Range
	status := RangeStatus{
		ID:         ID(descriptor.RangeId),
		Space:      getSpaceName(descriptor.FirstGroup),
		FirstGroup: ID(descriptor.FirstGroup),
		LastGroup:  ID(descriptor.LastGroup),
		Generation: descriptor.Generation,
		Learners:   []ID{},
		SizeBytes:  sizeBytes,
	}
	for _, replica := range descriptor.Replicas {
		if replica.Role == wire.ReplicaDescriptor_LEARNER {
			status.Learners = append(status.Learners, ID(replica.NodeId))
		} else {
			status.Voters = append(status.Voters, ID(replica.NodeId))
		}
	}
	return status
}

func getSpaceName(group uint64) string {
	switch {
	case group < wire.FirstMetadataGroup:
		return "system"
	case group < wire.FirstDataGroup:
		return "metadata"
	default:
		return "data"
	}
}
