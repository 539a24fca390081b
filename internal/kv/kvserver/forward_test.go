package kvserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// idleSubscriber caches nothing, and is never registered.
type idleSubscriber struct{}

func (idleSubscriber) Refresh(context.Context, wire.HeaderVersion) error      { return nil }
func (idleSubscriber) Expire()                                                {}
func (idleSubscriber) Register(context.Context, uint64, time.Duration) error  { return nil }
func (idleSubscriber) ExpireBlocked(context.Context, wire.HeaderVersion) bool { return false }
func (idleSubscriber) GetRegistrationKey() ([]byte, clock.Instant)            { return nil, clock.Instant{} }
func (idleSubscriber) ForgetRegistration()                                    {}

func TestClientCutOffFromLeaderSubscribesThroughFollower(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.StartClient()
		requireCommit(t, client.KV, newAddition(0, 1))
		cluster.Network.Partition([]string{client.Name}, []string{cluster.GetNodeName(cluster.WaitForLeader(getGroup(0)))})
		subscription := client.KV.Subscribe(getGroup(0), testKey, idleSubscriber{})
		defer subscription.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := subscription.Confirm(ctx, wire.HeaderVersion{}, true)
		require.NoError(t, err)
	})
}
