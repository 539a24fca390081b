package rpc_test

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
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
			isReachable = g.client.Send(address, methodNotify, &wire.Value{}) && g.client.IsReachable(address) && isReachable
		}
	}
	return isReachable
}

// stallServers isolates serverCount servers stallCount times. It reports whether they stayed reachable the last time.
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

func TestTimeoutGrowsOnlyForAPeerThatStallsRepeatedly(t *testing.T) {
	const shortInterval, longInterval = 150 * time.Millisecond, 1500 * time.Millisecond
	runWithServerGroup(t, func(t *testing.T, g serverGroup) {
		require.False(t, g.stallServers(3, 10, longInterval), "separate outages must cause no delay")
		require.Zero(t, g.client.GetDelay(g.addresses[0]))

		require.True(t, g.stallServers(1, 3, shortInterval))
		g.sendHeartbeats(longInterval)
		require.Zero(t, g.client.GetDelay(g.addresses[0]))

		require.True(t, g.stallServers(2, 6, shortInterval))
		g.network.Isolate(g.addresses[0])
		g.network.Isolate(g.addresses[2])
		g.sendHeartbeats(detectionLimit)
		require.False(t, g.client.IsReachable(g.addresses[2]), "slow peers must not postpone the detection of a fast one")
		g.sendHeartbeats(3*time.Second - detectionLimit)
		require.False(t, g.client.IsReachable(g.addresses[0]), "the failure of a slow peer must be detected too")
	})
}

// stallingConnection delivers no byte before resumeTime, as if the process at its other end had no CPU time.
type stallingConnection struct {
	net.Conn
	resumeTime *atomic.Pointer[time.Time]
}

func (c stallingConnection) Read(destination []byte) (int, error) {
	length, err := c.Conn.Read(destination)
	time.Sleep(time.Until(*c.resumeTime.Load()))
	return length, err
}

func TestSuspicionKeepsConnectionsAndTransfers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var resumeTime atomic.Pointer[time.Time]
		var relayListCount atomic.Int64
		resumeTime.Store(&time.Time{})
		f.client = rpc.NewClient(rpc.ClientConfig{
			Network:    dialHook{f.network.NewEndpoint("client"), func(connection net.Conn) net.Conn { return stallingConnection{connection, &resumeTime} }},
			TLS:        f.credentials.loadClientTLS(t, certificate.RoleWorker),
			ListRelays: func() []string { relayListCount.Add(1); return nil },
		})
		defer f.client.Close()
		methodTransfer := methodBulkWait
		methodTransfer.IsTransfer = true
		transfer, request := f.startCall(t.Context(), methodTransfer, nil, nil), f.startCall(t.Context(), methodWait, nil, nil)
		require.True(t, f.notify(1))
		synctest.Wait()
		handshakeCount := f.server.CountHandshakes()

		resumeTime.Store(new(time.Now().Add(4 * time.Second)))
		advanceTime(detectionLimit)
		requireOutcome(t, <-request, rpc.ErrUnreachable)
		requireOutcome(t, f.call(methodEcho), rpc.ErrNotSent)
		assert.True(t, f.notify(2), "heartbeats must still reach a suspected peer")

		advanceTime(4 * time.Second)
		require.NoError(t, f.call(methodEcho))
		close(f.server.release)
		require.NoError(t, <-transfer)
		require.Equal(t, handshakeCount, f.server.CountHandshakes())
		require.Zero(t, relayListCount.Load(), "a relay needs a failed direct connection")
	})
}

func TestTransferFailsOnceNoDialReachesThePeer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		methodTransfer := methodBulkWait
		methodTransfer.IsTransfer = true
		transfer := f.startCall(t.Context(), methodTransfer, nil, nil)
		synctest.Wait()
		f.network.Isolate("server")
		startTime := time.Now()
		requireOutcome(t, <-transfer, rpc.ErrUnreachable)
		require.LessOrEqual(t, time.Since(startTime), detectionLimit+2*time.Second)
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

func TestOutagesInQuickSuccessionDoNotPostponeADetection(t *testing.T) {
	var detectionTime time.Duration
	runWithServerGroup(t, func(_ *testing.T, g serverGroup) {
		g.stallServers(3, 10, 1500*time.Millisecond)
		g.network.Isolate(g.addresses[0])
		for startTime := time.Now(); g.sendHeartbeats(time.Millisecond) && detectionTime < time.Minute; {
			detectionTime = time.Since(startTime)
		}
	})
	require.LessOrEqual(t, detectionTime, detectionLimit)
}
