package payloadserver_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestReadUsesThePartsOfAFormerMember(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.moveWithoutParts()
		ctx, first := chunkclient.WithoutDamageRetries(t.Context()), f.payloads[0]
		_, err := f.client.Chunks.ReadBytes(ctx, f.group, first.prefix, 0, len(first.data))
		require.ErrorIs(t, err, chunkclient.ErrSourcesUnreachable)
		require.ErrorContains(t, err, f.GetNodeName(1))

		// Without its offers, the former member returns nothing to the range.
		f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == f.GetNodeName(1) && method == payloadclient.MethodInventory
		}})
		f.RestartNode(1)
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
