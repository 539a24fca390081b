package soak

import (
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCutDropsOnlyOneDirectionOfOneLink(t *testing.T) {
	runtime.LockOSThread() // The thread and its namespace end with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, createFirewall())
	require.ErrorContains(t, createFirewall(), "the interface lo is up")

	listeners := map[endpoint]net.Listener{}
	var endpoints []endpoint
	for index := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		endpoints = append(endpoints, endpoint{getGroupID(kindNode, index), listener.Addr().(*net.TCPAddr).AddrPort().Port()})
		listeners[endpoints[index]] = listener
	}
	type stream struct {
		link
		writer, reader net.Conn
	}
	var streams []stream
	for _, dialer := range endpoints {
		for target, listener := range listeners {
			require.NoError(t, unix.Setfsgid(int(dialer.groupID)))
			dialed, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer dialed.Close()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			streams = append(streams, stream{link{dialer, target}, dialed, accepted}, stream{link{target, dialer}, accepted, dialed})
		}
	}
	readByte := func(connection net.Conn, timeout time.Duration) error {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
		_, err := connection.Read([]byte{0})
		return err
	}

	cut := link{endpoints[0], endpoints[1]}
	require.NoError(t, cutLinks(cut))
	for _, s := range streams {
		_, err := s.writer.Write([]byte{1})
		require.NoError(t, err)
		if s.link == cut {
			require.ErrorIs(t, readByte(s.reader, 100*time.Millisecond), os.ErrDeadlineExceeded)
		} else {
			require.NoError(t, readByte(s.reader, time.Minute), "link %v", s.link)
		}
	}
	dropCount, err := restoreLinks()
	require.NoError(t, err)
	require.Positive(t, dropCount)
	for _, s := range streams {
		if s.link == cut {
			require.NoError(t, readByte(s.reader, time.Minute))
		}
	}
}
