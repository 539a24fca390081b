package memnet_test

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// pair is one connection from the endpoint "a" to the endpoint "b", which listens on "b:1".
type pair struct {
	network          *memnet.Network
	dialer, acceptor *memnet.Endpoint
	dialed, accepted net.Conn
}

func runWithPair(t *testing.T, test func(t *testing.T, p pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := pair{network: memnet.New(1)}
		p.dialer, p.acceptor = p.network.NewEndpoint("a"), p.network.NewEndpoint("b")
		defer p.dialer.Crash()
		defer p.acceptor.Crash()
		listener, err := p.acceptor.Listen("b:1")
		require.NoError(t, err)
		p.dialed, err = p.dialer.Dial(t.Context(), "b:1")
		require.NoError(t, err)
		p.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, p)
	})
}

// startTransfer writes one byte to source. The channel receives the error of reading it from destination.
func startTransfer(t *testing.T, source, destination net.Conn) <-chan error {
	_, err := source.Write([]byte{1})
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		_, err := destination.Read(make([]byte, 1))
		result <- err
	}()
	synctest.Wait()
	return result
}

func TestJitterKeepsTheByteOrder(t *testing.T) {
	runWithPair(t, func(t *testing.T, p pair) {
		p.network.SetLatency(time.Millisecond, time.Second)
		expected := make([]byte, 3<<20)
		_, _ = rand.Read(expected)
		go func() {
			defer p.dialed.Close()
			for chunk := range slices.Chunk(expected, 10_000) {
				_, err := p.dialed.Write(chunk)
				assert.NoError(t, err)
			}
		}()
		received, err := io.ReadAll(p.accepted)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	})
}

func TestLatency(t *testing.T) {
	runWithPair(t, func(t *testing.T, p pair) {
		p.network.SetLatency(time.Second, 0)
		start := time.Now()
		require.NoError(t, <-startTransfer(t, p.dialed, p.accepted))
		require.Equal(t, time.Second, time.Since(start))
		_, err := p.dialer.Dial(t.Context(), "b:1")
		require.NoError(t, err)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestWindowIsBounded(t *testing.T) {
	runWithPair(t, func(t *testing.T, p pair) {
		writer := p.dialed.(rpc.NonblockingWriter)
		require.Equal(t, 1<<20, writer.TryWrite(make([]byte, 2<<20)))
		require.Zero(t, writer.TryWrite([]byte{1}))
	})
}

func TestPartitions(t *testing.T) {
	for name, testCase := range map[string]struct {
		apply                        func(*memnet.Network)
		passesForward, passesReverse bool
	}{
		"block":           {func(n *memnet.Network) { n.Block("a", "b") }, false, true},
		"block reverse":   {func(n *memnet.Network) { n.Block("b", "a") }, true, false},
		"partition":       {func(n *memnet.Network) { n.Partition([]string{"c", "b"}, []string{"a"}) }, false, false},
		"isolate":         {func(n *memnet.Network) { n.Isolate("b") }, false, false},
		"other endpoints": {func(n *memnet.Network) { n.Isolate("c") }, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, p pair) {
				testCase.apply(p.network)
				forward, reverse := startTransfer(t, p.dialed, p.accepted), startTransfer(t, p.accepted, p.dialed)
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				_, err := p.dialer.Dial(ctx, "b:1")
				require.Equal(t, testCase.passesForward && testCase.passesReverse, err == nil)
				require.Equal(t, testCase.passesForward, len(forward) == 1)
				require.Equal(t, testCase.passesReverse, len(reverse) == 1)
				_, err = p.acceptor.Dial(t.Context(), "b:1")
				require.NoError(t, err, "an endpoint always reaches itself")

				p.network.Heal()
				require.NoError(t, <-forward)
				require.NoError(t, <-reverse)
			})
		})
	}
}

func TestResetConnections(t *testing.T) {
	runWithPair(t, func(t *testing.T, p pair) {
		p.network.SetLatency(time.Second, 0)
		inTransit := startTransfer(t, p.dialed, p.accepted)
		p.network.ResetConnections("a")
		require.ErrorIs(t, <-inTransit, syscall.ECONNRESET)
		_, err := p.dialed.Write([]byte{1})
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestCrashAndRestart(t *testing.T) {
	runWithPair(t, func(t *testing.T, p pair) {
		_, err := p.network.NewEndpoint("b").Listen("b:1")
		require.ErrorIs(t, err, syscall.EADDRINUSE)

		p.network.Isolate("b")
		p.acceptor.Crash()
		read := startTransfer(t, p.dialed, p.dialed)
		require.Empty(t, read, "a crash behind a partition must be silent")
		p.network.Heal()
		require.ErrorIs(t, <-read, io.EOF)
		_, err = p.dialed.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)
		_, err = p.dialer.Dial(t.Context(), "b:1")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		_, err = p.acceptor.Listen("b:1")
		require.ErrorIs(t, err, net.ErrClosed)
		_, err = p.network.NewEndpoint("b").Listen("b:1")
		require.NoError(t, err)
		_, err = p.dialer.Dial(t.Context(), "b:1")
		require.NoError(t, err)
		_, err = p.acceptor.Dial(t.Context(), "b:1")
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
