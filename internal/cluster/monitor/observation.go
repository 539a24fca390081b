package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ID is a cluster, node or range ID. Its text form is hexadecimal, because a JSON number cannot hold 64 bits.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// Observation describes a cluster as one node sees it.
type Observation struct {
	ClusterID ID `json:"cluster_id"`
	// Nodes is ordered by address. It omits the nodes that have left and hold no replica.
	Nodes []NodeStatus `json:"nodes"`
	// LostAddresses names the omitted nodes that are neither decommissioned nor replaced at their address.
	LostAddresses []string `json:"lost_addresses"`
	// FencedNodes count as down in Nodes.
	FencedNodes []FencedNode `json:"fenced_nodes,omitempty"`
	// Ranges is ordered by group.
	Ranges    []RangeStatus `json:"ranges,omitempty"`
	FileSpace FileSpace     `json:"file_space"`
	Chunks    ChunkStatus   `json:"chunks"`
	// These three counters are sums over the live nodes, so a stored byte counts once per replica.
	CapacityBytes  uint64 `json:"capacity_bytes"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// UnavailableRangeCount counts the ranges without a live leader or a live majority,
	// and the intervals of groups for which the node knows no range.
	UnavailableRangeCount int `json:"unavailable_range_count"`
	// UnderReplicatedRangeCount counts the ranges with a voter that is not live, or too few voters.
	UnderReplicatedRangeCount int `json:"under_replicated_range_count"`
	// LacksSpaceForCopies is the field of wire.SpaceResponse.
	LacksSpaceForCopies bool `json:"-"`
	// SessionCount is the number of connected clients. It is nil while no answering node has counted them.
	SessionCount *int64 `json:"session_count"`
	// StalledClients describes the clients that keep failing to pin an open file.
	StalledClients []string `json:"stalled_clients,omitempty"`
	// Snapshots is nil before the first snapshot, and while the leader of their catalog does not answer.
	Snapshots *SnapshotStatus `json:"snapshots,omitempty"`
	// Usage is nil until the coordinator of the quotas has heard from every metadata range, and while it does not answer.
	Usage *UsageStatus `json:"usage,omitempty"`
	// RepairDelaySeconds is the setting of the node that plans the repairs.
	RepairDelaySeconds float64 `json:"repair_delay_seconds"`
}

// FileSpace is a wire.FileSpace: what df shows.
type FileSpace struct {
	CapacityBytes  uint64 `json:"capacity_bytes"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	ID            ID     `json:"id"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	// Liveness is "live", "unreachable" or "lost".
	Liveness string `json:"liveness"`
	// Mode is "serving", "drained" or "decommissioned".
	Mode         string `json:"mode"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// RangeBytes is the total size of the ranges with a replica on the node.
	RangeBytes     int64  `json:"range_bytes"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// These are 0 unless the engine is on a separate device.
	EngineCapacityBytes  uint64 `json:"engine_capacity_bytes"`
	EngineAvailableBytes uint64 `json:"engine_available_bytes"`
	// MarkerFailure is the field of the same name in wire.NodeRecord.
	MarkerFailure string `json:"marker_failure,omitempty"`
	Load

	// HasAnswered is false if the node sent no wire.NodeHealthResponse. The remaining fields are then zero.
	HasAnswered          bool    `json:"has_answered"`
	Version              string  `json:"version"`
	ClockOffsetSeconds   float64 `json:"clock_offset_seconds"`
	SyncLatencySeconds   float64 `json:"sync_latency_seconds"`
	IsClockSkewed        bool    `json:"is_clock_skewed"`
	IsDiskSlow           bool    `json:"is_disk_slow"`
	ChecksumFailureCount uint64  `json:"checksum_failure_count"`
	PayloadRepairCount   uint64  `json:"payload_repair_count"`
	// BackfillBytesPerSecond and Scrub are the fields of the same name in wire.NodeHealthResponse.
	BackfillBytesPerSecond float64  `json:"backfill_bytes_per_second,omitempty"`
	Scrub                  Progress `json:"scrub,omitzero"`
	// IncompleteReplicaCount counts the replicas that wait for rows which the disk has lost.
	IncompleteReplicaCount uint32 `json:"incomplete_replica_count"`
	// These four are the fields of the same name in wire.NodeHealthResponse.
	IsDriveStalled    bool   `json:"is_drive_stalled"`
	HasRefusedWrite   bool   `json:"has_refused_write"`
	IsWaitingForPeers bool   `json:"is_waiting_for_peers"`
	RelayedPeerCount  uint32 `json:"relayed_peer_count"`
	// HasDamagedChunks says that the node has yet to restore copies or fragments that its disk has lost.
	HasDamagedChunks bool `json:"has_damaged_chunks"`
	// IsDisconnected says that the leader of one of its ranges gets no heartbeats from the node, although it is live.
	IsDisconnected bool `json:"is_disconnected"`
	// LacksReplicaSpace says that one of its voters cannot store the writes that it has missed.
	LacksReplicaSpace bool `json:"lacks_replica_space"`
	// HasDivergedStore is the field of the same name in wire.NodeHealthResponse.
	HasDivergedStore bool `json:"has_diverged_store,omitempty"`
}

// Load describes a live node that cannot keep up. It is zero for any other.
type Load struct {
	// SaturatedResource is "processor", "disk" or "network".
	SaturatedResource string  `json:"saturated_resource,omitempty"`
	QueueDelaySeconds float64 `json:"queue_delay_seconds,omitempty"`
}

// buildLoad takes the pressure of a live node, which may be nil. A stalled disk is a failure, and no load.
func buildLoad(pressure *wire.Pressure) Load {
	if !pressure.IsSaturated() || pressure.IsStalled {
		return Load{}
	}
	return Load{strings.ToLower(pressure.Resource.String()), pressure.GetQueueDelay().Seconds()}
}

// IsOverloaded reports whether a resource is saturated.
func (l Load) IsOverloaded() bool { return l.SaturatedResource != "" }

// IsLive reports whether the other nodes reach the node.
func (m NodeStatus) IsLive() bool { return m.Liveness == gossip.Live.String() }

// IsVoting reports whether the replicas of the node count toward a majority.
func (m NodeStatus) IsVoting() bool { return m.IsLive() && !m.IsWaitingForPeers }

// RangeStatus describes one range.
type RangeStatus struct {
	ID ID `json:"id"`
	// Space is "system", "coded", "metadata" or "data".
	Space      string `json:"space"`
	FirstGroup ID     `json:"first_group"`
	LastGroup  ID     `json:"last_group"`
	Generation uint64 `json:"generation"`
	// Leader is 0 if the range has no live leader.
	Leader   ID   `json:"leader"`
	Voters   []ID `json:"voters"`
	Learners []ID `json:"learners"`
	// OutgoingVoters names the nodes in Voters whose replacement has caught up and is already one of Voters.
	OutgoingVoters []ID `json:"outgoing_voters,omitempty"`
	// IncomingVoters names those replacements. While either list has a voter, the configuration is joint.
	IncomingVoters []ID `json:"incoming_voters,omitempty"`
	// SizeBytes is 0 if the leader did not answer.
	SizeBytes         int64 `json:"size_bytes"`
	IsUnderReplicated bool  `json:"is_under_replicated"`
	// The fragment counts are 0 in a range without an erasure code. IsSealed means that its chunks are being rewritten as copies.
	DataFragmentCount   uint32      `json:"data_fragment_count,omitempty"`
	ParityFragmentCount uint32      `json:"parity_fragment_count,omitempty"`
	IsSealed            bool        `json:"is_sealed,omitempty"`
	Chunks              ChunkStatus `json:"chunks,omitzero"`
}

// HasMajority reports whether the voters for which isIncluded is true can elect a leader and commit.
func (r RangeStatus) HasMajority(isIncluded func(voter ID) bool) bool {
	var tally quorum.Tally
	for _, voter := range r.Voters {
		tally.AddVoter(quorum.Voter{IsIncoming: slices.Contains(r.IncomingVoters, voter), IsOutgoing: slices.Contains(r.OutgoingVoters, voter)}, isIncluded(voter))
	}
	return tally.HasMajority()
}

// buildObservation takes healthReports by node ID, of the nodes that answered.
func (r *observer) buildObservation(response *wire.ClusterStatusResponse, healthReports map[uint64]*wire.NodeHealthResponse) *Observation {
	files := response.Space.GetFiles()
	status := &Observation{
		ClusterID:             ID(response.ClusterId),
		LostAddresses:         []string{},
		FileSpace:             FileSpace{files.GetCapacityBytes(), files.GetUsedBytes(), files.GetAvailableBytes()},
		CapacityBytes:         response.Space.GetCapacityBytes(),
		UsedBytes:             response.Space.GetUsedBytes(),
		AvailableBytes:        response.Space.GetAvailableBytes(),
		LacksSpaceForCopies:   response.Space.GetLacksSpaceForCopies(),
		UnavailableRangeCount: CountGaps(response.Routes),
	}
	sizeBytes := map[uint64]int64{}
	backlogs := map[uint64]*wire.PayloadBacklog{}
	for _, health := range healthReports {
		for rangeID, backlog := range health.GetBacklogs() {
			MergeBacklog(backlogs, rangeID, backlog)
		}
		maps.Copy(sizeBytes, health.GetRangeSizeBytes())
		status.SessionCount = cmp.Or(status.SessionCount, health.SessionCount)
		if clients := health.GetStalledClients(); clients != nil {
			status.StalledClients = slices.Sorted(slices.Values(clients))
		}
		if catalog := health.GetSnapshotCatalog(); catalog != nil {
			status.Snapshots = new(BuildSnapshotStatus(catalog))
		}
		if summary := health.GetUsage(); summary != nil {
			status.Usage = new(BuildUsageStatus(summary))
		}
	}
	nodes := map[ID]*NodeStatus{}
	for _, node := range response.Nodes {
		nodeID := node.Record.NodeId
		nodes[ID(nodeID)] = buildNodeStatus(decodeNode(node), healthReports[nodeID])
		// The members are in order of ID, and the first live one is the coordinator.
		status.RepairDelaySeconds = cmp.Or(status.RepairDelaySeconds, time.Duration(healthReports[nodeID].GetRepairDelayNanoseconds()).Seconds())
	}

	for _, route := range response.Routes {
		rangeStatus := buildRangeStatus(route, sizeBytes[route.Range.RangeId])
		leaderID, health := r.assessRoute(route, nodes, healthReports)
		for _, nodeID := range rangeStatus.Voters {
			if node := nodes[nodeID]; node != nil {
				node.ReplicaCount++
				node.RangeBytes += rangeStatus.SizeBytes
			}
		}
		if health.IsAvailable {
			rangeStatus.Leader = ID(leaderID)
			nodes[rangeStatus.Leader].LeaderCount++
		} else {
			status.UnavailableRangeCount++
		}
		if rangeStatus.IsUnderReplicated = health.IsUnderReplicated; health.IsUnderReplicated {
			status.UnderReplicatedRangeCount++
		}
		rangeStatus.Chunks = BuildChunkStatus(backlogs[route.Range.RangeId])
		if health.LiveVoterCount == 0 && wire.GetSpace(route.Range.FirstGroup).HoldsPayloads() {
			rangeStatus.Chunks.UncountedRangeCount = 1
		}
		status.Chunks.AddChunks(rangeStatus.Chunks)
		status.Ranges = append(status.Ranges, rangeStatus)
	}
	if len(status.Ranges) == 0 || status.Ranges[0].Leader == 0 {
		status.SessionCount = nil
	}
	status.addNodes(response.Nodes, nodes)
	return status
}

func (s *Observation) addNodes(encodedMembers []*wire.ClusterStatusResponse_Node, nodes map[ID]*NodeStatus) {
	isLost, isAccountedFor := map[string]bool{}, map[string]bool{}
	for _, encoded := range encodedMembers {
		node, address := decodeNode(encoded), encoded.Record.Address
		if status := nodes[ID(node.Record.NodeId)]; !node.HasLeft() || status.ReplicaCount > 0 {
			s.Nodes, isAccountedFor[address] = append(s.Nodes, *status), true
		} else if node.IsRetained() {
			isLost[address] = true
		}
	}
	for _, address := range slices.Sorted(maps.Keys(isLost)) {
		if !isAccountedFor[address] {
			s.LostAddresses = append(s.LostAddresses, address)
		}
	}
	slices.SortStableFunc(s.Nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Address, b.Address) })
}

func decodeNode(node *wire.ClusterStatusResponse_Node) gossip.Node {
	return gossip.Node{Record: node.Record, Liveness: gossip.Liveness(node.Liveness)}
}

func buildNodeStatus(node gossip.Node, health *wire.NodeHealthResponse) *NodeStatus {
	record := node.Record
	var load Load
	if node.Liveness == gossip.Live {
		load = buildLoad(record.Pressure)
	}
	return &NodeStatus{
		ID:                     ID(record.NodeId),
		Address:                record.Address,
		FailureDomain:          capacity.GetFailureDomain(record),
		Liveness:               node.Liveness.String(),
		Mode:                   strings.ToLower(node.GetMode().String()),
		CapacityBytes:          record.CapacityBytes,
		UsedBytes:              record.UsedBytes,
		AvailableBytes:         record.AvailableBytes,
		EngineCapacityBytes:    record.EngineCapacityBytes,
		EngineAvailableBytes:   record.EngineAvailableBytes,
		MarkerFailure:          record.MarkerFailure,
		Load:                   load,
		HasDamagedChunks:       health.GetHasDamagedChunks(),
		HasAnswered:            health != nil,
		Version:                health.GetVersion(),
		ClockOffsetSeconds:     time.Duration(health.GetClockOffsetNanoseconds()).Seconds(),
		SyncLatencySeconds:     time.Duration(health.GetSyncLatencyNanoseconds()).Seconds(),
		IsClockSkewed:          health.GetIsClockSkewed(),
		IsDiskSlow:             health.GetIsDiskSlow(),
		IsDriveStalled:         health.GetIsDriveStalled(),
		HasRefusedWrite:        health.GetHasRefusedWrite(),
		ChecksumFailureCount:   health.GetChecksumFailureCount(),
		PayloadRepairCount:     health.GetPayloadRepairCount(),
		BackfillBytesPerSecond: float64(health.GetBackfillBytesPerSecond()),
		Scrub:                  buildScrubProgress(health.GetScrub()),
		IsWaitingForPeers:      health.GetIsWaitingForPeers(),
		RelayedPeerCount:       health.GetRelayedPeerCount(),
		IncompleteReplicaCount: health.GetIncompleteReplicaCount(),
		HasDivergedStore:       health.GetHasDivergedStore(),
	}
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

		DataFragmentCount:   descriptor.Code.GetDataFragmentCount(),
		ParityFragmentCount: descriptor.Code.GetParityFragmentCount(),
		IsSealed:            descriptor.IsSealed,
	}
	for _, replica := range descriptor.Replicas {
		if replica.Role == wire.ReplicaDescriptor_LEARNER {
			status.Learners = append(status.Learners, ID(replica.NodeId))
		} else {
			status.Voters = append(status.Voters, ID(replica.NodeId))
		}
		if replica.Role == wire.ReplicaDescriptor_INCOMING_VOTER {
			status.IncomingVoters = append(status.IncomingVoters, ID(replica.NodeId))
		}
		if replica.Role == wire.ReplicaDescriptor_OUTGOING_VOTER {
			status.OutgoingVoters = append(status.OutgoingVoters, ID(replica.NodeId))
		}
	}
	return status
}

// getSpaceName returns the value of RangeStatus.Space for a range that begins at group.
func getSpaceName(group uint64) string {
	switch wire.GetSpace(group) {
	case wire.SpaceSystem:
		return "system"
	case wire.SpaceCoded:
		return "coded"
	case wire.SpaceMetadata:
		return "metadata"
	default:
		return "data"
	}
}
