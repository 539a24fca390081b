package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestStartCallDeliversTheResponseOrTheRemoteError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		results, response := make(chan error, 1), &wire.Value{}
		sendResult := func(err error) { results <- err }
		require.NoError(t, f.client.StartCall(serverAddress, methodEcho, &wire.Value{Timestamp: 7}, response, nil, sendResult))
		require.NoError(t, <-results)
		require.Equal(t, int64(7), response.Timestamp)

		require.NoError(t, f.client.StartCall(serverAddress, methodCustom, nil, nil, nil, sendResult))
		requireRemoteError(t, <-results, "unknown method")
	})
}

func TestStartCallReportsAFailureOnce(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"suspected server": func(f *fixture) { f.network.Isolate("server") },
		"closed server":    func(f *fixture) { f.server.Close() },
		"closed client":    func(f *fixture) { f.client.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				results := make(chan error, 2)
				require.NoError(t, f.client.StartCall(serverAddress, methodWait, nil, nil, nil, func(err error) {
					f.client.IsReachable(serverAddress) // This needs the mutex of the peer.
					results <- err
				}))
				advanceTime(time.Second)
				require.Empty(t, results)
				injectFault(f)
				advanceTime(time.Minute)
				require.Len(t, results, 1)
				requireOutcome(t, <-results, rpc.ErrUnreachable)
			})
		})
	}
}

func TestStartCallOfAClosedClientFailsWithoutACallback(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.client.Close()
		err := f.client.StartCall(serverAddress, methodEcho, nil, nil, nil, func(error) { t.Error("onResult ran") })
		requireOutcome(t, err, rpc.ErrNotSent)
	})
}
