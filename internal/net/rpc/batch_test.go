package rpc_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// handleBatches serves methodCustom, and fails each request whose timestamp is negative. A batch sends its length to
// the result, and then waits for f.server.release.
func handleBatches(f *fixture) <-chan int {
	batchLengths := make(chan int, 16)
	rpc.HandleBatches(f.server.Server, methodCustom, func(calls []*rpc.BatchedCall[wire.Value]) {
		batchLengths <- len(calls)
		<-f.server.release
		for _, call := range calls {
			if call.Response = call.Request; call.Request.Timestamp < 0 {
				call.Err = errors.New("negative timestamp")
			}
		}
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

func TestLargeAttachmentDoesNotWaitForTheRunningBatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		batchLengths := handleBatches(f)
		first := f.startCall(t.Context(), methodCustom, nil, nil)
		<-batchLengths
		attachment := allocateRandomBuffer(1 << 20)
		defer attachment.Release()
		large := f.startCall(t.Context(), methodCustom, nil, attachment)
		advanceTime(time.Second)
		require.Len(t, batchLengths, 1)
		close(f.server.release)
		require.NoError(t, errors.Join(<-first, <-large))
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
