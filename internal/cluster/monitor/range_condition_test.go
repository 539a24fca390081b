package monitor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestJointRangeNeedsAMajorityOfEachConfiguration(t *testing.T) {
	const voter, incoming, outgoing = wire.ReplicaDescriptor_VOTER, wire.ReplicaDescriptor_INCOMING_VOTER, wire.ReplicaDescriptor_OUTGOING_VOTER
	for name, testCase := range map[string]struct {
		// The node with the ID N has roles[N-1].
		roles    []wire.ReplicaDescriptor_Role
		isLive   map[uint64]bool
		expected bool
	}{
		"half of the union decides":    {[]wire.ReplicaDescriptor_Role{voter, voter, outgoing, incoming}, map[uint64]bool{1: true, 2: true}, true},
		"only the old voters decide":   {[]wire.ReplicaDescriptor_Role{voter, voter, outgoing, incoming}, map[uint64]bool{1: true, 3: true}, false},
		"most of the union is too few": {[]wire.ReplicaDescriptor_Role{voter, voter, incoming}, map[uint64]bool{1: true, 3: true}, false},
	} {
		route := &wire.Route{Range: &wire.RangeDescriptor{}, LeaderNodeId: 1}
		for index, role := range testCase.roles {
			route.Range.Replicas = append(route.Range.Replicas, &wire.ReplicaDescriptor{NodeId: uint64(index + 1), Role: role})
		}
		assert.Equal(t, testCase.expected, AssessRange(route, testCase.isLive).IsAvailable, name)
		assert.Equal(t, testCase.expected, buildRangeStatus(route, 0).HasMajority(func(nodeID ID) bool { return testCase.isLive[uint64(nodeID)] }), name)
	}
}
