package rpc_test

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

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
