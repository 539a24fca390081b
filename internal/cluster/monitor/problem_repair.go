package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
)

// findUnderReplicatedRanges tells whether the repair is blocked, is running, or waits for the repair delay.
func findUnderReplicatedRanges(status *Status) []Problem {
	nodes := status.indexNodes()
	targets := slices.DeleteFunc(slices.Clone(status.Nodes), func(m NodeStatus) bool { return !canReceiveReplica(m, 0) })
	slices.SortFunc(targets, func(a, b NodeStatus) int { return cmp.Compare(b.AvailableBytes, a.AvailableBytes) })
	lacksRewriteSpace := isRewriteBlocked(status)
	var rangeCount, blockedCount, waitingCount int
	for _, r := range status.Ranges {
		if !r.IsUnderReplicated || r.Leader == 0 {
			continue
		}
		// No repair begins for a live node, whose own problem says what to do.
		if countVoters(r, nodes, NodeStatus.IsLive) == len(r.Voters) &&
			countVoters(r, nodes, func(m NodeStatus) bool { return m.IsWaitingForPeers || m.IsDisconnected || m.LacksReplicaSpace }) > 0 {
			continue
		}
		rangeCount++
		if r.IsSealed && lacksRewriteSpace {
			blockedCount++
		}
		// A range that already has its new member needs no further node, and no further space. A sealed one is rewritten instead.
		if r.IsSealed || len(r.OutgoingVoters) > 0 || slices.ContainsFunc(r.Learners, func(learner ID) bool { return nodes[learner].IsLive() }) {
			continue
		}
		targetIndex := slices.IndexFunc(targets, func(m NodeStatus) bool { return !slices.Contains(r.Voters, m.ID) })
		if targetIndex < 0 || !canReceiveReplica(targets[targetIndex], r.SizeBytes) {
			blockedCount++
		} else if count := countVoters(r, nodes, isExpectedToReturn); count > 0 && count+countLiveVoters(r, nodes) == len(r.Voters) {
			waitingCount++
		}
	}

	action := "The repair is in progress and needs no action. Stop no other node until it has ended."
	switch {
	case rangeCount == 0:
		return nil
	case blockedCount+waitingCount < rangeCount:
	case waitingCount > 0:
		action = "Start the nodes that are down, or wait for the repair, which begins after " + status.formatRepairDelay()
		if slices.ContainsFunc(status.Nodes, func(m NodeStatus) bool { return isExpectedToReturn(m) && m.Mode == "drained" }) {
			action += fmt.Sprintf(", and for a drained node after at least %v", gossip.DrainedLossTimeout)
		}
		action += "."
	default:
		action = fmt.Sprintf("No node can take a new replica of %s. Start the nodes that are down, or add a node.", FormatCount(blockedCount, "range"))
	}
	if 0 < blockedCount && blockedCount < rangeCount {
		action += fmt.Sprintf(" No node can take a new replica of %s, which the repair will omit.", FormatCount(blockedCount, "range"))
	}
	summary := fmt.Sprintf("%s under-replicated (%s)", FormatCount(rangeCount, "range"), humanize.IBytes(uint64(status.Repair.UnderReplicatedBytes)))
	return []Problem{{"ranges_under_replicated", SeverityError, summary, action, []string{}}}
}

// describeRebuild returns the sentence that announces the rebuild of a down node's replicas, or "" if there can be none.
func (s *Status) describeRebuild() string {
	targets := listAddresses(s, func(m NodeStatus) bool { return canReceiveReplica(m, 0) })
	if s.UnavailableRangeCount > 0 || len(targets) < capacity.ReplicaCount {
		return ""
	}
	return fmt.Sprintf(" After %s its replicas are rebuilt on other nodes.", s.formatRepairDelay())
}

func canReceiveReplica(m NodeStatus, sizeBytes int64) bool {
	return m.IsLive() && m.Mode == "serving" && capacity.HasSpaceForReplica(int64(m.AvailableBytes), sizeBytes)
}

func isExpectedToReturn(m NodeStatus) bool {
	return m.Liveness == gossip.Unreachable.String() && m.Mode != "decommissioned"
}

func (s *Status) formatRepairDelay() string {
	return fmt.Sprintf("%v (--repair-delay)", time.Duration(s.RepairDelaySeconds*float64(time.Second)).Round(time.Millisecond))
}
