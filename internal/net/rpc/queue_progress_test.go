package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestCallTimesOutOnlyAfterTheQueueOfItsHandlerHasStopped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout, advanceDuration = 10 * time.Second, time.Minute
		startTime := time.Now()
		rpc.Handle(f.server.Server, methodCustom, func(ctx context.Context, _ *rawMessage, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			defer clock.BeginQueueWait(ctx, func() time.Time { return startTime.Add(min(time.Since(startTime), advanceDuration)) })()
			<-ctx.Done()
			return nil, nil, ctx.Err()
		})
		startCall := func(method rpc.Method) <-chan error {
			ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
			t.Cleanup(cancel)
			return f.startCall(ctx, method, nil, nil)
		}
		queuedResult, stuckResult := startCall(methodCustom), startCall(methodWait)
		require.ErrorIs(t, <-stuckResult, context.DeadlineExceeded)
		assert.Equal(t, timeout, time.Since(startTime))
		require.ErrorIs(t, <-queuedResult, context.DeadlineExceeded)
		assert.WithinDuration(t, startTime.Add(advanceDuration+timeout), time.Now(), 3*time.Second)
	})
}

func TestCanceledCallsLeaveNoResponseOnASlowLink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callCount, responseBytes = 30, 1 << 20
		rpc.Handle(f.server.Server, methodCustom, func(context.Context, *rawMessage, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			return nil, allocateRandomBuffer(responseBytes), nil
		})
		f.network.LimitBandwidth("server", responseBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range callCount {
			f.startCall(ctx, methodCustom, nil, nil)
		}
		advanceTime(2 * callCount * time.Second)
		assert.Less(t, f.serverEndpoint.GetSentBytes(), int64(callCount*responseBytes/3))
	})
}

func TestRefusedCallTimesOutOnlyAfterTheAdmittedCallsHaveStopped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout, advanceDuration = 10 * time.Second, time.Minute
		request := make(rawMessage, rpc.MaxMessageBytes)
		for range 3 {
			f.startCall(t.Context(), methodWait, &request, nil)
		}
		shorterRequest := request[:len(request)-1000]
		f.startCall(t.Context(), methodWait, &shorterRequest, nil)
		synctest.Wait()
		startTime := time.Now()
		ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
		defer cancel()
		for refusedRequest := request[:2000]; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if err := <-f.startCall(ctx, methodWait, &refusedRequest, nil); ctx.Err() == nil {
				require.ErrorIs(t, err, rpc.ErrOverloaded)
			}
			if time.Since(startTime) < advanceDuration {
				require.NoError(t, f.call(methodEcho))
			}
		}
		assert.WithinDuration(t, startTime.Add(advanceDuration+timeout), time.Now(), 3*time.Second)
	})
}

func TestCallDoesNotTimeOutWhileItsResponseArrives(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout, responseBytes = 10 * time.Second, 4 << 20
		rpc.Handle(f.server.Server, methodCustom, func(context.Context, *rawMessage, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			return new(make(rawMessage, responseBytes)), nil, nil
		})
		f.network.LimitBandwidth("server", responseBytes/30)
		ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
		defer cancel()
		startTime := time.Now()
		_, err := f.client.Call(ctx, serverAddress, methodCustom, nil, &rawMessage{}, nil)
		require.NoError(t, err)
		assert.Greater(t, time.Since(startTime), timeout)
	})
}
