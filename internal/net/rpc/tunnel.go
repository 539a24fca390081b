package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/net/detector"
)

// A tunnel carries one connection through a relay, which is a server that reaches the destination.
//
// The client completes a handshake with the relay and sends kindTunnel. The relay connects to the
// destination and answers. From then on it copies the bytes below TLS in both directions, so the client
// performs its ordinary handshake with the destination, which authenticates the client and not the relay.
// Neither side writes before the other's message has arrived, so the outer TLS layer buffers no inner byte.
const (
	// maxRelayCount limits the relays of one tunnel. A relay uses its own path to the destination, which may be a tunnel.
	maxRelayCount   = 3
	maxAddressBytes = 512
)

// RelayConfig makes a Server a relay.
type RelayConfig struct {
	// Client provides the paths to the destinations.
	Client *Client
	// IsDestination reports whether a tunnel may lead to address.
	IsDestination func(address string) bool
}

// dialTunnel returns a connection to address through relayAddress and at most relayCount-1 further relays.
// Its error keeps only the text of the cause, which describes the relay and not address.
func (c *Client) dialTunnel(ctx context.Context, relayAddress, address string, relayCount uint8) (net.Conn, error) {
	connection, err := c.network.Dial(ctx, relayAddress)
	if err == nil {
		stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
		err = c.requestTunnel(&socket{Conn: connection}, address, relayCount)
		if stopClosing(); err == nil {
			return connection, nil
		}
		_ = connection.Close()
	}
	return nil, fmt.Errorf("relay %s: %s", relayAddress, err.Error())
}

func (c *Client) requestTunnel(socket *socket, address string, relayCount uint8) error {
	stream, _, err := c.performHandshake(socket)
	if err != nil {
		return err
	}
	request := allocateFrame(frameHeader{kind: kindTunnel, methodID: relayCount, messageBytes: uint32(len(address))})
	copy(request.encoded.Bytes()[headerBytes:], address)
	return exchangeSetupFrames(stream, socket, request, kindResponse)
}

// exchangeSetupFrames writes request to a connection that has no frameWriter yet, and reads until the answer.
func exchangeSetupFrames(stream io.ReadWriter, socket *socket, request outgoingFrame, answerKind frameKind) error {
	_, err := stream.Write(request.encoded.Bytes())
	request.release()
	output := socket.takeOutput()
	if err == nil {
		err = socket.send(output.Bytes())
	}
	output.Release()
	for reader := (frameReader{stream: stream, socket: socket}); err == nil; {
		header, err := reader.readHeader()
		if err != nil {
			return err
		}
		body, err := reader.readBody(header)
		if err == nil && header.kind != answerKind && header.kind != kindPong {
			err = fmt.Errorf("server sent a frame of kind %d: %s", header.kind, body.message.Bytes())
		}
		if body.release(); err != nil || header.kind == answerKind {
			return err
		}
	}
	return err
}

// serveTunnel returns when the tunnel ends. Its result is never nil, so the connection ends too.
func (c *serverConnection) serveTunnel(header frameHeader) error {
	body, err := c.reader.readBody(header)
	if err != nil {
		return err
	}
	address := string(body.message.Bytes())
	body.release()
	c.isReadingBody.Store(false)
	destination, err := c.dialDestination(address, min(header.methodID, maxRelayCount))
	if err != nil {
		c.sendFrame(encodeErrorFrame(kindAbort, 0, err))
		return fmt.Errorf("%w: %w", errTransport, err)
	}
	defer destination.Close()
	context.AfterFunc(c.ctx, func() { _ = destination.Close() })
	c.sendFrame(allocateFrame(frameHeader{kind: kindResponse}))
	errEnded := fmt.Errorf("%w: the tunnel to %s has ended", errTransport, address)
	c.server.goroutines.Go(func() {
		copyBytes(c.socket.Conn, destination, &c.socket.sendCount)
		c.cancel(errEnded)
	})
	copyBytes(destination, c.socket.Conn, &c.socket.receiveCount)
	return errEnded
}

func (c *serverConnection) dialDestination(address string, relayCount uint8) (net.Conn, error) {
	relay := c.server.relay
	if peer := c.peer.Load(); peer != nil && peer.IsEnrolling {
		return nil, fmt.Errorf("%w: a tunnel requires a valid certificate, but this is an enrollment connection", ErrAccessDenied)
	}
	if relay == nil || !relay.IsDestination(address) {
		return nil, fmt.Errorf("this server relays no connection to %q", address)
	}
	relayAddress, err := relay.Client.findPath(address)
	if err != nil {
		return nil, fmt.Errorf("%s is unreachable: %s", address, err.Error())
	}
	ctx, cancel := context.WithTimeout(c.ctx, detector.FailureTimeout.Scale(relay.Client.GetDelay(address)))
	defer cancel()
	switch {
	case relayAddress == "":
		return relay.Client.network.Dial(ctx, address)
	case relayCount <= 1:
		return nil, errors.New("the tunnel has too many relays")
	default:
		return relay.Client.dialTunnel(ctx, relayAddress, address, relayCount-1)
	}
}

// findPath returns the relay to address, or "", or the cause of its failure. A failed
// peer does not count as used, or the probes of two relays would keep each other running.
func (c *Client) findPath(address string) (relayAddress string, err error) {
	value, exists := c.peers.Load(address)
	if !exists {
		return "", nil
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.failure == nil {
		peer.wasUsed = true
	}
	return peer.relayAddress, peer.failure
}

// copyBytes returns after the first error of either side. transferCount tells the server's monitor that the tunnel is in use.
func copyBytes(destination io.Writer, source io.Reader, transferCount *atomic.Uint64) {
	data := make([]byte, readAheadThresholdBytes)
	for {
		length, readErr := source.Read(data)
		if _, writeErr := destination.Write(data[:length]); readErr != nil || writeErr != nil {
			return
		}
		transferCount.Add(1)
	}
}
