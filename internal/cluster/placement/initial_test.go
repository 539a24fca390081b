package placement

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestInitialRangesCoverAllGroupsWithDistinctVoters(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		domains := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "b", "c", "d"}), 3, 20).Draw(r, "domains")
		s := newSimulation(t, domains, rapid.IntRange(1, 50).Draw(r, "metadataRangeCount"), rapid.IntRange(1, 50).Draw(r, "dataRangeCount"))
		m := buildModel(s.View)
		allDomains := map[string]int{}
		for _, node := range m.servingNodes {
			allDomains[node.domain]++
		}
		// Five voters in three domains of which two have one node would have a majority in the third.
		nodeCounts := slices.Sorted(maps.Values(allDomains))
		holdsFiveVoters := len(domains) >= 5 && (len(nodeCounts) != 3 || nodeCounts[1] > 1)

		var nextGroup uint64
		for index, modeled := range m.ranges {
			expectedVoterCount := 3
			if index == 0 && holdsFiveVoters {
				expectedVoterCount = 5
			}
			require.Equal(r, nextGroup, modeled.descriptor.FirstGroup)
			require.Len(r, modeled.descriptor.Replicas, expectedVoterCount)
			require.Len(r, modeled.voters, expectedVoterCount)
			require.Equal(r, min(expectedVoterCount, len(allDomains)), modeled.countDomains())
			nextGroup = modeled.descriptor.LastGroup + 1
		}
		require.Equal(r, wire.FirstMetadataGroup-1, m.ranges[0].descriptor.LastGroup)
		require.Equal(r, uint64(math.MaxUint64), nextGroup-1)
	})
}

func TestInitialRangesAreBalancedOverFewCopysets(t *testing.T) {
	for _, domains := range [][]string{makeDefaultDomains(3), makeDefaultDomains(6), makeDefaultDomains(7), makeDefaultDomains(60), makeNamedDomains(4, 4, 4)} {
		nodeCount := len(domains)
		s := newSimulation(t, domains, 4*nodeCount, 16*nodeCount)
		l := s.measureLoad()
		// The system range accounts for the difference of one.
		assert.LessOrEqual(t, slices.Max(l.replicaCounts)-slices.Min(l.replicaCounts), 1.0, "%d nodes", nodeCount)
		assert.LessOrEqual(t, slices.Max(l.leaderCounts)-slices.Min(l.leaderCounts), 1.0, "%d nodes", nodeCount)
		assert.LessOrEqual(t, s.countCopysets(), permutationCount*nodeCount+1, "%d nodes", nodeCount)
		assert.Empty(t, Plan(s.View), "%d nodes", nodeCount)
	}
}

func TestInitialRangesDivideNoLocalityPrefix(t *testing.T) {
	routes := newSimulation(t, makeDefaultDomains(3), 24, 1).Routes
	for _, route := range routes[2 : len(routes)-1] {
		assert.NotEqual(t, schema.GetLocalityPrefix(route.Range.FirstGroup-1), schema.GetLocalityPrefix(route.Range.FirstGroup))
	}
}
