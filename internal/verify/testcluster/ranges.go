package testcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// errIncomplete makes retryUntilTimeout check the result of a step that succeeded.
var errIncomplete = errors.New("change is not complete")

// FindLeader returns the leader of the range that contains group and the index
// of its node, or nil. If several replicas believe that they lead, it returns the newest.
func (c *Cluster) FindLeader(group uint64) (leader *replication.Replica, leaderIndex int) {
	var newest *wire.Route
	for index := range c.CountNodes() {
		nodeStore := c.GetStore(index)
		if nodeStore == nil {
			continue
		}
		replica := nodeStore.GetHost().FindReplica(group)
		if replica == nil || !replica.IsLeader() {
			continue
		}
		route := replica.GetRoute()
		if newest == nil || route.Range.Generation > newest.Range.Generation || route.Range.Generation == newest.Range.Generation && route.Term > newest.Term {
			newest, leader, leaderIndex = route, replica, index
		}
	}
	return leader, leaderIndex
}

// retryOnLeader calls attempt with a leader that has proved its leadership, until attempt succeeds.
func (c *Cluster) retryOnLeader(group uint64, attempt func(ctx context.Context, leader *replication.Replica, leaderIndex int) error) error {
	return retryUntilTimeout(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout/4)
		defer cancel()
		leader, leaderIndex := c.FindLeader(group)
		if leader == nil {
			return fmt.Errorf("group %x has no leader", group)
		}
		if err := leader.Read(ctx, func(*wire.RangeDescriptor) error { return nil }); err != nil {
			return err
		}
		return attempt(ctx, leader, leaderIndex)
	})
}

// WaitForLeader returns the index of the node that serves group.
func (c *Cluster) WaitForLeader(group uint64) (leaderIndex int) {
	c.t.Helper()
	require.NoError(c.t, c.retryOnLeader(group, func(_ context.Context, _ *replication.Replica, index int) error {
		leaderIndex = index
		return nil
	}))
	return leaderIndex
}

// ListReplicaNodes returns the indexes of the running nodes that are voters of the range that contains group.
func (c *Cluster) ListReplicaNodes(group uint64) (indexes []int) {
	c.t.Helper()
	require.NoError(c.t, c.retryOnLeader(group, func(_ context.Context, leader *replication.Replica, _ int) error {
		indexes = c.listVoterIndexes(leader.GetDescriptor())
		return nil
	}))
	return indexes
}

func (c *Cluster) listVoterIndexes(descriptor *wire.RangeDescriptor) (indexes []int) {
	for index := range c.CountNodes() {
		if running := c.GetNode(index); running != nil {
			if member := descriptor.FindReplica(running.GetID()); member != nil && member.Role == wire.ReplicaDescriptor_VOTER {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// SplitRange makes group the first group of a range, and waits for that range's leader.
func (c *Cluster) SplitRange(group uint64) {
	c.t.Helper()
	require.NoError(c.t, c.retryOnLeader(group, func(ctx context.Context, leader *replication.Replica, _ int) error {
		if leader.GetDescriptor().FirstGroup == group {
			return nil
		}
		return errors.Join(leader.Split(ctx, group), errIncomplete)
	}), "split at group %x", group)
}

// TransferLeadership makes the node targetIndex, which must be a running voter, lead the range that contains group.
func (c *Cluster) TransferLeadership(group uint64, targetIndex int) {
	c.t.Helper()
	targetNodeID := c.GetNode(targetIndex).GetID()
	require.NoError(c.t, c.retryOnLeader(group, func(ctx context.Context, leader *replication.Replica, leaderIndex int) error {
		if leaderIndex == targetIndex {
			return nil
		}
		return c.sendAction(ctx, leader, leaderIndex, &wire.PlacementAction{Kind: wire.PlacementAction_TRANSFER_LEADERSHIP, TargetNodeId: targetNodeID})
	}), "transfer the leadership of group %x to node %d", group, targetIndex)
}

// MoveReplica moves the voter of the range that contains group from one running node to another.
func (c *Cluster) MoveReplica(group uint64, sourceIndex, targetIndex int) {
	c.t.Helper()
	sourceNodeID, targetNodeID := c.GetNode(sourceIndex).GetID(), c.GetNode(targetIndex).GetID()
	require.NoError(c.t, c.retryOnLeader(group, func(ctx context.Context, leader *replication.Replica, leaderIndex int) error {
		descriptor := leader.GetDescriptor()
		voterIndexes := c.listVoterIndexes(descriptor)
		action := &wire.PlacementAction{Kind: wire.PlacementAction_MOVE_REPLICA, SourceNodeId: sourceNodeID, TargetNodeId: targetNodeID}
		switch target := descriptor.FindReplica(targetNodeID); {
		case descriptor.FindReplica(sourceNodeID) == nil && slices.Contains(voterIndexes, targetIndex):
			return nil
		case target != nil && target.Role == wire.ReplicaDescriptor_LEARNER:
			action = &wire.PlacementAction{Kind: wire.PlacementAction_REMOVE_LEARNER, SourceNodeId: targetNodeID}
		case leaderIndex == sourceIndex:
			follower := descriptor.Replicas[rand.IntN(len(descriptor.Replicas))]
			action = &wire.PlacementAction{Kind: wire.PlacementAction_TRANSFER_LEADERSHIP, TargetNodeId: follower.NodeId}
		}
		return c.sendAction(ctx, leader, leaderIndex, action)
	}), "move group %x from node %d to node %d", group, sourceIndex, targetIndex)
}

func (c *Cluster) sendAction(ctx context.Context, leader *replication.Replica, leaderIndex int, action *wire.PlacementAction) error {
	action.Range = leader.GetDescriptor()
	_, err := placement.SendAction(ctx, c.Admin, c.ListAddresses()[leaderIndex], action)
	return errors.Join(err, errIncomplete)
}
