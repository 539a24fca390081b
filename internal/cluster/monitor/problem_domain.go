package monitor

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

// minDomainCount is the fewest failure domains among which the loss of any one leaves a majority.
const minDomainCount = 3

// findFailedDomains reports the domains of several nodes in which no node is live, because that points to one cause.
func findFailedDomains(status *Status) []Problem {
	downCounts, hasLiveNode := map[string]int{}, map[string]bool{}
	for _, node := range status.Nodes {
		if node.IsLive() {
			hasLiveNode[node.FailureDomain] = true
		} else if node.Mode == "serving" {
			downCounts[node.FailureDomain]++
		}
	}
	maps.DeleteFunc(downCounts, func(domain string, downCount int) bool { return downCount < 2 || hasLiveNode[domain] })
	if len(downCounts) == 0 {
		return nil
	}
	return []Problem{{
		"failure_domain_down", SeverityError,
		fmt.Sprintf("%s with no live node: %s", FormatCount(len(downCounts), "failure domain"), formatNames(slices.Sorted(maps.Keys(downCounts)))),
		"Check what its nodes share, such as power or a switch.",
		listAddresses(status, func(m NodeStatus) bool { return downCounts[m.FailureDomain] > 0 }),
	}}
}

// findSharedDomains reports the ranges that the failure of one domain would stop. That is an error if the
// cluster has enough domains to prevent it. With fewer it is a warning, because no repair can end it.
func findSharedDomains(status *Status) []Problem {
	nodes, isCritical, rangeCount := status.indexNodes(), map[string]bool{}, 0
	for _, r := range status.Ranges {
		r.Voters = slices.DeleteFunc(slices.Clone(r.Voters), func(voter ID) bool { return slices.Contains(r.OutgoingVoters, voter) })
		for _, voter := range r.Voters {
			domain := nodes[voter].FailureDomain
			if count := countVoters(r, nodes, func(m NodeStatus) bool { return m.FailureDomain == domain }); domain != "" && count > 1 && count > quorum.GetToleratedFailureCount(len(r.Voters)) {
				isCritical[domain] = true
				rangeCount++
				break
			}
		}
	}
	if rangeCount == 0 {
		return nil
	}
	isUsable := map[string]bool{}
	for _, node := range status.Nodes {
		if canReceiveReplica(node, 0) {
			isUsable[node.FailureDomain] = true
		}
	}
	severity, action := SeverityError, "The replicas move apart by themselves, as far as the other domains have space. Stop none of these domains until then."
	if len(isUsable) < minDomainCount {
		severity, action = SeverityWarning, fmt.Sprintf(
			"Nodes with free space run in %s, and surviving the loss of one takes %d. Add nodes on other hosts, or correct --failure-domain. The replicas then move apart by themselves.",
			FormatCount(len(isUsable), "failure domain"), minDomainCount)
	}
	summary := fmt.Sprintf("%s with a majority in one failure domain: %s", FormatCount(rangeCount, "range"), formatNames(slices.Sorted(maps.Keys(isCritical))))
	return []Problem{{"failure_domain_shared", severity, summary, action, []string{}}}
}
