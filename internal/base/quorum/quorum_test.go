package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	raftquorum "go.etcd.io/raft/v3/quorum"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

func TestMajorityAndToleratedFailureCounts(t *testing.T) {
	for memberCount, expected := range []struct{ majorityCount, failureCount int }{{1, -1}, {1, 0}, {2, 0}, {2, 1}, {3, 1}, {3, 2}, {4, 2}} {
		assert.Equal(t, expected.majorityCount, quorum.GetMajorityCount(memberCount))
		assert.Equal(t, expected.failureCount, quorum.GetToleratedFailureCount(memberCount))
		assert.True(t, quorum.IsMajority(expected.majorityCount, memberCount))
		assert.False(t, quorum.IsMajority(expected.majorityCount-1, memberCount))
	}
	assert.False(t, new(quorum.Tally).HasMajority())
}

// Each voter has one of three roles and one of two votes, so a case is a number in base 6.
func TestTallyAgreesWithRaftOnEveryConfigurationOfUpToSixVoters(t *testing.T) {
	for voterCount, caseCount := 1, 6; voterCount <= 6; voterCount, caseCount = voterCount+1, caseCount*6 {
		for caseNumber := range caseCount {
			var tally quorum.Tally
			configuration, votes := raftquorum.JointConfig{{}, {}}, map[uint64]bool{}
			for voterID, digits := uint64(1), caseNumber; voterID <= uint64(voterCount); voterID, digits = voterID+1, digits/6 {
				voter := quorum.Voter{IsIncoming: digits%3 == 1, IsOutgoing: digits%3 == 2}
				votes[voterID] = digits%6 >= 3
				tally.AddVoter(voter, votes[voterID])
				if !voter.IsOutgoing {
					configuration[0][voterID] = struct{}{}
				}
				if !voter.IsIncoming {
					configuration[1][voterID] = struct{}{}
				}
			}
			// Raft treats an empty set as one that agrees to everything.
			expected := len(configuration[0]) > 0 && len(configuration[1]) > 0 && configuration.VoteResult(votes) == raftquorum.VoteWon
			require.Equal(t, expected, tally.HasMajority(), "configuration %v, votes %v", configuration, votes)
		}
	}
}
