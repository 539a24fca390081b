package rpc_test

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// discardingConnection loses what is written to it while isDiscarding is true, and reports no error.
type discardingConnection struct {
	net.Conn
	isDiscarding *atomic.Bool
}

func (c discardingConnection) Write(data []byte) (int, error) {
	if c.isDiscarding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The peer answers only on a connection that is idle between the suspicions (T222).
func TestHalfOpenConnectionDoesNotProlongItsOwnTimeout(t *testing.T) {
	for name, isEstablished := range map[string]bool{"in its handshake": false, "established": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.LessOrEqual(t, measureHalfOpenStall(t, f, isEstablished), detector.FailureTimeout.Base+detectionLimit)
			})
		})
	}
}

// measureHalfOpenStall discards the bytes of the second of two connections to a peer, and returns the time until a call of its class succeeds.
func measureHalfOpenStall(t *testing.T, f *fixture, isEstablished bool) time.Duration {
	var dialCount atomic.Int64
	var isDiscarding atomic.Bool
	f.client = f.startClient(dialHook{f.network.NewEndpoint("client"), func(connection net.Conn) net.Conn {
		if dialCount.Add(1) == 2 {
			return discardingConnection{connection, &isDiscarding}
		}
		return connection
	}})
	require.NoError(t, f.call(methodBulkEcho))
	if isEstablished {
		require.NoError(t, f.call(methodEcho))
	}
	advanceTime(time.Second)

	isDiscarding.Store(true)
	startTime := time.Now()
	for f.call(methodEcho) != nil && time.Since(startTime) < time.Minute {
		advanceTime(10 * time.Millisecond)
	}
	return time.Since(startTime)
}

func TestHalfOpenConnectionCausesNoLongStall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const maxStall = 2 * time.Second
		stall := measureHalfOpenStall(t, f, true)
		knownbug.ExpectFailure(t, "T222", func() error {
			if stall >= maxStall {
				return fmt.Errorf("calls stalled for %v, expected less than %v", stall, maxStall)
			}
			return nil
		})
	})
}

// dropWithoutReset removes the server's end of connection, and sends no packet about that.
func dropWithoutReset(t *testing.T, connection *net.TCPConn) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		// Without the acknowledgement, a retransmission would expose the loss.
		err = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1))
	}))
	if errors.Is(err, unix.EPERM) {
		t.Skip("TCP_REPAIR requires CAP_NET_ADMIN")
	}
	require.NoError(t, err)
}

func TestHalfOpenHandshakeFailsWithoutATimeout(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, methodTransfer := startClient(t, rpc.TCPNetwork{}, nil), methodBulkEcho
	methodTransfer.IsTransfer = true
	result := make(chan error, 1)
	go func() {
		_, err := client.Call(t.Context(), listener.Addr().String(), methodTransfer, nil, nil, nil)
		result <- err
	}()
	connection, err := listener.AcceptTCP()
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 4096))
	require.NoError(t, err)
	dropWithoutReset(t, connection)

	err = <-result
	requireOutcome(t, err, rpc.ErrNotSent)
	require.ErrorContains(t, err, "connection reset by peer")
}
