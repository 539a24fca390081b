package payloadserver_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// moveWithoutParts corrupts as many parts as the range tolerates, and then replaces
// node 1 while it is down. Each payload is then restorable only with the part on node 1.
func (f *fixture) moveWithoutParts() {
	f.writePayloads(slices.Repeat([]int{300_000}, 6)...)
	for index := range f.voterCount {
		f.waitForParts(index, len(f.payloads))
	}
	sourceNodeID, targetIndex := f.GetNode(1).GetID(), f.AddNode()
	f.StopNode(1)
	for _, index := range []int{0, 2} {
		f.corruptParts(index)
	}
	require.NoError(f.t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, sourceNodeID, targetIndex))
	require.Zero(f.t, f.countStoredParts(targetIndex))
}

// restartWithoutOffers starts a former member that returns none of its parts to the range.
func (f *fixture) restartWithoutOffers(index int) {
	f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		return source == f.GetNodeName(index) && method == payloadclient.MethodInventory
	}})
	f.RestartNode(index)
}

func TestReadUsesThePartsOfAFormerMember(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.moveWithoutParts()
		ctx, first := chunkclient.WithoutDamageRetries(t.Context()), f.payloads[0]
		_, err := f.client.Chunks.ReadBytes(ctx, f.group, first.prefix, 0, len(first.data))
		require.ErrorIs(t, err, chunkclient.ErrSourcesUnreachable)
		require.ErrorContains(t, err, f.GetNodeName(1))

		f.restartWithoutOffers(1)
		f.client = f.StartClient()
		for _, expected := range f.payloads {
			data, err := f.client.Chunks.ReadBytes(ctx, f.group, expected.prefix, 0, len(expected.data))
			require.NoError(t, err)
			require.Equal(t, expected.data, data.Bytes())
			data.Release()
		}
		f.requireContent()
		require.Zero(t, f.countStoredParts(f.CountNodes()-1))
	})
}

// removeFormerMember is moveWithoutParts for all ranges of node 1, which stays down. It returns an operator and the record of that node.
func (f *fixture) removeFormerMember() (*lifecycle.Operator, *wire.NodeRecord) {
	subject, replicas, group := &wire.NodeRecord{NodeId: f.GetNode(1).GetID()}, f.GetStore(1).GetHost().ListReplicas(), f.group
	f.moveWithoutParts()
	for _, replica := range replicas {
		if descriptor := replica.GetDescriptor(); !descriptor.ContainsGroup(group) {
			f.group = descriptor.FirstGroup
			f.TransferLeadership(f.group, 0)
			require.NoError(f.t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, subject.NodeId, f.CountNodes()-1))
		}
	}
	f.group = group
	return f.newOperator(), subject
}

func (f *fixture) newOperator() *lifecycle.Operator {
	operator, err := lifecycle.NewOperator(f.t.Context(), f.Admin, f.ListAddresses(), func(*wire.NodeRecord, string) {})
	require.NoError(f.t, err)
	return operator
}

func TestDecommissionWaitsForThePartsThatAFormerMemberRetains(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		operator, subject := f.removeFormerMember()
		f.restartWithoutOffers(1)
		f.WaitUntil("the node has no replica", func() bool { return len(f.GetStore(1).GetHost().ListReplicas()) == 0 })
		err := operator.DecommissionWithoutLoss(t.Context(), subject)
		require.ErrorIs(t, err, lifecycle.ErrPartsRetained)
		require.ErrorContains(t, err, "waiting for other nodes to store")
		require.Zero(t, f.countStoredParts(f.CountNodes()-1))
		require.Equal(t, len(f.payloads), f.countStoredParts(1))

		f.Network.SetMessageFaults(memnet.MessageFaults{})
		require.NoError(t, operator.DecommissionWithoutLoss(t.Context(), subject))
		f.StopNode(1)
		f.requireContent()
	})
}

func TestDecommissionDoesNotWaitForCorruptParts(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		operator, subject := f.removeFormerMember()
		f.corruptParts(1)
		f.RestartNode(1)
		f.WaitUntil("the node has no replica", func() bool { return len(f.GetStore(1).GetHost().ListReplicas()) == 0 })
		require.NoError(t, operator.DecommissionWithoutLoss(t.Context(), subject))
		require.Zero(t, f.countStoredParts(f.CountNodes()-1))
	})
}

func TestDecommissionReturnsTheIntactFragmentsOfLostChunks(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		operator, subject := f.removeFormerMember()
		f.corruptParts(3)
		f.RestartNode(1)
		f.WaitUntil("the node has no replica", func() bool { return len(f.GetStore(1).GetHost().ListReplicas()) == 0 })
		require.NoError(t, operator.DecommissionWithoutLoss(t.Context(), subject))
		require.Equal(t, len(f.payloads), f.countStoredParts(f.CountNodes()-1))
	})
}

func TestDecommissionOfAStoppedNodeFailsWhileChunksAreUnreadable(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		operator, subject := f.removeFormerMember()
		err := operator.DecommissionWithoutLoss(t.Context(), subject)
		require.ErrorIs(t, err, lifecycle.ErrPartsRetained)
		require.ErrorContains(t, err, "6 of them unreadable")
		f.WaitUntil("the decommission is canceled", func() bool {
			_, err := f.newOperator().FindNode(f.GetNodeName(1))
			return err == nil
		})
		require.NoError(t, operator.Decommission(t.Context(), subject))

		f.RestartNode(1)
		f.waitForParts(f.CountNodes()-1, len(f.payloads))
		f.WaitUntil("no chunk is degraded", func() bool {
			observation, err := monitor.Observe(t.Context(), f.Admin, f.ListAddresses())
			return err == nil && observation.Chunks.DegradedCount == 0
		})
		f.StopNode(1)
		require.NoError(t, operator.DecommissionWithoutLoss(t.Context(), subject))
	})
}

func TestDecommissionWaitsForARetiredStore(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		index := f.AddNode()
		subject, store := &wire.NodeRecord{NodeId: f.GetNode(index).GetID()}, f.getServer(index).GetStore()
		store.SetRetiredBytes(1 << 30)
		f.WaitUntil("node 0 knows the new node", func() bool {
			_, isKnown := f.GetNode(0).GetGossipCache().FindNode(subject.NodeId)
			return isKnown
		})
		require.ErrorIs(t, f.newOperator().DecommissionWithoutLoss(t.Context(), subject), lifecycle.ErrPartsRetained)
		store.SetRetiredBytes(0)
		require.NoError(t, f.newOperator().DecommissionWithoutLoss(t.Context(), subject))
	})
}
