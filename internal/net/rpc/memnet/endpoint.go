package memnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// Endpoint is the rpc.Network of one simulated process.
type Endpoint struct {
	network   *Network
	name      string
	isCrashed bool
	sentBytes int64
}

// NewEndpoint returns a view of the Network. A restarted process uses a new Endpoint with its previous name.
func (n *Network) NewEndpoint(name string) *Endpoint {
	return &Endpoint{network: n, name: name}
}

// GetSentBytes returns the bytes that e has written to all of its connections.
func (e *Endpoint) GetSentBytes() int64 {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	return e.sentBytes
}

// Crash closes the listeners and connections of e, and fails its later
// operations, as SIGKILL does. For a power failure, which is silent, call
// Network.Isolate first.
func (e *Endpoint) Crash() {
	network := e.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	e.isCrashed = true
	network.linksChanged.Broadcast()
	for _, listener := range network.listeners {
		if listener.endpoint == e {
			listener.closeLocked()
		}
	}
	for connection := range network.connections {
		if connection.endpoint == e {
			connection.closeLocked()
		}
	}
}

// Listen implements rpc.Network.
func (e *Endpoint) Listen(address string) (net.Listener, error) {
	network := e.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if e.isCrashed {
		return nil, fmt.Errorf("listen %s: %w", address, net.ErrClosed)
	}
	if previous := network.listeners[address]; previous != nil && !previous.isClosed {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	result := &listener{endpoint: e, address: memoryAddress(address), changed: sync.NewCond(&network.mutex)}
	network.listeners[address] = result
	return result, nil
}

// Dial implements rpc.Network. It takes one round trip, and waits while either direction is blocked.
func (e *Endpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	network := e.network
	stopWatching := context.AfterFunc(ctx, func() { network.broadcast(network.linksChanged) })
	defer stopWatching()
	network.mutex.Lock()
	defer network.mutex.Unlock()
	completionTime := time.Now()
	if target := network.listeners[address]; target != nil {
		completionTime = completionTime.Add(2 * network.drawLatencyLocked(e, target.endpoint))
	}
	for {
		switch target := network.listeners[address]; {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		case e.isCrashed:
			return nil, fmt.Errorf("dial %s: %w", address, net.ErrClosed)
		case target != nil && (network.isBlockedLocked(e, target.endpoint) || network.isBlockedLocked(target.endpoint, e)):
			network.linksChanged.Wait()
		case time.Now().Before(completionTime):
			network.waitLocked(network.linksChanged, completionTime)
		case target == nil || target.isClosed:
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
		default:
			return target.connectLocked(e), nil
		}
	}
}

type memoryAddress string

func (memoryAddress) Network() string { return "memory" }

func (a memoryAddress) String() string { return string(a) }

type listener struct {
	endpoint *Endpoint
	address  memoryAddress
	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

// connectLocked returns the dialer's end of a new connection.
func (l *listener) connectLocked(dialer *Endpoint) *connection {
	dialed, accepted := newConnectionLocked(dialer, memoryAddress(dialer.name)), newConnectionLocked(l.endpoint, l.address)
	dialed.remote, accepted.remote = accepted, dialed
	l.backlog = append(l.backlog, accepted)
	l.changed.Signal()
	return dialed
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	for _, connection := range l.backlog {
		connection.closeLocked()
	}
	l.backlog, l.isClosed = nil, true
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return l.address }
