package monitor

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const (
	// maxListedCopyCount bounds Repair.Copies.
	maxListedCopyCount = 20
	// electionTimeout covers the election in the new range of a split, and the gossip of its result.
	electionTimeout      = 3 * time.Second
	electionPollInterval = 200 * time.Millisecond
)

// Health summarizes the problems of a cluster.
type Health string

// The values of Health.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	Unavailable Health = "unavailable"
)

// Status is an Observation with its diagnosis.
type Status struct {
	Health Health `json:"health"`
	// Problems is ordered by severity, the highest first.
	Problems []Problem `json:"problems"`
	// Overloads is empty unless nodes are overloaded, which alone leaves the cluster healthy.
	Overloads []Overload `json:"overloads"`
	Repair    Repair     `json:"repair"`
	// Scrub covers the nodes that are verifying their file bytes.
	Scrub Progress `json:"scrub,omitzero"`
	Observation
}

// Repair describes the replicas that are missing and the replicas that are being copied.
type Repair struct {
	// UnderReplicatedBytes is the size of the under-replicated ranges that have a leader.
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	CopyCount            int   `json:"copy_count"`
	// Copies lists the first of them, with repairs before moves.
	Copies []Copy `json:"copies"`
	// Progress covers the file bytes of repairs and moves.
	Progress Progress `json:"progress,omitzero"`
}

// Copy is a new replica that is catching up.
type Copy struct {
	RangeID       ID     `json:"range_id"`
	SizeBytes     int64  `json:"size_bytes"`
	SourceAddress string `json:"source_address"`
	TargetAddress string `json:"target_address"`
	// IsRepair is false for a move that balances or decommissions nodes.
	IsRepair bool `json:"is_repair"`
}

// GetStatus asks the cluster that has a node at one of addresses. While ranges lack only
// a leader, or a live node's heartbeats, it repeats that for up to electionTimeout, because no call fails during a short election.
func GetStatus(ctx context.Context, client *rpc.Client, addresses []string) (*Status, error) {
	deadline := time.Now().Add(electionTimeout)
	var reader observer
	observed, err := reader.Read(ctx, client, addresses)
	if err != nil {
		return nil, err
	}
	status := Diagnose(*observed)
	for (status.lacksOnlyLeaders() || status.hasDisconnectedNode()) && time.Now().Before(deadline) && clock.Sleep(ctx, electionPollInterval) {
		if observed, err := reader.Read(ctx, client, addresses); err == nil {
			status = Diagnose(*observed)
		}
	}
	return status, nil
}

// lacksOnlyLeaders reports whether ranges are unavailable although each has a live majority.
func (s *Status) lacksOnlyLeaders() bool {
	return s.Health == Unavailable && len(s.Problems[0].Addresses) == 0
}

func (s *Status) hasDisconnectedNode() bool {
	return slices.ContainsFunc(s.Nodes, func(m NodeStatus) bool { return m.IsDisconnected })
}

// Diagnose takes the ownership of observed.
func Diagnose(observed Observation) *Status {
	for index := range observed.Nodes {
		node := &observed.Nodes[index]
		node.Address, node.FailureDomain, node.Version = QuoteName(node.Address), QuoteName(node.FailureDomain), QuoteName(node.Version)
	}
	for index, address := range observed.LostAddresses {
		observed.LostAddresses[index] = QuoteName(address)
	}
	status := &Status{Health: Healthy, Overloads: findOverloads(observed.Nodes), Observation: observed}
	status.Repair, status.Scrub = status.describeRepair(), status.sumScrubs()
	status.Problems = findProblems(status)
	if len(status.Problems) > 0 {
		status.Health = status.Problems[0].Severity.getHealth()
	}
	return status
}

// indexNodes returns s.Nodes by ID.
func (s *Status) indexNodes() map[ID]NodeStatus {
	nodes := map[ID]NodeStatus{}
	for _, node := range s.Nodes {
		nodes[node.ID] = node
	}
	return nodes
}

func (s *Status) describeRepair() (repair Repair) {
	nodes, repairs, moves := s.indexNodes(), []Copy{}, []Copy{}
	for _, r := range s.Ranges {
		if r.IsUnderReplicated {
			repair.UnderReplicatedBytes += r.SizeBytes
		}
		for _, learner := range r.Learners {
			if !nodes[learner].IsLive() || r.Leader == 0 {
				continue
			}
			replicaCopy := Copy{r.ID, r.SizeBytes, nodes[r.Leader].Address, nodes[learner].Address, r.IsUnderReplicated}
			if replicaCopy.IsRepair {
				repairs = append(repairs, replicaCopy)
			} else {
				moves = append(moves, replicaCopy)
			}
		}
	}
	repair.CopyCount, repair.Progress = len(repairs)+len(moves), s.estimateCopyProgress()
	repair.Copies = slices.Clip(append(repairs, moves...)[:min(repair.CopyCount, maxListedCopyCount)])
	return repair
}
