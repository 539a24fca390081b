package chunkclient

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// fullPeriod is how long a node counts as short of space after it has refused a part.
const fullPeriod = 5 * time.Second

// RangeHealth is what a client knows about the prospects of a write to a data range. All of it is a hint.
type RangeHealth struct {
	// IsKnown is false if no route is cached. The other fields are then zero.
	IsKnown, HasLeader bool
	// IsComplete reports that the range accepts payloads, and that no member of a write quorum has failed.
	// A coded range needs every member, so an outlier makes it incomplete too.
	IsComplete bool
	// HasSuspectedMember reports a coded range that is complete only if an unreachable member is merely overloaded.
	HasSuspectedMember bool
	// IsShortOfSpace and IsUnderPressure describe the worst member.
	IsShortOfSpace, IsUnderPressure bool
	// QueueDelay is the longest one of a member.
	QueueDelay time.Duration
	// TotalCreditWait sums this client's estimated waits for a credit at the members of a coded range.
	// It also shows the queues that are too short or too recent to saturate their nodes.
	TotalCreditWait time.Duration
}

// RateRange describes the range of group from cached state. It does not block.
func (c *Client) RateRange(group uint64) RangeHealth {
	route := c.router.Routes.Find(group)
	if route == nil {
		return RangeHealth{}
	}
	descriptor := route.Range
	lacksCode := wire.GetSpace(group) == wire.SpaceCoded && descriptor.Code == nil
	health := RangeHealth{IsKnown: true, HasLeader: c.leaderless.hasLeader(route), IsComplete: !lacksCode && !descriptor.IsSealed && c.hasWorkingQuorum(descriptor)}
	if descriptor.Code != nil && (slices.ContainsFunc(descriptor.Replicas, c.isOutlier) || c.avoidsUnresponsiveMember(descriptor)) {
		health.IsComplete = false
	}
	for _, member := range descriptor.Replicas {
		if descriptor.Code != nil && c.isPresumedOverloaded(member.NodeId) {
			health.HasSuspectedMember = true
		}
		if address, isKnown := c.router.GetAddress(member.NodeId); isKnown && descriptor.Code != nil {
			health.TotalCreditWait += c.credits.EstimateWait(address)
		}
		if fullTime, wasFull := c.fullTimes.Load(member.NodeId); wasFull && time.Since(fullTime.(time.Time)) < fullPeriod {
			health.IsShortOfSpace = true
		}
		if pressure := c.kv.GetPressure(member.NodeId); pressure.IsSaturated() {
			health.IsUnderPressure, health.QueueDelay = true, max(health.QueueDelay, pressure.GetQueueDelay())
		}
	}
	return health
}
