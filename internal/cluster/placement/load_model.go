package placement

import "slices"

// Loads are in cores: the estimated CPU time of requests per second.
const (
	// minOverload is the load below which a node needs no relief, however idle the others are.
	minOverload = 0.2
	// A node is overloaded above overloadRatio times the median.
	overloadRatio = 1.3
	// A part is large above largePartShare of the fair load.
	largePartShare = 0.25
	// A split must take minSplitLoadShare of the fair load from its range.
	minSplitLoadShare = 1.0 / 16
	// A range counts as one part, which no further node can share, if a split would take less than minDivisibleShare from it.
	minDivisibleShare = 1.0 / 8
	// maxIdleLoad is an eighth of the least load at which a range splits, so that a merge never reverses a split.
	maxIdleLoad = minFairLoad * largePartShare / 8
	minFairLoad = minOverload / 2
)

// nodeLoad is the sum of the parts on a node. Each voter of a range has one part, for
// applying the writes, and its leader has a second, for the requests. An action moves one part.
type nodeLoad struct {
	// large counts only the parts above loadLimits.largePart.
	total, large float64
}

// loadLimits are the thresholds of one plan.
type loadLimits struct {
	// fair is the load of each node at the best possible balance, apart from the nodes with a larger indivisible range.
	fair, largePart, overload float64
}

func (r *rangeModel) getVoterPart() float64 { return r.load.GetFollowerCores() }

func (r *rangeModel) getLeaderPart() float64 {
	return r.load.GetLeaderCores() - r.load.GetFollowerCores()
}

// getLoadOn returns the load of r on one of its voters.
func (r *rangeModel) getLoadOn(voter *nodeModel) float64 {
	if voter == r.leader {
		return r.load.GetLeaderCores()
	}
	return r.getVoterPart()
}

// isLoadCurrent is false after a split or a merge, until the leader has measured the load within the new bounds.
func (r *rangeModel) isLoadCurrent() bool {
	return r.load != nil && r.load.LastGroup == r.descriptor.LastGroup
}

// isIdle reports whether the load of r is known to be far below any that causes a split.
func (r *rangeModel) isIdle() bool { return r.isLoadCurrent() && r.load.LeaderCores < maxIdleLoad }

// addPart removes a part that is negative.
func (m *model) addPart(node *nodeModel, part float64) {
	node.load.total += part
	if max(part, -part) > m.loadLimits.largePart {
		node.load.large += part
	}
}

func (m *model) movePart(source, target *nodeModel, part float64) {
	m.addPart(source, -part)
	m.addPart(target, part)
}

// hasBalancedLoad is false for the ranges of file bytes. Hashing spreads their requests, and any voter serves their reads.
func (r *rangeModel) hasBalancedLoad() bool {
	return !r.space.holdsPayloads() && r.load.GetLeaderCores() > 0
}

// assignLoads sets the loads of the nodes, as they are after the actions planned so far, and m.loadLimits.
func (m *model) assignLoads() {
	ranges := slices.DeleteFunc(slices.Clone(m.ranges), func(r *rangeModel) bool { return !r.hasBalancedLoad() })
	fairLoad := max(computeFairLoad(ranges, len(m.servingNodes)), minFairLoad)
	m.loadLimits = loadLimits{fair: fairLoad, largePart: fairLoad * largePartShare, overload: minOverload}
	for _, r := range ranges {
		for _, voter := range r.voters {
			m.addPart(voter, r.getVoterPart())
		}
		if r.leader != nil {
			m.addPart(r.leader, r.getLeaderPart())
		}
	}
	if nodes := m.sortByLoad(); len(nodes) > 0 {
		m.loadLimits.overload = max(minOverload, overloadRatio*nodes[(len(nodes)-1)/2].load.total)
	}
}

// computeFairLoad leaves a whole node to each indivisible load above its result, and divides the rest evenly.
func computeFairLoad(ranges []*rangeModel, nodeCount int) float64 {
	var totalLoad float64
	var indivisibleLoads []float64
	for _, r := range ranges {
		for _, voter := range r.voters {
			totalLoad += r.getLoadOn(voter)
			if r.load.SplitShare < minDivisibleShare && r.getLoadOn(voter) > minFairLoad {
				indivisibleLoads = append(indivisibleLoads, r.getLoadOn(voter))
			}
		}
	}
	slices.Sort(indivisibleLoads)
	for _, load := range slices.Backward(indivisibleLoads) {
		if nodeCount > 1 && load*float64(nodeCount) > totalLoad {
			totalLoad, nodeCount = totalLoad-load, nodeCount-1
		}
	}
	return totalLoad / float64(max(nodeCount, 1))
}
