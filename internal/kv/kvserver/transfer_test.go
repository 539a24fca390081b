package kvserver_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The target's vote requests wait for its disk. Its answer to the heartbeat of a read deposes the leader before they arrive.
func TestFormerLeaderDoesNotCompeteWithItsSuccessor(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1))
		time.Sleep(time.Second)
		leader, leaderIndex := cluster.FindLeader(getGroup(0))
		targetIndex, term := (leaderIndex+1)%cluster.CountNodes(), leader.GetLeaderTerm()
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: 100 * time.Millisecond,
			Matches: func(source, _ string, method rpc.Method) bool {
				return source == cluster.GetNodeName(targetIndex) && method.Name == "replication.ControlMessage"
			},
		})
		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		defer reader.Wait()
		defer cancel()
		reader.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) {
				_, _ = client.Get(ctx, getGroup(0), testKey)
			}
		})
		require.NoError(t, leader.TransferLeadership(ctx, cluster.GetNode(targetIndex).GetID()))
		require.Equal(t, term+1, leader.GetRoute().Term)
	})
}
