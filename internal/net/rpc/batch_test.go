package rpc_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// handleBatches serves methodCustom, and fails each request whose timestamp is negative. A batch sends its length to
// the result, and then waits for f.server.release.
func handleBatches(f *fixture) <-chan int {
	batchLengths := make(chan int, 16)
	rpc.HandleBatches(f.server.Server, methodCustom, func(calls []*rpc.BatchedCall[wire.Value]) rpc.BatchCompletion {
		batchLengths <- len(calls)
		<-f.server.release
		for _, call := range calls {
			if call.Response = call.Request; call.Request.Timestamp < 0 {
				call.Err = errors.New("negative timestamp")
			}
		}
		return rpc.BatchCompletion{}
	})
	return batchLengths
}

func TestCallsThatArriveDuringABatchShareTheNext(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		batchLengths := handleBatches(f)
		first := f.startCall(t.Context(), methodCustom, &wire.Value{}, nil)
		require.Equal(t, 1, <-batchLengths)

		failed := f.startCall(t.Context(), methodCustom, &wire.Value{Timestamp: -1}, nil)
		malformed := f.startCall(t.Context(), methodCustom, &rawMessage{0xff}, nil)
		f.client = f.startClient(f.network.NewEndpoint("second client"))
		valid := f.startCall(t.Context(), methodCustom, &wire.Value{Timestamp: 1}, nil)
		advanceTime(time.Minute)
		require.Empty(t, batchLengths)
		require.True(t, f.client.IsReachable(serverAddress), "a blocked batch must not stop the pongs")

		close(f.server.release)
		require.Equal(t, 2, <-batchLengths)
		require.NoError(t, errors.Join(<-first, <-valid))
		requireRemoteError(t, <-failed, "negative timestamp")
		requireRemoteError(t, <-malformed, "malformed")
	})
}

func TestCompletionDelaysNoHandlerAndNoEarlierResponse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		completions := make(chan context.CancelFunc, 1)
		rpc.HandleBatches(f.server.Server, methodCustom, func([]*rpc.BatchedCall[wire.Value]) rpc.BatchCompletion {
			pending, makeReady := context.WithCancel(t.Context())
			completions <- makeReady
			return rpc.BatchCompletion{IsReady: func() bool { return pending.Err() != nil }, Complete: func() { <-pending.Done() }}
		})
		var results [3]<-chan error
		var makeReady [3]context.CancelFunc
		for index := range results {
			results[index] = f.startCall(t.Context(), methodCustom, nil, nil)
			makeReady[index] = <-completions
		}
		makeReady[1]()
		makeReady[0]()
		advanceTime(time.Second)
		require.Equal(t, []int{1, 1, 0}, []int{len(results[0]), len(results[1]), len(results[2])})
		makeReady[2]()
		require.NoError(t, errors.Join(<-results[0], <-results[1], <-results[2]))
	})
}

func TestCloseWaitsForTheQueuedBatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		batchLengths := handleBatches(f)
		first := f.startCall(t.Context(), methodCustom, nil, nil)
		<-batchLengths
		queued := f.startCall(t.Context(), methodCustom, nil, nil)
		advanceTime(time.Second)
		go f.server.Close()
		synctest.Wait()
		close(f.server.release)
		require.Equal(t, 1, <-batchLengths)
		requireOutcome(t, <-first, rpc.ErrUnreachable)
		requireOutcome(t, <-queued, rpc.ErrUnreachable)
	})
}

func TestMetricsIncludeBatchedCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		handleBatches(f)
		close(f.server.release)
		require.NoError(t, <-f.startCall(t.Context(), methodCustom, &wire.Value{}, nil))

		recorder := httptest.NewRecorder()
		metrics.NewHandler(f.server.WriteMetrics).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		require.Contains(t, recorder.Body.String(), `nereid_rpc_duration_seconds_count{operation="`+methodCustom.Name+`"} 1`)
	})
}
