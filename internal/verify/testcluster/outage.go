package testcluster

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/quorum"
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
	survivorCount := len(indexes) - quorum.GetMajorityCount(len(c.ListReplicaNodes(group)))
	for _, descriptor := range c.listDescriptors() {
		voterCount := len(c.ListReplicaNodes(descriptor.FirstGroup))
		if descriptor.ContainsGroup(group) {
			c.moveVoters(group, indexes[len(indexes)-voterCount:])
		} else {
			require.True(c.t, quorum.IsMajority(survivorCount, voterCount), "too few nodes remain for the range of group %#x", descriptor.FirstGroup)
			c.moveVoters(descriptor.FirstGroup, indexes[:voterCount])
		}
	}
	c.CrashNode(indexes[survivorCount:]...)
	return indexes[survivorCount:]
}

// listDescriptors returns the ranges as their leaders have them. The routes of gossip can predate a split.
func (c *Cluster) listDescriptors() (descriptors []*wire.RangeDescriptor) {
	for group := uint64(0); len(descriptors) == 0 || group != 0; {
		c.WaitForLeader(group)
		if leader, _ := c.FindLeader(group); leader != nil {
			descriptor := leader.GetDescriptor()
			descriptors, group = append(descriptors, descriptor), descriptor.LastGroup+1
		}
	}
	return descriptors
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
