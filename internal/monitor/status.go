package monitor

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/node"
	"github.com/nereidfs/nereid/internal/rpc"
)

// maxListedCopyCount bounds Repair.Copies.
const maxListedCopyCount = 20

// Health summarizes the problems of a cluster.
type Health string

// The values of Health.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	Unavailable Health = "unavailable"
)

// Status is a node.Status with its diagnosis.
type Status struct {
	Health Health `json:"health"`
	// Problems is ordered by severity, the highest first.
	Problems []Problem `json:"problems"`
	Repair   Repair    `json:"repair"`
	node.Status
}

// Repair describes the replicas that are missing and those that are being copied.
type Repair struct {
	// UnderReplicatedBytes is the size of the under-replicated ranges that have a leader.
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	CopyCount            int   `json:"copy_count"`
	// Copies lists the first of them, with repairs before moves.
	Copies []Copy `json:"copies"`
}

// Copy is a new replica that is catching up.
type Copy struct {
	RangeID       node.ID `json:"range_id"`
	SizeBytes     int64   `json:"size_bytes"`
	SourceAddress string  `json:"source_address"`
	TargetAddress string  `json:"target_address"`
	// IsRepair is false for a move that balances or decommissions nodes.
	IsRepair bool `json:"is_repair"`
}

// GetStatus asks the cluster that has a node at one of addresses.
func GetStatus(ctx context.Context, client *rpc.Client, addresses []string) (*Status, error) {
	status, err := node.GetStatus(ctx, client, addresses)
	if err != nil {
		return nil, err
	}
	return Diagnose(*status), nil
}

// Diagnose takes the ownership of observed.
func Diagnose(observed node.Status) *Status {
	for index := range observed.Nodes {
		member := &observed.Nodes[index]
		member.Address, member.FailureDomain = QuoteName(member.Address), QuoteName(member.FailureDomain)
	}
	for index, address := range observed.LostAddresses {
		observed.LostAddresses[index] = QuoteName(address)
	}
	status := &Status{Health: Healthy, Status: observed}
	status.Repair = status.describeRepair()
	status.Problems = findProblems(status)
	if len(status.Problems) > 0 {
		status.Health = status.Problems[0].Severity.getHealth()
	}
	return status
}

// indexNodes returns s.Nodes by ID.
func (s *Status) indexNodes() map[node.ID]node.MemberStatus {
	members := map[node.ID]node.MemberStatus{}
	for _, member := range s.Nodes {
		members[member.ID] = member
	}
	return members
}

func (s *Status) describeRepair() (repair Repair) {
	members, repairs, moves := s.indexNodes(), []Copy{}, []Copy{}
	for _, r := range s.Ranges {
		if r.IsUnderReplicated {
			repair.UnderReplicatedBytes += r.SizeBytes
		}
		for _, learner := range r.Learners {
			if !members[learner].IsLive() || r.Leader == 0 {
				continue
			}
			replicaCopy := Copy{r.ID, r.SizeBytes, members[r.Leader].Address, members[learner].Address, r.IsUnderReplicated}
			if replicaCopy.IsRepair {
				repairs = append(repairs, replicaCopy)
			} else {
				moves = append(moves, replicaCopy)
			}
		}
	}
	repair.CopyCount = len(repairs) + len(moves)
	repair.Copies = slices.Clip(append(repairs, moves...)[:min(repair.CopyCount, maxListedCopyCount)])
	return repair
}
