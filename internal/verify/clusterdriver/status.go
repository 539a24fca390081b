package clusterdriver

import "encoding/json"

// Status has the fields of `nereid status --json` that checks use.
type Status struct {
	ClusterID string       `json:"cluster_id"`
	Nodes     []NodeStatus `json:"nodes"`
	Ranges    []struct {
		ID     string   `json:"id"`
		Voters []string `json:"voters"`
	} `json:"ranges"`
	CapacityBytes             int64 `json:"capacity_bytes"`
	UsedBytes                 int64 `json:"used_bytes"`
	UnavailableRangeCount     int   `json:"unavailable_range_count"`
	UnderReplicatedRangeCount int   `json:"under_replicated_range_count"`
}

// NodeStatus is one node of a Status.
type NodeStatus struct {
	ID             string `json:"id"`
	Address        string `json:"address"`
	Liveness       string `json:"liveness"`
	LeaderCount    int64  `json:"leader_count"`
	RangeBytes     int64  `json:"range_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
}

// GetStatus runs `nereid status`.
func (c Cluster) GetStatus() (status Status, err error) {
	output, err := c.RunCommand(nil, "status", "--json")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

// ListLiveNodeIDs returns the nodes that the others reach.
func (s Status) ListLiveNodeIDs() (ids []string) {
	for _, node := range s.Nodes {
		if node.Liveness == "live" {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
