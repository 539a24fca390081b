package rpc_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestAttachmentBackpressure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const attachmentBytes = 4 << 20
		const admittedCount = rpc.BulkAttachmentBytes / attachmentBytes
		attachment := buffer.Allocate(attachmentBytes)
		var results []<-chan error
		for range admittedCount + 16 {
			results = append(results, f.startCall(t.Context(), methodBulkWait, nil, attachment))
		}
		advanceTime(time.Minute)
		require.Equal(t, admittedCount, f.server.getObservations().waitCount)

		require.NoError(t, f.call(methodBulkEcho), "downloads must not wait behind uploads")
		require.NoError(t, <-f.startCall(t.Context(), methodEcho, nil, attachment), "each class has its own budget")
		close(f.server.release)
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestReleaseAttachmentAllowsNestedUploads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		attachment := buffer.Allocate(rpc.MaxAttachmentBytes)
		rpc.Handle(f.server.Server, methodCustom, func(ctx context.Context, request *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			rpc.ReleaseAttachment(ctx)
			rpc.ReleaseAttachment(ctx)
			if request.Timestamp == 0 {
				return nil, nil, nil
			}
			_, err := f.client.Call(ctx, serverAddress, methodCustom, &wire.Value{Timestamp: request.Timestamp - 1}, nil, attachment)
			return nil, nil, err
		})
		// The budget of this class holds two such attachments.
		require.NoError(t, <-f.startCall(t.Context(), methodCustom, &wire.Value{Timestamp: 3}, attachment))
		f.server.Close()
		require.True(t, f.server.AreBudgetsUnused())
	})
}

func TestUnresponsiveClientReturnsItsAttachmentMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		attachment := buffer.Allocate(rpc.MaxAttachmentBytes)
		f.network.SetLatency(10*time.Millisecond, 0)
		for range 2 {
			f.client = f.startClient(f.network.NewEndpoint("client"))
			f.startCall(t.Context(), methodEcho, nil, attachment)
		}
		// Both attachments are now partly transmitted, and together they hold the whole budget of their class.
		advanceTime(100 * time.Millisecond)
		f.network.Isolate("client")
		f.client = f.startClient(f.network.NewEndpoint("other"))
		start := time.Now()
		require.NoError(t, <-f.startCall(t.Context(), methodEcho, nil, attachment))
		require.InDelta(t, 4, time.Since(start).Seconds(), 1)
	})
}

func TestExcessCallsAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callCount = 10
		f.server.SetMaxCallCount(callCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range callCount {
			f.startCall(ctx, methodWait, nil, nil)
		}
		require.Equal(t, callCount, f.server.getObservations().waitCount)
		err := <-f.startCall(t.Context(), methodEcho, &wire.Value{Timestamp: 1}, buffer.Allocate(100))
		requireOutcome(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrOverloaded)
		require.NoError(t, f.call(methodBulkEcho), "each class has its own budget")
		cancel()
		synctest.Wait()
		require.NoError(t, f.call(methodEcho))
	})
}

func TestExcessMessageBytesAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := make(rawMessage, rpc.MaxMessageBytes)
		for range 4 {
			f.startCall(t.Context(), methodWait, &request, nil)
			synctest.Wait()
		}
		require.ErrorIs(t, <-f.startCall(t.Context(), methodEcho, &wire.Value{Timestamp: 1}, nil), rpc.ErrOverloaded)
		close(f.server.release)
		synctest.Wait()
		require.NoError(t, <-f.startCall(t.Context(), methodEcho, &wire.Value{Timestamp: 1}, nil))
	})
}

func TestNestedCallsOnOneConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rpc.Handle(f.server.Server, methodCustom, func(ctx context.Context, request *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			if request.Timestamp == 0 {
				return nil, nil, nil
			}
			_, err := f.client.Call(ctx, serverAddress, methodCustom, &wire.Value{Timestamp: request.Timestamp - 1}, nil, nil)
			return nil, nil, err
		})
		require.NoError(t, <-f.startCall(t.Context(), methodCustom, &wire.Value{Timestamp: 500}, nil))
	})
}

func TestOneWayQueueIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.Isolate("server")
		message := &wire.Value{Data: make([]byte, 1<<20-100)}
		acceptedCount := 0
		for range 100 {
			if f.client.Send(serverAddress, methodNotify, message) {
				acceptedCount++
			}
		}
		require.Equal(t, rpc.MaxQueueBytes>>20, acceptedCount)
		f.network.Heal()
		require.Len(t, f.server.getObservations().notifications, acceptedCount)
		require.True(t, f.notify(1))
	})
}

func TestServerStopsReadingWhileResponsesAreUnread(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const attachmentBytes = 4 << 20
		attachment := buffer.Allocate(attachmentBytes)
		require.NoError(t, f.call(methodEcho))
		f.network.Block("server", "client")
		var results []<-chan error
		for range 30 {
			results = append(results, f.startCall(t.Context(), methodEcho, nil, attachment))
			synctest.Wait()
		}
		// Beyond the queue are the first call, the response being written and the request whose read had begun.
		require.LessOrEqual(t, f.server.getObservations().echoCount, rpc.MaxQueueBytes/attachmentBytes+3)
		f.network.Heal()
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestBulkCallsUseSeveralConnections(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		connections := f.observeConnections()
		for range 10 {
			require.NoError(t, f.call(methodBulkEcho))
		}
		require.Len(t, connections, 1)
		for range 10 {
			f.startCall(t.Context(), methodBulkWait, nil, nil)
		}
		synctest.Wait()
		require.Len(t, connections, 4)
	})
}

func TestResponseBudgetIsSharedByClients(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const responseBytes, callCount = 4 << 20, 16
		method := rpc.Method{ID: methodCustom.ID, Name: "download", Class: rpc.ClassBulk}
		response := buffer.Allocate(responseBytes)
		var admittedCount atomic.Int64
		rpc.Handle(f.server.Server, method, func(ctx context.Context, _ *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			if err := rpc.ReserveResponse(ctx, responseBytes); err != nil {
				return nil, nil, err
			}
			admittedCount.Add(1)
			<-f.server.release
			return nil, response.Retain(), nil
		})
		var results []<-chan error
		for clientIndex := range 5 {
			f.client = f.startClient(f.network.NewEndpoint(strconv.Itoa(clientIndex)))
			for range callCount {
				results = append(results, f.startCall(t.Context(), method, nil, nil))
				synctest.Wait()
			}
			advanceTime(time.Second)
			require.EqualValues(t, min(clientIndex+1, 4)*rpc.ServerResponseBytes/4/responseBytes, admittedCount.Load(), "one client may use a quarter")
		}
		close(f.server.release)
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestGrowingResponsesWaitWithoutHoldingMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const stepBytes, callCount = 1 << 20, 8
		method := rpc.Method{ID: methodCustom.ID, Name: "list", Class: rpc.ClassRequest}
		var admittedCount, refusedCount atomic.Int64
		rpc.Handle(f.server.Server, method, func(ctx context.Context, _ *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			if !rpc.GrowResponse(ctx, stepBytes) || !rpc.GrowResponse(ctx, 3*stepBytes) {
				refusedCount.Add(1)
				if err := rpc.ReserveResponse(ctx, 3*stepBytes); err != nil {
					return nil, nil, err
				}
			}
			admittedCount.Add(1)
			<-f.server.release
			return nil, nil, nil
		})
		var results []<-chan error
		for range callCount {
			results = append(results, f.startCall(t.Context(), method, nil, nil))
			advanceTime(time.Second)
		}
		require.EqualValues(t, 2, admittedCount.Load())
		require.EqualValues(t, callCount-2, refusedCount.Load())
		close(f.server.release)
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}
