package rpc

import (
	"context"
	"net"
	"sync/atomic"
)

// IsolatingNetwork is a Network that can be partitioned from all its peers while the process keeps running.
//
// While it is isolated no byte passes in either direction and no operation
// fails, as when a firewall drops every packet. Bytes on a connection that
// outlasts the isolation arrive afterwards, as TCP would retransmit them.
type IsolatingNetwork struct {
	network Network
	// healed is nil unless the network is isolated. The channel is closed when the isolation ends.
	healed atomic.Pointer[chan struct{}]
}

// NewIsolatingNetwork wraps network. The result is not isolated.
func NewIsolatingNetwork(network Network) *IsolatingNetwork {
	return &IsolatingNetwork{network: network}
}

// SetIsolated begins or ends the isolation. It is idempotent.
func (n *IsolatingNetwork) SetIsolated(isIsolated bool) {
	if isIsolated {
		healed := make(chan struct{})
		n.healed.CompareAndSwap(nil, &healed)
	} else if healed := n.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

// waitUntilHealed returns false if the network is isolated until done is closed.
func (n *IsolatingNetwork) waitUntilHealed(done <-chan struct{}) bool {
	for healed := n.healed.Load(); healed != nil; healed = n.healed.Load() {
		select {
		case <-*healed:
		case <-done:
			return false
		}
	}
	return true
}

// Listen implements Network.
func (n *IsolatingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.network.Listen(address)
	if err != nil {
		return nil, err
	}
	return isolatingListener{Listener: listener, network: n}, nil
}

// Dial implements Network.
func (n *IsolatingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.waitUntilHealed(ctx.Done()) {
		return nil, ctx.Err()
	}
	return n.wrapConnection(n.network.Dial(ctx, address))
}

func (n *IsolatingNetwork) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &isolatingConnection{Conn: connection, network: n, closed: make(chan struct{})}, nil
}

type isolatingListener struct {
	net.Listener
	network *IsolatingNetwork
}

func (l isolatingListener) Accept() (net.Conn, error) {
	return l.network.wrapConnection(l.Listener.Accept())
}

type isolatingConnection struct {
	net.Conn
	network  *IsolatingNetwork
	isClosed atomic.Bool
	closed   chan struct{}
}

// Read waits after the underlying read, because the isolation can begin while that read is blocked.
func (c *isolatingConnection) Read(destination []byte) (int, error) {
	receivedBytes, err := c.Conn.Read(destination)
	if !c.network.waitUntilHealed(c.closed) {
		return 0, net.ErrClosed
	}
	return receivedBytes, err
}

func (c *isolatingConnection) Write(data []byte) (int, error) {
	if !c.network.waitUntilHealed(c.closed) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *isolatingConnection) TryWrite(data []byte) int {
	if c.network.healed.Load() != nil {
		return 0
	}
	return tryWrite(c.Conn, data)
}

func (c *isolatingConnection) Close() error {
	if !c.isClosed.Swap(true) {
		close(c.closed)
	}
	return c.Conn.Close()
}
