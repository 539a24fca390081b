package capacity

import (
	"cmp"
	"net"
	"strings"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetFailureDomain returns the domain that an administrator has named for the node, or else the host of its address.
func GetFailureDomain(record *wire.NodeRecord) string {
	return cmp.Or(record.FailureDomain, getHost(record))
}

func getHost(record *wire.NodeRecord) string {
	host, _, _ := net.SplitHostPort(record.Address)
	// An address on an in-memory network has no port.
	return strings.ToLower(cmp.Or(host, record.Address))
}

// ComputeShares returns, for each of nodes, the fraction of the ranges that have a member
// on it in a balanced cluster. A range has memberCount members on these nodes on average.
//
// The shares are proportional to weights, which must be positive, as far as two rules of
// placement allow: a node holds at most one member of a range, and the members of a range
// are spread over the failure domains as evenly as possible.
func ComputeShares(nodes []*wire.NodeRecord, weights []float64, memberCount float64) []float64 {
	domains := groupIndexes(nodes, GetFailureDomain)
	memberCount = min(memberCount, float64(len(nodes)))
	maxMembersPerDomain := 0
	for placedCount := 0; float64(placedCount) < memberCount; maxMembersPerDomain++ {
		for _, indexes := range domains {
			if len(indexes) > maxMembersPerDomain {
				placedCount++
			}
		}
	}

	domainBounds, nodeBounds := make([]shareBounds, len(domains)), make([][]shareBounds, len(domains))
	for domainIndex, indexes := range domains {
		bounds := &domainBounds[domainIndex]
		bounds.minShare, bounds.maxShare = float64(min(len(indexes), max(maxMembersPerDomain-1, 0))), float64(min(len(indexes), maxMembersPerDomain))
		for _, index := range indexes {
			bounds.weight += weights[index]
			nodeBounds[domainIndex] = append(nodeBounds[domainIndex], shareBounds{weight: weights[index], maxShare: 1})
		}
	}
	shares := make([]float64, len(nodes))
	for domainIndex, domainShare := range divideProportionally(memberCount, domainBounds) {
		for position, share := range divideProportionally(domainShare, nodeBounds[domainIndex]) {
			shares[domains[domainIndex][position]] = share
		}
	}
	return shares
}

// groupIndexes returns the indexes of the nodes with each key, in order of the keys' first occurrence.
func groupIndexes[K comparable](nodes []*wire.NodeRecord, getKey func(*wire.NodeRecord) K) (groups [][]int) {
	positions := make(map[K]int, len(nodes))
	for index, record := range nodes {
		key := getKey(record)
		position, isKnown := positions[key]
		if !isKnown {
			position, positions[key] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[position] = append(groups[position], index)
	}
	return groups
}

type shareBounds struct {
	weight, minShare, maxShare float64
}

// divideProportionally bisects for the factor at which the weights, each limited to its bounds, add up to total.
func divideProportionally(total float64, parts []shareBounds) []float64 {
	if len(parts) == 1 {
		return []float64{total}
	}
	shares := make([]float64, len(parts))
	applyFactor := func(factor float64) (sum float64) {
		for index, part := range parts {
			shares[index] = min(max(factor*part.weight, part.minShare), part.maxShare)
			sum += shares[index]
		}
		return sum
	}
	var low, high float64
	for _, part := range parts {
		high = max(high, 2*part.maxShare/part.weight)
	}
	for middle := high / 2; low < middle && middle < high; middle = (low + high) / 2 {
		if applyFactor(middle) < total {
			low = middle
		} else {
			high = middle
		}
	}
	applyFactor(high)
	return shares
}
