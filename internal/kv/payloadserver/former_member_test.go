package payloadserver_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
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

func TestDecommissionWaitsForThePartsThatAFormerMemberRetains(t *testing.T) {
	var failure error
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		sourceNodeID, replicas := f.GetNode(1).GetID(), f.GetStore(1).GetHost().ListReplicas()
		f.moveWithoutParts()
		for _, replica := range replicas {
			if descriptor := replica.GetDescriptor(); !descriptor.ContainsGroup(replicatedGroup) {
				f.group = descriptor.FirstGroup
				f.TransferLeadership(f.group, 0)
				require.NoError(t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, sourceNodeID, f.CountNodes()-1))
			}
		}
		f.restartWithoutOffers(1)
		operator, err := lifecycle.NewOperator(t.Context(), f.Admin, f.ListAddresses(), func(*wire.NodeRecord, string) {})
		require.NoError(t, err)
		subject, err := operator.FindNode(f.GetNodeName(1))
		require.NoError(t, err)
		f.WaitUntil("the node has no replica", func() bool { return len(f.GetStore(1).GetHost().ListReplicas()) == 0 })
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err = operator.Decommission(ctx, subject); err == nil {
			failure = errors.New("the decommission has ended, although the node has the only intact copies")
		} else {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Zero(t, f.countStoredParts(f.CountNodes()-1))
		require.Equal(t, len(f.payloads), f.countStoredParts(1))
	})
	knownbug.ExpectFailure(t, "T502", func() error { return failure })
}
