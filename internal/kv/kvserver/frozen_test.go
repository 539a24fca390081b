package kvserver_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestLeaderWhoseClockHidesAPauseServesNoStaleRead(t *testing.T) {
	var staleness error
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.StartClient()
		requireCommit(t, client.KV, newAddition(0, 1))
		time.Sleep(time.Second)
		frozenIndex := cluster.WaitForLeader(getGroup(0))
		cluster.GetClock(frozenIndex).SetRate(0)
		defer cluster.GetClock(frozenIndex).SetRate(1)
		// Only cluster.Admin reaches the node, as a client that precedes its peers after the pause.
		others := append(slices.Delete(cluster.ListAddresses(), frozenIndex, frozenIndex+1), client.Name)
		cluster.Network.Partition([]string{cluster.GetNodeName(frozenIndex)}, others)
		requireCommit(t, client.KV, newAddition(0, 1))

		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, response := newReadRequest(&wire.ReadRequest{Reads: []*wire.Read{kvclient.ReadKey(getGroup(0), testKey)}}), &wire.RangeResponse{}
		_, err := cluster.Admin.Call(ctx, cluster.ListAddresses()[frozenIndex], kvclient.MethodExecute, request, response, nil)
		if err == nil && response.Error == nil {
			require.Len(t, response.ReadResults, 1)
			if count := response.ReadResults[0].Value.GetField(0); count != 2 {
				staleness = fmt.Errorf("the former leader has returned %d, expected 2", count)
			}
		}
	})
	knownbug.ExpectFailure(t, "K17", func() error { return staleness })
}
