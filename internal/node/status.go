package node

import "fmt"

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
	// UnavailableRangeCount counts the ranges without a live leader or a live majority.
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
