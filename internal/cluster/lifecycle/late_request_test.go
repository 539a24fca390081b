package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestLateDrainRequestDoesNotUndoAResume(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Second
		f.Network.SetMessageFaults(memnet.MessageFaults{
			DuplicateProbability: 1, MinDelay: delay - time.Second, MaxDelay: delay,
			Matches: func(_, _ string, method rpc.Method) bool { return method.Name == "set node mode" },
		})
		require.NoError(t, f.drain(1))
		f.Network.SetMessageFaults(memnet.MessageFaults{})
		require.NoError(t, f.prepareOperation((*lifecycle.Operator).Resume, 1)())
		time.Sleep(delay)
		require.Equal(t, wire.NodeMode_SERVING, f.GetNode(1).GetGossipCache().GetOwnMode())
	})
}
