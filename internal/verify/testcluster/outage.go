package testcluster

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// CrashMajorityOf crashes the last nodes, after it has moved the replicas so that
// only the range that contains group loses its majority. It returns their indexes.
func (c *Cluster) CrashMajorityOf(group uint64) (crashedIndexes []int) {
	c.t.Helper()
	var indexes []int
	for index := range c.CountNodes() {
		indexes = append(indexes, index)
	}
	survivorCount := len(indexes) - len(c.ListReplicaNodes(group))/2 - 1
	for _, route := range c.GetNode(0).GetDirectory().ListRoutes() {
		voterCount := len(c.ListReplicaNodes(route.Range.FirstGroup))
		if route.Range.ContainsGroup(group) {
			c.moveVoters(group, indexes[len(indexes)-voterCount:])
		} else {
			require.Greater(c.t, 2*survivorCount, voterCount, "too few nodes remain for the range of group %#x", route.Range.FirstGroup)
			c.moveVoters(route.Range.FirstGroup, indexes[:voterCount])
		}
	}
	c.CrashNode(indexes[survivorCount:]...)
	return indexes[survivorCount:]
}

func (c *Cluster) moveVoters(group uint64, targetIndexes []int) {
	voterIndexes := c.ListReplicaNodes(group)
	sourceIndexes := slices.DeleteFunc(slices.Clone(voterIndexes), func(index int) bool { return slices.Contains(targetIndexes, index) })
	for _, targetIndex := range targetIndexes {
		if !slices.Contains(voterIndexes, targetIndex) {
			c.MoveReplica(group, sourceIndexes[0], targetIndex)
			sourceIndexes = sourceIndexes[1:]
		}
	}
}

// CountHolds returns the number of holds in the range that contains group.
func (c *Cluster) CountHolds(group uint64) (count int) {
	c.t.Helper()
	leader, _ := c.FindLeader(group)
	require.NotNil(c.t, leader)
	require.NoError(c.t, leader.View(func(*wire.RangeDescriptor) error {
		count = len(leader.GetStateMachine().(interface{ GetState() *wire.RangeState }).GetState().Holds)
		return nil
	}))
	return count
}
