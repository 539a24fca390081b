package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"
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
	// TCP keepalives are off, because the server closes inactive connections itself.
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

// handshakeKeepalive exposes a connection that has been reset only at the server, while the client awaits a step of the handshake
// and so cannot send a ping. The server's kernel answers the probes. Count is the maximum, which leaves timeouts to the monitor.
var handshakeKeepalive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127}

// Dial implements Network. The connection sends TCP keepalive probes until disableKeepalive.
func (TCPNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: handshakeKeepalive}
	return newTCPConnection(dialer.DialContext(ctx, "tcp", address))
}

// disableKeepalive follows the handshake, from which on pings replace the probes.
func disableKeepalive(connection net.Conn) {
	switch connection := connection.(type) {
	case *tcpConnection:
		_ = connection.Conn.(*net.TCPConn).SetKeepAlive(false) // It fails only for a closed connection.
	case *isolatingConnection:
		disableKeepalive(connection.Conn)
	}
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

// Read and TryWrite bypass the scheduler's bookkeeping, because a system call on a non-blocking
// socket never sleeps. In an idle process, that bookkeeping wakes the runtime's monitor thread.
func (c *tcpConnection) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	var receivedBytes int
	var errno syscall.Errno
	err := c.raw.Read(func(descriptor uintptr) bool {
		receivedBytes, errno = transferBytes(syscall.SYS_READ, descriptor, destination)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case receivedBytes == 0:
		return 0, io.EOF
	}
	return receivedBytes, nil
}

func (c *tcpConnection) TryWrite(data []byte) int {
	writtenBytes := 0
	_ = c.raw.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = transferBytes(syscall.SYS_WRITE, descriptor, data)
		return true
	})
	return writtenBytes
}

func transferBytes(systemCall, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		length, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(length), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
