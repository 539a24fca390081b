package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const longPollPingInterval = 2 * time.Second

// startLongPoll returns once the call has been outstanding for duration.
func (f *fixture) startLongPoll(duration time.Duration) <-chan error {
	method := methodWait
	method.IsLongPoll = true
	result := f.startCall(f.t.Context(), method, nil, nil)
	advanceTime(duration)
	return result
}

func TestLongPollSendsFewPingsAndStaysConnected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const duration = 10 * time.Minute
		connections := f.observeConnections()
		result := f.startLongPoll(duration)
		require.LessOrEqual(t, (<-connections).writeCount.Load(), int64(duration/longPollPingInterval))
		close(f.server.release)
		require.NoError(t, <-result)
	})
}

func TestUnresponsivePeerFailsLongPollAtEveryPhase(t *testing.T) {
	for phase := 50 * time.Millisecond; phase < 3*longPollPingInterval; phase += 200 * time.Millisecond {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			result := f.startLongPoll(phase)
			f.network.Isolate("server")
			startTime := time.Now()
			requireOutcome(t, <-result, rpc.ErrUnreachable)
			require.LessOrEqual(t, time.Since(startTime), longPollPingInterval+detectionLimit, "phase %v", phase)
		})
	}
}

func TestLongPollDoesNotDelayFailureOfOrdinaryCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		result := f.startLongPoll(time.Second)
		f.network.Isolate("server")
		startTime := time.Now()
		requireOutcome(t, f.call(methodEcho), rpc.ErrUnreachable)
		requireOutcome(t, <-result, rpc.ErrUnreachable)
		require.LessOrEqual(t, time.Since(startTime), detectionLimit)
	})
}

// The tick that finds the connection idle can directly follow one that sent a ping.
func TestSlowCallIsPingedWheneverPreviousCallEnded(t *testing.T) {
	for duration := 50 * time.Millisecond; duration < time.Second; duration += 100 * time.Millisecond {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			rpc.Handle(f.server.Server, methodCustom, func(context.Context, *rawMessage, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
				time.Sleep(duration)
				return nil, nil, nil
			})
			require.NoError(t, f.call(methodCustom))
			advanceTime(time.Second)
			result := f.startCall(t.Context(), methodWait, nil, nil)
			advanceTime(2 * detectionLimit)
			close(f.server.release)
			require.NoError(t, <-result, "after a call of %v", duration)
		})
	}
}
