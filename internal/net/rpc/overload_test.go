package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// serverGroup is three servers, whose endpoints are named after their addresses.
type serverGroup struct {
	*fixture
	addresses []string
}

func runWithServerGroup(t *testing.T, test func(t *testing.T, g serverGroup)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		g := serverGroup{f, []string{"first", "second", "third"}}
		for _, address := range g.addresses {
			startServer(t, f.network.NewEndpoint(address), address, f.credentials.issueNodeCredential(t))
		}
		g.sendHeartbeats(time.Second)
		test(t, g)
	})
}

// sendHeartbeats reports whether every server has stayed reachable for duration.
func (g serverGroup) sendHeartbeats(duration time.Duration) bool {
	isReachable := true
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); advanceTime(30 * time.Millisecond) {
		for _, address := range g.addresses {
			isReachable = g.client.Send(address, methodNotify, &wire.Value{}) && isReachable
		}
	}
	return isReachable
}

// stallServers silences serverCount servers stallCount times. It reports whether they stayed reachable the last time.
func (g serverGroup) stallServers(serverCount, stallCount int, interval time.Duration) (isReachable bool) {
	for range stallCount {
		for _, address := range g.addresses[:serverCount] {
			g.network.Isolate(address)
		}
		isReachable = g.sendHeartbeats(900 * time.Millisecond)
		g.network.Heal()
		g.sendHeartbeats(interval)
	}
	return isReachable
}

func TestTimeoutGrowsOnlyWhileMostPeersStallRepeatedly(t *testing.T) {
	const shortInterval, longInterval = 150 * time.Millisecond, 1500 * time.Millisecond
	runWithServerGroup(t, func(t *testing.T, g serverGroup) {
		require.False(t, g.stallServers(1, 10, shortInterval), "a minority is no overload")
		require.False(t, g.stallServers(3, 10, longInterval), "separate outages are no overload")
		require.Zero(t, g.client.GetOverloadDelay())

		require.True(t, g.stallServers(2, 6, shortInterval))
		g.sendHeartbeats(longInterval)
		require.Zero(t, g.client.GetOverloadDelay())

		require.True(t, g.stallServers(3, 6, shortInterval))
		g.network.Isolate(g.addresses[0])
		require.False(t, g.sendHeartbeats(3*time.Second), "a failure is still detected")
	})
}

func TestFastPongEndsTheTimeoutOfASlowHandshake(t *testing.T) {
	runWithServerGroup(t, func(t *testing.T, g serverGroup) {
		g.network.SetLatency(time.Second, 0)
		g.sendHeartbeats(20 * time.Second)
		g.network.SetLatency(0, 0)
		g.sendHeartbeats(6 * time.Second)
		require.True(t, g.sendHeartbeats(2*time.Second))
		g.network.Isolate(g.addresses[0])
		require.False(t, g.sendHeartbeats(time.Second))
	})
}

func TestOverloadEndsForAnIdleClient(t *testing.T) {
	runWithServerGroup(t, func(t *testing.T, g serverGroup) {
		g.network.SetLatency(time.Second, 0)
		g.sendHeartbeats(20 * time.Second)
		g.network.SetLatency(0, 0)
		advanceTime(6 * time.Second)
		g.network.Isolate(g.addresses[0])
		require.False(t, g.sendHeartbeats(time.Second))
	})
}
