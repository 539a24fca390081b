package rpc_test

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestQueuedHandshakeOutlastsEveryTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resume := f.server.BlockHandshakes()
		ctx, cancel := clock.WithCallTimeout(t.Context(), 5*time.Second)
		defer cancel()
		result := f.startCall(ctx, methodEcho, nil, nil)
		advanceTime(2 * time.Minute)
		require.Empty(t, result)
		require.WithinDuration(t, time.Now(), f.client.GetHandshakeProgressTime(), 2*time.Second)
		resume()
		require.NoError(t, <-result)
		require.Equal(t, 1, f.server.CountConnections())
	})
}

func TestServerThatFailsDuringAQueuedHandshakeIsSuspected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.server.BlockHandshakes()()
		result := f.startCall(t.Context(), methodEcho, nil, nil)
		advanceTime(3 * time.Second)
		f.network.Partition([]string{"client"}, []string{"server"})
		advanceTime(4*time.Second + detectionLimit)
		require.Len(t, result, 1)
		requireOutcome(t, <-result, rpc.ErrNotSent)
	})
}

func TestQueuedHandshakesAreNotClosedToAdmitOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const clientCount = rpc.MaxAnonymousCount + 20
		resume, config := f.server.BlockHandshakes(), f.credentials.loadClientTLS(t, certificate.RoleWorker)
		var results []<-chan error
		for range clientCount {
			f.client = startClient(t, f.network.NewEndpoint("worker"), config)
			results = append(results, f.startCall(t.Context(), methodEcho, nil, nil))
		}
		advanceTime(15 * time.Second)
		resume()
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.EqualValues(t, clientCount, f.server.CountHandshakes())
	})
}

// unreadConnection never returns the server's bytes.
type unreadConnection struct {
	net.Conn
	ctx context.Context
}

func (c unreadConnection) Read([]byte) (int, error) {
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

func TestClientsThatStopInTheirHandshakesDelayNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		config := f.credentials.loadClientTLS(t, certificate.RoleWorker)
		for range runtime.GOMAXPROCS(0) {
			stream := tls.Client(unreadConnection{f.dialServer(), t.Context()}, config)
			go func() { _ = stream.Handshake() }()
		}
		advanceTime(time.Millisecond)
		startTime := time.Now()
		require.NoError(t, f.call(methodEcho))
		require.Zero(t, time.Since(startTime))
	})
}

func TestClientAddsNoOptionalConnectionWhileHandshakesAreSlow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		methodUrgentEcho := methodEcho
		methodUrgentEcho.Class = rpc.ClassControl
		require.NoError(t, f.call(methodEcho))
		resume := f.server.BlockHandshakes()
		ctx, _ := rpc.WithProgress(t.Context())
		for range 4 {
			f.startCall(ctx, methodBulkWait, nil, nil)
			advanceTime(1250 * time.Millisecond)
		}
		require.True(t, f.client.IsQueued(ctx, serverAddress), "the reads would be decoded")
		require.Greater(t, f.client.GetReadDelay("other:1"), 5*time.Second, "a hedge would need a handshake too")
		require.NoError(t, f.call(methodUrgentEcho))
		resume()
		advanceTime(time.Second)
		f.startCall(ctx, methodBulkWait, nil, nil)
		require.Equal(t, 5, f.server.getObservations().waitCount)
		require.Equal(t, 2, f.server.CountConnections())

		advanceTime(10 * time.Second)
		f.startCall(ctx, methodBulkWait, nil, nil)
		require.Equal(t, 6, f.server.getObservations().waitCount)
		require.Equal(t, 3, f.server.CountConnections())
	})
}
