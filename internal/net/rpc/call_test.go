package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// verifyEcho returns a call's error unchanged, or an error if the response differs from the request.
func verifyEcho(ctx context.Context, client *rpc.Client, address string, method rpc.Method, dataBytes, attachmentBytes int) error {
	data, attachment := allocateRandomBuffer(dataBytes), allocateRandomBuffer(attachmentBytes)
	defer data.Release()
	defer attachment.Release()
	var response wire.Value
	responseAttachment, err := client.Call(ctx, address, method, &wire.Value{Data: data.Bytes()}, &response, attachment)
	if err != nil {
		return err
	}
	defer responseAttachment.Release()
	if !bytes.Equal(data.Bytes(), response.Data) || !bytes.Equal(attachment.Bytes(), responseAttachment.Bytes()) {
		return fmt.Errorf("echo of %d message bytes and %d attachment bytes differs", dataBytes, attachmentBytes)
	}
	return nil
}

// drawLength is log-uniform up to 2 MiB, so it covers each path through the writer.
func drawLength(random *rand.Rand) int {
	return random.IntN(1 << random.IntN(22))
}

func TestConcurrentCallsOverTCP(t *testing.T) {
	credentials := generateCredentials(t)
	server := startServer(t, rpc.TCPNetwork{}, "127.0.0.1:0", credentials.issueNodeCredential(t))
	client := startClient(t, rpc.TCPNetwork{}, credentials.loadClientTLS(t, certificate.RoleWorker))
	var callers errgroup.Group
	for callerIndex := range uint64(16) {
		callers.Go(func() error {
			random := rand.New(rand.NewPCG(callerIndex, 0))
			method := []rpc.Method{methodEcho, methodBulkEcho}[callerIndex%2]
			for range 50 {
				if err := verifyEcho(t.Context(), client, server.Address(), method, drawLength(random), drawLength(random)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}

func TestEchoAtBufferBoundaries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, boundary := range []int{64, 16 << 10, 64 << 10, 238 << 10, 239 << 10, 256 << 10} {
			for offset := -64; offset <= 64; offset += 8 {
				require.NoError(t, verifyEcho(t.Context(), f.client, serverAddress, methodEcho, boundary+offset, 0))
				require.NoError(t, verifyEcho(t.Context(), f.client, serverAddress, methodBulkEcho, 0, boundary+offset))
			}
		}
	})
}

func TestSizeLimits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const fieldPrefixBytes = 5
		require.NoError(t, verifyEcho(t.Context(), f.client, serverAddress, methodBulkEcho, rpc.MaxMessageBytes-fieldPrefixBytes, rpc.MaxAttachmentBytes))

		oversized := make(rawMessage, rpc.MaxMessageBytes+1)
		err := <-f.startCall(t.Context(), methodEcho, &oversized, nil)
		requireOutcome(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrTooLarge)
		require.ErrorIs(t, <-f.startCall(t.Context(), methodEcho, nil, buffer.Allocate(rpc.MaxAttachmentBytes+1)), rpc.ErrTooLarge)
		require.False(t, f.client.Send(serverAddress, methodNotify, &oversized))

		rpc.Handle(f.server.Server, methodCustom, func(context.Context, *wire.Value, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			return &oversized, nil, nil
		})
		requireRemoteError(t, f.call(methodCustom), "frame too large")
	})
}

func TestRemoteErrorsKeepTheConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		requireRemoteError(t, <-f.startCall(t.Context(), methodCustom, nil, allocateRandomBuffer(100_000)), "unknown method ID 6")
		requireRemoteError(t, f.call(methodNotify), "accepts only one-way messages")
		requireRemoteError(t, <-f.startCall(t.Context(), methodEcho, &rawMessage{0xff}, nil), "malformed *wire.Value of 1 bytes")
		require.True(t, f.client.Send(serverAddress, methodCustom, &wire.Value{Timestamp: 1}))
		require.True(t, f.client.Send(serverAddress, methodEcho, &wire.Value{Timestamp: 1}))

		rpc.Handle(f.server.Server, methodCustom, func(_ context.Context, request *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			if request.Timestamp == 0 {
				return nil, nil, errors.New("timestamp is 0")
			}
			return &rawMessage{0xff}, nil, nil
		})
		require.EqualError(t, f.call(methodCustom), "Custom at server:1: timestamp is 0")
		_, err := f.client.Call(t.Context(), serverAddress, methodCustom, &wire.Value{Timestamp: 1}, &wire.Value{}, nil)
		requireRemoteError(t, err, "malformed response")

		close(f.server.release)
		require.NoError(t, <-waiting)
	})
}

func TestDuplicateMethodIDPanics(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.PanicsWithValue(t, "rpc: Other (method 1) has the ID of Echo (method 1)", func() {
			rpc.HandleOneWay(f.server.Server, rpc.Method{ID: 1, Name: "Other"}, func(*wire.Value) {})
		})
	})
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.SetLatency(time.Millisecond, 20*time.Millisecond)
		var expected []int64
		for timestamp := range int64(1000) {
			require.True(t, f.notify(timestamp))
			require.True(t, f.client.Send(serverAddress, methodNotify, &rawMessage{0xff}))
			expected = append(expected, timestamp)
			time.Sleep(time.Millisecond)
		}
		advanceTime(time.Second)
		require.Equal(t, expected, f.server.getObservations().notifications)
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		canceled, other := f.startCall(ctx, methodWait, nil, nil), f.startCall(t.Context(), methodWait, nil, nil)
		require.Equal(t, 2, f.server.getObservations().waitCount)
		cancel()
		require.Equal(t, context.Canceled, <-canceled)
		require.Equal(t, 1, f.server.getObservations().canceledCount)
		close(f.server.release)
		require.NoError(t, <-other)
	})
}

func TestCanceledRequestLeavesTheQueue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.SetLatency(50*time.Millisecond, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		require.Equal(t, context.DeadlineExceeded, <-f.startCall(ctx, methodEcho, nil, nil))
		require.NoError(t, f.call(methodEcho))
		require.Equal(t, 1, f.server.getObservations().echoCount)
	})
}

func TestCancellationDoesNotWaitForABlockedWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.call(methodEcho))
		f.network.Isolate("server")
		start := time.Now()
		// Together these exceed the network's buffer, although each is small enough for a direct write.
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			attachment := allocateRandomBuffer(100_000)
			require.Equal(t, context.DeadlineExceeded, <-f.startCall(ctx, methodEcho, nil, attachment))
			attachment.Release()
			cancel()
		}
		require.Equal(t, 20*time.Millisecond, time.Since(start))
		f.network.Heal()
		require.NoError(t, verifyEcho(t.Context(), f.client, serverAddress, methodEcho, 100, 100))
	})
}

func TestClientClose(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		synctest.Wait()
		f.client.Close()
		requireOutcome(t, <-waiting, rpc.ErrUnreachable)
		require.Equal(t, 1, f.server.getObservations().canceledCount)
		err := f.call(methodEcho)
		requireOutcome(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrClosed)
		require.False(t, f.notify(1))
	})
}

func TestServerCloseIsNotARemoteError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		waiting := f.startCall(t.Context(), methodWait, nil, nil)
		synctest.Wait()
		f.server.Close()
		require.Equal(t, 1, f.server.getObservations().canceledCount)
		requireOutcome(t, <-waiting, rpc.ErrUnreachable)
	})
}

// TestOutcomesUnderConnectionFaults checks the promises on which retries rely:
// a call runs at most once, exactly once if it succeeded, and never if it reported ErrNotSent.
func TestOutcomesUnderConnectionFaults(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount, callsPerCaller = 16, 300
		var mutex sync.Mutex
		executionCounts := map[int64]int{}
		method := rpc.Method{ID: methodCustom.ID, Name: "Record", Class: rpc.ClassBulk}
		rpc.Handle(f.server.Server, method, func(_ context.Context, request *wire.Value, attachment *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			mutex.Lock()
			defer mutex.Unlock()
			executionCounts[request.Timestamp]++
			return request, attachment.Retain(), nil
		})
		f.network.SetLatency(time.Millisecond, 5*time.Millisecond)

		callErrors := make([]error, callerCount*callsPerCaller)
		var goroutines sync.WaitGroup
		for callerIndex := range callerCount {
			goroutines.Go(func() {
				random := rand.New(rand.NewPCG(uint64(callerIndex), 0))
				for callIndex := callerIndex; callIndex < len(callErrors); callIndex += callerCount {
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1<<random.IntN(12))*time.Millisecond)
					attachment := allocateRandomBuffer(drawLength(random) / 4)
					var response wire.Value
					result, err := f.client.Call(ctx, serverAddress, method, &wire.Value{Timestamp: int64(callIndex)}, &response, attachment)
					if callErrors[callIndex] = err; err == nil {
						assert.EqualValues(t, callIndex, response.Timestamp)
						assert.True(t, bytes.Equal(attachment.Bytes(), result.Bytes()))
					}
					result.Release()
					attachment.Release()
					cancel()
				}
			})
		}
		random := rand.New(rand.NewPCG(0, 1))
		faults := []func(){
			func() { f.network.ResetConnections("server") },
			func() { f.network.Block("client", "server") },
			func() { f.network.Block("server", "client") },
		}
		for faultIndex := range 18 {
			faults[faultIndex%len(faults)]()
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			f.network.Heal()
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
		goroutines.Wait()
		advanceTime(time.Second)

		outcomeCounts := map[error]int{}
		for callIndex, err := range callErrors {
			executionCount := executionCounts[int64(callIndex)]
			require.LessOrEqual(t, executionCount, 1)
			switch {
			case err == nil:
				require.Equal(t, 1, executionCount)
				outcomeCounts[nil]++
			case errors.Is(err, rpc.ErrNotSent):
				require.Zero(t, executionCount)
				outcomeCounts[rpc.ErrNotSent]++
			case errors.Is(err, rpc.ErrUnreachable):
				outcomeCounts[rpc.ErrUnreachable]++
			default:
				require.Equal(t, context.DeadlineExceeded, err)
				outcomeCounts[err]++
			}
		}
		require.Len(t, outcomeCounts, 4, "every outcome must occur")
	})
}
