package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (s *simulation) requireMajorityOutsideEachDomain(t require.TestingT) {
	for _, r := range buildModel(s.View).ranges {
		for _, voter := range r.voters {
			require.Less(t, 2*r.countDomainVoters(voter, nil), len(r.voters), "domain %s in range %v", voter.domain, r.descriptor)
		}
	}
}

// The five voters of the system range must be two, two and one in three domains.
func TestEveryRangeSurvivesTheLossOfOneOfThreeOrMoreDomains(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		domains := makeNamedDomains(rapid.SliceOfN(rapid.IntRange(2, 5), 3, 4).Draw(r, "nodeCounts")...)
		newSimulation(t, domains, 4, rapid.IntRange(1, 20).Draw(r, "dataRangeCount")).requireMajorityOutsideEachDomain(r)

		// This layout was made while each node was a domain of its own.
		s := newSimulation(t, makeDefaultDomains(len(domains)), 8, 32)
		for index, host := range rapid.Permutation(domains).Draw(r, "hosts") {
			s.Nodes[index].Record.Address = fmt.Sprintf("%s:%d", host, 7400+index)
		}
		s.runUntilStable()
		s.requireMajorityOutsideEachDomain(r)
	})
}

func TestDataFillsUnequalDisksEvenly(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(8))
	for index, clusterNode := range s.Nodes {
		clusterNode.Record.CapacityBytes = 1 << (40 + 2*(index%2))
	}
	s.runUntilStable()
	fractions := s.measureLoad().bytes
	for index, clusterNode := range s.Nodes {
		fractions[index] /= float64(clusterNode.Record.CapacityBytes)
	}
	assert.Less(t, getMaxDeviation(fractions), 0.10)
	assert.False(t, hasUnderfilledNode(s.View))
}

func TestSystemRangeSurvivesTheLossOfOneOfThreeUnequalDomains(t *testing.T) {
	newSimulation(t, makeNamedDomains(3, 1, 1), 4, 4).requireMajorityOutsideEachDomain(t)

	grown := newSimulation(t, makeNamedDomains(1, 1, 1), 4, 4)
	grown.addNodes(makeNamedDomains(2))
	grown.runUntilStable()
	grown.requireMajorityOutsideEachDomain(t)

	decommissioned := newSimulation(t, makeNamedDomains(2, 2, 1), 4, 4)
	decommissioned.Nodes[0].Record.Mode = &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED}
	for _, route := range decommissioned.Routes { // Such a node gives up its leadership by itself.
		for _, replica := range route.Range.Replicas {
			if route.LeaderNodeId == decommissioned.Nodes[0].Record.NodeId {
				route.LeaderNodeId = replica.NodeId
			}
		}
	}
	decommissioned.runUntilStable()
	decommissioned.requireMajorityOutsideEachDomain(t)

	repaired := newSimulation(t, makeNamedDomains(2, 3, 1), 4, 4)
	repaired.setLiveness(0, gossip.Lost)
	repaired.runUntilStable()
	repaired.requireMajorityOutsideEachDomain(t)
}
