package rpc

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// Network creates byte streams. Closing a connection must interrupt its pending reads and writes.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NonblockingWriter is an optional interface of a Network's connections. With
// it, the goroutine that sends a small frame also writes it.
type NonblockingWriter interface {
	// TryWrite writes the prefix of data that needs no waiting, and returns its
	// length. It returns 0 after an error, which the next Write reports.
	TryWrite(data []byte) int
}

func tryWrite(connection net.Conn, data []byte) int {
	if writer, ok := connection.(NonblockingWriter); ok {
		return writer.TryWrite(data)
	}
	return 0
}

// TCPNetwork is the Network of the operating system.
type TCPNetwork struct{}

// Listen implements Network.
func (TCPNetwork) Listen(address string) (net.Listener, error) {
	// TCP keepalives are off in both directions, because each side closes idle connections itself.
	config := net.ListenConfig{KeepAlive: -1}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return WrapTCPListener(listener), nil
}

// WrapTCPListener makes the connections of a TCP listener implement NonblockingWriter.
func WrapTCPListener(listener net.Listener) net.Listener {
	return tcpListener{listener}
}

// Dial implements Network.
func (TCPNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	return newTCPConnection(dialer.DialContext(ctx, "tcp", address))
}

type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (net.Conn, error) {
	return newTCPConnection(l.Listener.Accept())
}

type tcpConnection struct {
	net.Conn
	raw syscall.RawConn
}

func newTCPConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &tcpConnection{Conn: connection, raw: raw}, nil
}

func (c *tcpConnection) TryWrite(data []byte) int {
	writtenBytes := 0
	_ = c.raw.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = syscall.Write(int(descriptor), data)
		return true
	})
	return max(writtenBytes, 0)
}
