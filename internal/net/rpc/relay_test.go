package rpc_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// relayLimit bounds the time from a cut to the first call through a relay.
const relayLimit = detectionLimit + 500*time.Millisecond

// startRelay starts a relay to destinations, which itself uses nextRelays. Its address is its name.
func (f *fixture) startRelay(name string, destinations []string, nextRelays ...string) *rpc.Client {
	endpoint, credential := f.network.NewEndpoint(name), f.credentials.issueNodeCredential(f.t)
	client := rpc.NewClient(rpc.ClientConfig{Network: endpoint, TLS: credential.NewClientTLS(nil), ListRelays: func() []string { return nextRelays }})
	f.t.Cleanup(client.Close)
	relay := &rpc.RelayConfig{Client: client, IsDestination: func(address string) bool { return slices.Contains(destinations, address) }}
	server, err := rpc.NewServer(rpc.ServerConfig{Network: endpoint, Address: name, Credential: credential, Relay: relay})
	require.NoError(f.t, err)
	f.t.Cleanup(server.Close)
	server.Start()
	return client
}

// useRelays replaces the fixture's client.
func (f *fixture) useRelays(relays ...string) {
	tlsConfig := f.credentials.loadClientTLS(f.t, certificate.RoleWorker)
	f.client = rpc.NewClient(rpc.ClientConfig{Network: f.network.NewEndpoint("client"), TLS: tlsConfig, ListRelays: func() []string { return relays }})
	f.t.Cleanup(f.client.Close)
}

// measureRecovery returns the time until a call succeeds, or a minute.
func (f *fixture) measureRecovery() time.Duration {
	startTime := time.Now()
	for f.call(methodEcho) != nil && time.Since(startTime) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startTime)
}

func TestRelayCarriesEveryKindOfMessageAcrossCutLink(t *testing.T) {
	for _, link := range [][2]string{{"client", "server"}, {"server", "client"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.startRelay("relay", []string{serverAddress})
			f.useRelays("relay")
			var callerRole certificate.Role
			rpc.Handle(f.server.Server, methodCustom, func(ctx context.Context, _ *rawMessage, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
				caller, _ := rpc.GetPeerIdentity(ctx)
				callerRole = caller.Role
				return nil, nil, nil
			})
			require.NoError(t, f.call(methodEcho))
			f.network.Block(link[0], link[1])
			require.Less(t, f.measureRecovery(), relayLimit)
			assert.Equal(t, []string{serverAddress}, f.client.ListRelayedAddresses())

			require.NoError(t, f.call(methodCustom))
			assert.Equal(t, certificate.RoleWorker, callerRole, "the server must see the client's certificate")
			attachment := allocateRandomBuffer(4 << 20)
			defer attachment.Release()
			echo, err := f.client.Call(t.Context(), serverAddress, methodBulkEcho, nil, nil, attachment)
			require.NoError(t, err)
			defer echo.Release()
			assert.True(t, slices.Equal(attachment.Bytes(), echo.Bytes()))
			require.True(t, f.notify(7))
			assert.Equal(t, []int64{7}, f.server.getObservations().notifications)

			result := f.startCall(t.Context(), methodWait, nil, nil)
			advanceTime(10 * time.Minute)
			close(f.server.release)
			require.NoError(t, <-result, "a tunnel in use must outlast the relay's idle timeout")
		})
	}
}

func TestDirectPathReplacesRelayWithoutFailingCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startRelay("relay", []string{serverAddress})
		f.useRelays("relay")
		f.network.Block("client", "server")
		require.Less(t, f.measureRecovery(), relayLimit)
		result := f.startCall(t.Context(), methodWait, nil, nil)
		f.network.Heal()
		advanceTime(5 * time.Second)
		assert.Empty(t, f.client.ListRelayedAddresses())
		close(f.server.release)
		require.NoError(t, <-result)
		advanceTime(time.Second)
		f.network.Isolate("relay")
		require.NoError(t, f.call(methodEcho))
	})
}

func TestWorkingPathHidesNoFailureOfTheOtherWhileTunnelsDrain(t *testing.T) {
	// The tunnel carries the requests, and a direct connection the bulk calls.
	for cutName, methods := range map[string]struct{ working, failing rpc.Method }{"relay": {methodBulkWait, methodEcho}, "server": {methodWait, methodBulkEcho}} {
		t.Run(cutName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startRelay("relay", []string{serverAddress})
				f.useRelays("relay")
				f.network.Block("client", "server")
				require.Less(t, f.measureRecovery(), relayLimit)
				f.startCall(t.Context(), methodWait, nil, nil)
				f.network.Heal()
				advanceTime(4 * time.Second)
				require.Empty(t, f.client.ListRelayedAddresses())
				f.startCall(t.Context(), methods.working, nil, nil)

				f.network.Block("client", cutName)
				for startTime := time.Now(); f.call(methods.failing) != nil; time.Sleep(10 * time.Millisecond) {
					require.Less(t, time.Since(startTime), relayLimit)
				}
			})
		})
	}
}

func TestFailedRelayIsReplaced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		relays := []string{"relay0", "relay1"}
		for _, name := range relays {
			f.startRelay(name, []string{serverAddress})
		}
		f.useRelays(relays...)
		for _, name := range slices.Concat(relays, relays) {
			f.network.Heal()
			f.network.Block("client", "server")
			f.network.Block(name, "server")
			require.Less(t, f.measureRecovery(), relayLimit)
		}
	})
}

func TestTunnelPassesThroughTwoRelays(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startRelay("far", []string{serverAddress})
		near := f.startRelay("near", []string{serverAddress}, "far")
		f.useRelays("near")
		f.network.Partition([]string{"client", "near"}, []string{"server"})
		f.network.Partition([]string{"client"}, []string{"far"})
		near.Send(serverAddress, methodNotify, nil)
		require.Less(t, f.measureRecovery(), 2*relayLimit)
	})
}

func TestRelaysStopProbingPeerThatNobodyCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		relays := []*rpc.Client{f.startRelay("relay0", []string{serverAddress}, "relay1"), f.startRelay("relay1", []string{serverAddress}, "relay0")}
		f.network.Isolate("server")
		for _, relay := range relays {
			relay.Send(serverAddress, methodNotify, nil)
		}
		advanceTime(2 * time.Minute)
		for _, relay := range relays {
			assert.True(t, relay.IsReachable(serverAddress), "a forgotten peer counts as reachable")
		}
	})
}

func TestRelayConnectsOnlyToItsDestinations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startRelay("relay", nil)
		f.useRelays("relay")
		f.network.Block("client", "server")
		require.GreaterOrEqual(t, f.measureRecovery(), time.Minute)
		assert.Zero(t, f.server.getObservations().echoCount)
	})
}

func TestPathThatDropsLargePacketsIsUnreachable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useRelays()
		require.NoError(t, f.call(methodBulkEcho))
		require.True(t, f.notify(0))
		synctest.Wait()
		// The limit admits a TLS handshake.
		f.network.DropLargePackets("server", 4000)
		attachment := allocateRandomBuffer(8000)
		defer attachment.Release()
		result := f.startCall(t.Context(), methodBulkEcho, nil, attachment)
		for tick := range 300 {
			f.notify(0)
			advanceTime(100 * time.Millisecond)
			require.True(t, tick < 15 || !f.client.IsReachable(serverAddress), "reachable at tick %d", tick)
		}
		requireOutcome(t, <-result, rpc.ErrUnreachable)
		f.network.Heal()
		require.Less(t, f.measureRecovery(), time.Second)
	})
}
