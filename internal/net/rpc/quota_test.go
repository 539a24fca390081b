package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (f *fixture) startReader() *rpc.Client {
	return startClient(f.t, f.network.NewEndpoint("reader"), f.credentials.loadClientTLS(f.t, certificate.RoleReadOnly))
}

func (f *fixture) dialServer() net.Conn {
	connection, err := f.network.NewEndpoint("anonymous").Dial(f.t.Context(), serverAddress)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestUnreadRefusalsOfRestrictedClientsTakeLittleMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const unknownMethodID = 200
		for _, config := range []*tls.Config{certificate.NewJoinTLS(f.credentials.authority.GetFingerprint()), f.credentials.loadClientTLS(t, certificate.RoleReadOnly)} {
			stream := tls.Client(f.dialServer(), config)
			_, err := io.WriteString(stream, currentPreface+strings.Repeat(encodeHeader(1, unknownMethodID, 1, 0, 0), 30_000))
			require.NoError(t, err)
			synctest.Wait()
			require.Positive(t, f.server.CountQueuedBytes())
			require.Less(t, f.server.CountQueuedBytes(), 256<<10)
		}
	})
}

func TestIdleAnonymousConnectionsAreBoundedAndLockNobodyOut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.call(methodEcho))
		for range rpc.MaxAnonymousCount + 100 {
			f.dialServer()
		}
		advanceTime(3 * time.Second)
		require.Equal(t, rpc.MaxAnonymousCount+1, f.server.CountConnections())
		require.NoError(t, f.call(methodEcho))
		f.client = f.startClient(f.network.NewEndpoint("second"))
		require.NoError(t, f.call(methodEcho))
	})
}

func TestReaderThatFillsItsQuotaFailsNoOtherClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const admittedCount = 4
		f.server.SetMaxCallCount(admittedCount)
		method := rpc.Method{ID: methodCustom.ID, Name: "report", Class: rpc.ClassRequest, CallWeight: rpc.MaxReaderCallCount / admittedCount}
		rpc.Handle(f.server.Server, method, f.server.handleWait)
		worker, reader := f.client, f.startReader()
		f.client = reader
		var results []<-chan error
		for range admittedCount {
			results = append(results, f.startCall(t.Context(), method, nil, nil))
		}
		require.Equal(t, admittedCount, f.server.getObservations().waitCount)
		require.ErrorIs(t, f.call(methodEcho), rpc.ErrOverloaded)
		for _, f.client = range []*rpc.Client{worker, f.startReader()} {
			require.NoError(t, f.call(methodEcho))
		}
		close(f.server.release)
		for _, result := range results {
			require.NoError(t, <-result)
		}
		f.client = reader
		require.NoError(t, f.call(method))
	})
}

func TestReaderThatHoldsResponseMemoryDelaysNoOtherClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var admittedCount atomic.Int64
		rpc.Handle(f.server.Server, methodCustom, func(ctx context.Context, request *rawMessage, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			if err := rpc.ReserveResponse(ctx, rpc.MaxAttachmentBytes); err != nil {
				return nil, nil, err
			}
			admittedCount.Add(1)
			return f.server.handleWait(ctx, request, nil)
		})
		worker, config := f.client, f.credentials.loadClientTLS(t, certificate.RoleReadOnly)
		for range 8 {
			f.client = startClient(t, f.network.NewEndpoint("reader"), config)
			f.startCall(t.Context(), methodCustom, nil, nil)
		}
		synctest.Wait()
		hostileCount := admittedCount.Load()
		for _, f.client = range []*rpc.Client{worker, f.startReader()} {
			f.startCall(t.Context(), methodCustom, nil, nil)
		}
		synctest.Wait()
		require.Equal(t, hostileCount+2, admittedCount.Load())
	})
}

func TestOversizedRequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		method := rpc.Method{ID: methodCustom.ID, Name: "small", MaxRequestBytes: 100}
		rpc.Handle(f.server.Server, method, f.server.handleEcho)
		requireRemoteError(t, <-f.startCall(t.Context(), method, &wire.Value{Data: make([]byte, 100)}, nil), "102 bytes (limit 100)")
		f.client = f.startReader()
		requireRemoteError(t, <-f.startCall(t.Context(), methodEcho, &wire.Value{Data: make([]byte, rpc.MaxReaderRequestBytes)}, nil), "(limit 1048576)")
		requireRemoteError(t, <-f.startCall(t.Context(), methodEcho, nil, buffer.Allocate(1)), "attachment of 1 bytes (limit 0)")
		require.Zero(t, f.server.getObservations().echoCount)
		require.NoError(t, f.call(methodEcho))
	})
}
