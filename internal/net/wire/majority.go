package wire

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

// HasMajority reports whether the members for which isIncluded is true can elect a leader and commit.
// In a joint configuration, that takes a majority of the old voters and one of the new voters.
func (d *RangeDescriptor) HasMajority(isIncluded func(*ReplicaDescriptor) bool) bool {
	var tally quorum.Tally
	for _, member := range d.Replicas {
		if member.Role != ReplicaDescriptor_LEARNER {
			voter := quorum.Voter{IsIncoming: member.Role == ReplicaDescriptor_INCOMING_VOTER, IsOutgoing: member.Role == ReplicaDescriptor_OUTGOING_VOTER}
			tally.AddVoter(voter, isIncluded(member))
		}
	}
	return tally.HasMajority()
}

// HasNodeMajority is HasMajority for the members on the nodes for which isIncluded is true.
func (d *RangeDescriptor) HasNodeMajority(isIncluded func(nodeID uint64) bool) bool {
	return d.HasMajority(func(member *ReplicaDescriptor) bool { return isIncluded(member.NodeId) })
}

// ComputeMajorityDelay returns the least delay within which a majority answers, or 0 if no majority
// answers. getDelay returns the delay of a member, and whether that member answers at all.
func (d *RangeDescriptor) ComputeMajorityDelay(getDelay func(*ReplicaDescriptor) (time.Duration, bool)) time.Duration {
	var limits []time.Duration
	for _, member := range d.GetReplicas() {
		delay, _ := getDelay(member)
		limits = append(limits, delay)
	}
	slices.Sort(limits)
	for _, limit := range slices.Compact(limits) {
		if d.HasMajority(func(member *ReplicaDescriptor) bool {
			delay, isAnswering := getDelay(member)
			return isAnswering && delay <= limit
		}) {
			return limit
		}
	}
	return 0
}
