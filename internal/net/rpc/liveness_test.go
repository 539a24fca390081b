package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// dialHook passes each connection that it dials through wrap.
type dialHook struct {
	rpc.Network
	wrap func(net.Conn) net.Conn
}

func (h dialHook) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := h.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return h.wrap(connection), nil
}

// slowConnection transfers about 400 KiB/s in each direction.
type slowConnection struct{ net.Conn }

const (
	slowChunkBytes    = 4096
	slowChunkInterval = 10 * time.Millisecond
)

func (c slowConnection) Read(destination []byte) (int, error) {
	time.Sleep(slowChunkInterval)
	return c.Conn.Read(destination[:min(len(destination), slowChunkBytes)])
}

func (c slowConnection) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += slowChunkBytes {
		time.Sleep(slowChunkInterval)
		if _, err := c.Conn.Write(data[offset:min(len(data), offset+slowChunkBytes)]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

// observedConnection counts its writes, and discards them while discardsWrites is true.
type observedConnection struct {
	net.Conn
	writeCount     atomic.Int64
	discardsWrites atomic.Bool
	isClosed       atomic.Bool
}

func (c *observedConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	if c.discardsWrites.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *observedConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// observeConnections replaces the client, and returns a channel that receives each connection that it dials.
func (f *fixture) observeConnections() <-chan *observedConnection {
	connections := make(chan *observedConnection, 100)
	f.client = f.startClient(dialHook{f.network.NewEndpoint("client"), func(connection net.Conn) net.Conn {
		observed := &observedConnection{Conn: connection}
		connections <- observed
		return observed
	}})
	return connections
}

func TestUnresponsivePeerFailsCallsAndRecovers(t *testing.T) {
	for name, testCase := range map[string]struct {
		source, destination string
		isConnected         bool
		attachmentBytes     int
		expected            error
	}{
		"blocked dial":     {"client", "server", false, 0, rpc.ErrNotSent},
		"blocked request":  {"client", "server", true, 0, rpc.ErrUnreachable},
		"blocked write":    {"client", "server", true, 8 << 20, rpc.ErrUnreachable},
		"blocked response": {"server", "client", true, 0, rpc.ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if testCase.isConnected {
					require.NoError(t, f.call(methodEcho))
				}
				f.network.Block(testCase.source, testCase.destination)
				start := time.Now()
				err := <-f.startCall(t.Context(), methodEcho, nil, buffer.Allocate(testCase.attachmentBytes))
				requireOutcome(t, err, testCase.expected)
				require.ErrorContains(t, err, "no bytes received for 600ms")
				require.LessOrEqual(t, time.Since(start), detectionLimit)

				advanceTime(20 * time.Second)
				require.False(t, f.client.IsReachable(serverAddress))
				require.False(t, f.notify(1))
				start = time.Now()
				requireOutcome(t, f.call(methodEcho), rpc.ErrNotSent)
				require.Zero(t, time.Since(start))

				f.network.Heal()
				advanceTime(100 * time.Millisecond)
				require.True(t, f.client.IsReachable(serverAddress))
				require.NoError(t, f.call(methodEcho))
			})
		})
	}
}

func TestUnansweredHandshakeFailsCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The listener of a server that is not started behaves like that of a paused process.
		server, err := rpc.NewServer(rpc.ServerConfig{Network: f.serverEndpoint, Address: "server:2", Credential: f.credentials.issueNodeCredential(t)})
		require.NoError(t, err)
		defer server.Close()
		start := time.Now()
		_, err = f.client.Call(t.Context(), server.Address(), methodEcho, nil, nil, nil)
		requireOutcome(t, err, rpc.ErrNotSent)
		require.LessOrEqual(t, time.Since(start), detectionLimit)

		advanceTime(time.Second)
		server.Start()
		synctest.Wait()
		require.True(t, f.client.IsReachable(server.Address()))
	})
}

func TestLongPollSurvivesUntilThePeerIsUnresponsive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		advanceTime(10 * time.Minute)
		require.Empty(t, waiting)

		f.network.Isolate("server")
		start := time.Now()
		requireOutcome(t, <-waiting, rpc.ErrUnreachable)
		require.LessOrEqual(t, time.Since(start), detectionLimit)

		require.Zero(t, f.server.getObservations().canceledCount)
		advanceTime(11 * time.Second)
		require.Equal(t, 1, f.server.getObservations().canceledCount, "the server must drop an unresponsive client")
	})
}

func TestUnresponsivePeerIsDetectedWithoutAnOutstandingCall(t *testing.T) {
	for name, transmit := range map[string]func(f *fixture){
		"one-way message": func(f *fixture) { f.notify(1) },
		"canceled call": func(f *fixture) {
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Millisecond)
			defer cancel()
			f.startCall(ctx, methodEcho, nil, nil)
			<-ctx.Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				transmit(f)
				advanceTime(time.Second)
				require.True(t, f.client.IsReachable(serverAddress))
				f.network.Isolate("server")
				transmit(f)
				advanceTime(detectionLimit)
				require.False(t, f.client.IsReachable(serverAddress))
			})
		})
	}
}

func TestCrashAndRestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		synctest.Wait()
		start := time.Now()
		f.serverEndpoint.Crash()
		requireOutcome(t, <-waiting, rpc.ErrUnreachable)
		err := f.call(methodEcho)
		requireOutcome(t, err, rpc.ErrNotSent)
		require.ErrorContains(t, err, "connection refused")
		require.Zero(t, time.Since(start))

		advanceTime(30 * time.Second)
		f.startServer()
		advanceTime(400 * time.Millisecond)
		require.NoError(t, f.call(methodEcho))
	})
}

func TestResetDoesNotMakeThePeerUnreachable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		synctest.Wait()
		f.network.ResetConnections("server")
		requireOutcome(t, <-waiting, rpc.ErrUnreachable)
		require.NoError(t, f.call(methodEcho))
	})
}

func TestShortPartitionFailsNoCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		for range 20 {
			advanceTime(330 * time.Millisecond)
			f.network.Isolate("server")
			advanceTime(490 * time.Millisecond)
			f.network.Heal()
		}
		close(f.server.release)
		require.NoError(t, <-waiting)
	})
}

func TestSaturatedLinkFailsNoCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.client = f.startClient(dialHook{f.network.NewEndpoint("client"), func(connection net.Conn) net.Conn { return slowConnection{connection} }})
		start := time.Now()
		require.NoError(t, verifyEcho(t.Context(), f.client, serverAddress, methodBulkEcho, 0, 8<<20))
		require.Greater(t, time.Since(start), 30*time.Second, "each direction must outlast every timeout")
	})
}

func TestHighLatencyExtendsTheTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.SetLatency(400*time.Millisecond, 0)
		requireOutcome(t, f.call(methodEcho), rpc.ErrNotSent)
		advanceTime(3 * time.Second)
		require.NoError(t, f.call(methodEcho))
		require.NoError(t, f.call(methodBulkEcho))
	})
}

func TestOneStalledConnectionFailsAlone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		connections := f.observeConnections()
		stalled := f.startCall(t.Context(), methodBulkWait, nil, nil)
		synctest.Wait()
		healthy := f.startCall(t.Context(), methodWait, nil, nil)
		(<-connections).discardsWrites.Store(true)
		err := <-stalled
		requireOutcome(t, err, rpc.ErrUnreachable)
		require.ErrorContains(t, err, "no bytes received for 5s")
		require.NoError(t, f.call(methodBulkEcho))
		close(f.server.release)
		require.NoError(t, <-healthy)
	})
}

func TestIdleConnectionSendsNothingAndIsThenClosed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		connections := f.observeConnections()
		require.NoError(t, f.call(methodEcho))
		connection := <-connections
		writeCount := connection.writeCount.Load()
		advanceTime(59 * time.Second)
		require.False(t, connection.isClosed.Load())
		advanceTime(2 * time.Second)
		require.True(t, connection.isClosed.Load())
		require.Equal(t, writeCount, connection.writeCount.Load())
		require.NoError(t, f.call(methodEcho))
	})
}

func TestProbesEndWhenThePeerIsUnused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		connections := f.observeConnections()
		f.server.Close()
		requireOutcome(t, f.call(methodEcho), rpc.ErrNotSent)
		advanceTime(2 * time.Minute)
		f.startServer()
		advanceTime(time.Minute)
		require.Empty(t, connections)
		require.NoError(t, f.call(methodEcho))
	})
}

func TestIsolatingNetwork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.server.Close()
		network := rpc.NewIsolatingNetwork(f.serverEndpoint)
		f.server = startServer(t, network, serverAddress, f.credentials.issueNodeCredential(t))
		other := startServer(t, f.network.NewEndpoint("other"), "other:1", f.credentials.issueNodeCredential(t))
		isolatedClient := f.startClient(network)
		callOther := func() error { return verifyEcho(t.Context(), isolatedClient, other.Address(), methodEcho, 1, 1) }
		require.NoError(t, f.call(methodEcho))
		require.NoError(t, callOther())

		network.SetIsolated(true)
		network.SetIsolated(true)
		require.ErrorContains(t, f.call(methodEcho), "no bytes received")
		require.ErrorContains(t, callOther(), "no bytes received")
		advanceTime(20 * time.Second)
		require.False(t, f.client.IsReachable(serverAddress))
		require.False(t, isolatedClient.IsReachable(other.Address()))
		require.Equal(t, 1, f.server.getObservations().echoCount)
		require.Equal(t, 1, other.getObservations().echoCount)

		network.SetIsolated(false)
		advanceTime(100 * time.Millisecond)
		require.NoError(t, f.call(methodEcho))
		require.NoError(t, callOther())
		// Close must also work during an isolation.
		network.SetIsolated(true)
	})
}
