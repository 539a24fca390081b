package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
)

func TestSystemRangeRemovesLostVotersThatNoNodeCanReplace(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(SystemReplicaCount))
	for _, index := range []int{4, 3} {
		s.setLiveness(index, gossip.Unreachable)
		s.runUntilStable()
		require.Len(t, s.Routes[0].Range.Replicas, index+1)
		s.setLiveness(index, gossip.Lost)
		s.runUntilStable()
		require.Len(t, s.Routes[0].Range.Replicas, index)
		require.Nil(t, s.Routes[0].Range.FindReplica(s.getNodeID(index)))
	}
	s.setLiveness(3, gossip.Live)
	s.setLiveness(4, gossip.Live)
	s.runUntilStable()
	require.Len(t, s.Routes[0].Range.Replicas, SystemReplicaCount)
}
