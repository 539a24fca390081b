package rpc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func TestMessageFaults(t *testing.T) {
	for name, testCase := range map[string]struct {
		faults   memnet.MessageFaults
		expected error
		// The counts are of handled calls: when Call returns, and after every delay.
		countAtReturn, finalCount int
		notificationCount         int
	}{
		"dropped request":  {memnet.MessageFaults{DropRequestProbability: 1}, rpc.ErrUnreachable, 0, 0, 0},
		"dropped response": {memnet.MessageFaults{DropResponseProbability: 1}, rpc.ErrUnreachable, 1, 1, 1},
		"delay":            {memnet.MessageFaults{DelayProbability: 1}, nil, 1, 1, 1},
		"duplicate":        {memnet.MessageFaults{DuplicateProbability: 1}, nil, 1, 2, 2},
		"late request":     {memnet.MessageFaults{DropRequestProbability: 1, DuplicateProbability: 1}, rpc.ErrUnreachable, 0, 1, 1},
		"other method": {memnet.MessageFaults{
			DropRequestProbability: 1,
			Matches:                func(_, _ string, method rpc.Method) bool { return method == methodNotify },
		}, nil, 1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.client = f.startClient(rpc.NewIsolatingNetwork(f.network.NewEndpoint("client")))
				testCase.faults.MaxDelay = 5 * time.Second
				f.network.SetMessageFaults(testCase.faults)
				require.True(t, f.notify(1))
				require.ErrorIs(t, verifyEcho(t.Context(), f.client, serverAddress, methodEcho, 10, 10), testCase.expected)
				require.Equal(t, testCase.countAtReturn, f.server.getObservations().echoCount)
				advanceTime(testCase.faults.MaxDelay)
				require.Equal(t, testCase.finalCount, f.server.getObservations().echoCount)
				require.Len(t, f.server.getObservations().notifications, testCase.notificationCount)
			})
		})
	}
}

func TestDelayReordersMessagesReproducibly(t *testing.T) {
	var orders [2][]int64
	for runIndex := range orders {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.True(t, f.notify(0))
			advanceTime(time.Second)
			f.network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 0.5, MaxDelay: 5 * time.Second})
			for timestamp := range int64(49) {
				require.True(t, f.notify(timestamp+1))
			}
			advanceTime(5 * time.Second)
			orders[runIndex] = f.server.getObservations().notifications
			// Close must discard a message that is still delayed.
			f.network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MaxDelay: time.Hour})
			require.True(t, f.notify(50))
		})
	}
	require.Len(t, orders[0], 50)
	require.False(t, slices.IsSorted(orders[0]))
	require.Equal(t, orders[0], orders[1])
}
