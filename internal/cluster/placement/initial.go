package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// SystemReplicaCount is the number of voters of a system range in a cluster with that many nodes.
	SystemReplicaCount = 5
	// MaxInitialRangeCount is the number of units into which a space is cut. In
	// the metadata space a unit is one locality prefix, so no initial range divides a locality prefix.
	MaxInitialRangeCount = 1 << 16
	// permutationCount limits the copysets: each permutation gives a node at most four peers.
	permutationCount = 4
)

// BuildInitialRanges returns one system range, and ranges of equal width in the
// metadata and data spaces. The first replica of each is its intended leader.
// If nodes can hold the code, so has the coded space; otherwise it is part of the system range.
// The result is a function of the arguments.
//
// There must be at least capacity.ReplicaCount nodes, and both counts must be in [1, MaxInitialRangeCount].
func BuildInitialRanges(nodes []*wire.NodeRecord, metadataRangeCount, dataRangeCount int, coding Coding, random *rand.Rand) []*wire.RangeDescriptor {
	firstGroups := slices.Concat(
		[]uint64{wire.FirstSystemGroup},
		divideSpace(wire.FirstMetadataGroup, wire.FirstDataGroup-1, metadataRangeCount),
		divideSpace(wire.FirstDataGroup, math.MaxUint64, dataRangeCount),
	)
	var permutations [permutationCount][]*wire.NodeRecord
	for index := range permutations {
		permutations[index] = shuffleByDomain(nodes, random)
	}

	descriptors := buildDescriptors(firstGroups, math.MaxUint64, random)
	for index, descriptor := range descriptors {
		// Counting from the end keeps the system range, which has more voters, out of the complete rounds.
		position := len(firstGroups) - 1 - index
		permutation := permutations[position/len(nodes)%permutationCount]
		assignVoters(descriptor, permutation, position%len(nodes))
	}
	if !capacity.CanPlaceCode(nodes, coding.Code) {
		return descriptors
	}
	descriptors[0].LastGroup = wire.FirstCodedGroup - 1
	return slices.Insert(descriptors, 1, buildCodedRanges(permutations[:], coding, random)...)
}

func buildCodedRanges(permutations [][]*wire.NodeRecord, coding Coding, random *rand.Rand) []*wire.RangeDescriptor {
	nodeCount := len(permutations[0])
	// A permutation gives a node one copyset if the fragment count divides nodeCount, and otherwise up to one for each fragment.
	copysetsPerPermutation := 1
	for copysetsPerPermutation*nodeCount%coding.Code.GetFragmentCount() != 0 {
		copysetsPerPermutation++
	}
	permutations = permutations[:max(1, permutationCount/copysetsPerPermutation)]
	descriptors := buildDescriptors(divideSpace(wire.FirstCodedGroup, wire.FirstMetadataGroup-1, coding.getRangeCount(nodeCount)), wire.FirstMetadataGroup-1, random)
	for index, descriptor := range descriptors {
		descriptor.Code = coding.Code.CloneVT()
		assignVoters(descriptor, permutations[index/nodeCount%len(permutations)], index%nodeCount)
		for slot, replica := range descriptor.Replicas {
			replica.Slot = uint32(slot)
		}
	}
	return descriptors
}

// buildDescriptors returns adjacent ranges without members, of which the last ends at lastGroup.
func buildDescriptors(firstGroups []uint64, lastGroup uint64, random *rand.Rand) []*wire.RangeDescriptor {
	descriptors := make([]*wire.RangeDescriptor, len(firstGroups))
	for index, firstGroup := range firstGroups {
		descriptors[index] = &wire.RangeDescriptor{RangeId: random.Uint64() | 1, FirstGroup: firstGroup, LastGroup: lastGroup, Generation: 1, NextReplicaId: 1}
		if index > 0 {
			descriptors[index-1].LastGroup = firstGroup - 1
		}
	}
	return descriptors
}

func assignVoters(descriptor *wire.RangeDescriptor, permutation []*wire.NodeRecord, firstIndex int) {
	for _, node := range chooseCopyset(permutation, firstIndex, getExpectedVoterCount(descriptor, getSystemVoterCount(permutation))) {
		descriptor.Replicas = append(descriptor.Replicas, &wire.ReplicaDescriptor{ReplicaId: descriptor.NextReplicaId, NodeId: node.NodeId})
		descriptor.NextReplicaId++
	}
}

func getExpectedVoterCount(descriptor *wire.RangeDescriptor, systemVoterCount int) int {
	if wire.GetSpace(descriptor.FirstGroup) == wire.SpaceSystem {
		return systemVoterCount
	}
	return max(capacity.ReplicaCount, descriptor.Code.GetFragmentCount())
}

// getSystemVoterCount returns SystemReplicaCount if nodes can hold that many voters,
// unless only fewer voters would survive the loss of any one failure domain.
func getSystemVoterCount(nodes []*wire.NodeRecord) int {
	nodeCounts, placeableCount := map[string]int{}, 0
	for _, node := range nodes {
		domain := capacity.GetFailureDomain(node)
		if nodeCounts[domain]++; nodeCounts[domain] <= quorum.GetToleratedFailureCount(SystemReplicaCount) {
			placeableCount++
		}
	}
	if len(nodes) >= SystemReplicaCount && (placeableCount >= SystemReplicaCount || len(nodeCounts) < capacity.ReplicaCount) {
		return SystemReplicaCount
	}
	return capacity.ReplicaCount
}

// divideSpace returns the first group of each of rangeCount intervals.
func divideSpace(firstGroup, lastGroup uint64, rangeCount int) []uint64 {
	unitWidth := (lastGroup - firstGroup + 1) / MaxInitialRangeCount
	firstGroups := make([]uint64, rangeCount)
	for index := range firstGroups {
		firstGroups[index] = firstGroup + uint64(index*MaxInitialRangeCount/rangeCount)*unitWidth
	}
	return firstGroups
}

// shuffleByDomain returns a random order in which the nodes of each domain are adjacent.
func shuffleByDomain(nodes []*wire.NodeRecord, random *rand.Rand) []*wire.NodeRecord {
	var domains []string
	nodesByDomain := map[string][]*wire.NodeRecord{}
	for _, index := range random.Perm(len(nodes)) {
		nodeDomain := capacity.GetFailureDomain(nodes[index])
		if nodesByDomain[nodeDomain] == nil {
			domains = append(domains, nodeDomain)
		}
		nodesByDomain[nodeDomain] = append(nodesByDomain[nodeDomain], nodes[index])
	}
	var permutation []*wire.NodeRecord
	for _, nodeDomain := range domains {
		permutation = append(permutation, nodesByDomain[nodeDomain]...)
	}
	return permutation
}

// chooseCopyset returns voterCount nodes at equal distances around permutation.
// Over all values of firstIndex, every node then leads once and is a member
// equally often. The domains are distinct unless one has more than its share of
// the nodes; in that case a node of a domain with the fewest voters is substituted.
func chooseCopyset(permutation []*wire.NodeRecord, firstIndex, voterCount int) []*wire.NodeRecord {
	var copyset []*wire.NodeRecord
	voterCounts := map[string]int{}
	countDomainVoters := func(node *wire.NodeRecord) int { return voterCounts[capacity.GetFailureDomain(node)] }
	for voterIndex := range voterCount {
		node := permutation[(firstIndex+voterIndex*len(permutation)/voterCount)%len(permutation)]
		if countDomainVoters(node) > 0 {
			substitutes := slices.DeleteFunc(slices.Clone(permutation), func(other *wire.NodeRecord) bool { return slices.Contains(copyset, other) })
			minCount := voterCount
			for _, other := range substitutes {
				minCount = min(minCount, countDomainVoters(other))
			}
			substitutes = slices.DeleteFunc(substitutes, func(other *wire.NodeRecord) bool { return countDomainVoters(other) > minCount })
			if !slices.Contains(substitutes, node) {
				node = substitutes[firstIndex%len(substitutes)]
			}
		}
		copyset = append(copyset, node)
		voterCounts[capacity.GetFailureDomain(node)]++
	}
	return copyset
}
