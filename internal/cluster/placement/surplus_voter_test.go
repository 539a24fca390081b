package placement

import (
	"errors"
	"testing"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestSystemRangeRemovesLostVotersThatNoNodeCanReplace(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(SystemReplicaCount))
	s.setLiveness(4, gossip.Lost)
	s.runUntilStable()
	knownbug.ExpectFailure(t, "T198", func() error {
		if s.Routes[0].Range.FindReplica(s.getNodeID(4)) != nil {
			return errors.New("the lost node is still a voter of the system range")
		}
		return nil
	})
}
