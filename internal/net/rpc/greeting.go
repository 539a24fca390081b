package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Each preface is followed by a greeting: a length as a little-endian uint16, then a wire.Greeting. Further pairs
// follow while the server's answer has ExpectsGreeting. No frame passes before both sides have accepted the last pair.
const maxGreetingBytes = 4096

// Exchange sends one greeting and returns the server's answer. After a refusal it returns the answer with an error.
type Exchange func(greeting *wire.Greeting) (answer *wire.Greeting, err error)

func appendGreeting(prefix []byte, greeting *wire.Greeting) []byte {
	encoded, _ := greeting.MarshalVT() // Encoding a message without a required field cannot fail.
	return append(binary.LittleEndian.AppendUint16(prefix, uint16(len(encoded))), encoded...)
}

func readGreeting(stream io.Reader) (*wire.Greeting, error) {
	var length uint16
	if err := binary.Read(stream, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > maxGreetingBytes {
		return nil, fmt.Errorf("peer sent a greeting of %d bytes (limit %d)", length, maxGreetingBytes)
	}
	encoded, greeting := make([]byte, length), &wire.Greeting{}
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return nil, err
	}
	if err := greeting.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("peer sent a malformed greeting: %w", err)
	}
	return greeting, nil
}

// greetAnyCluster is the default of ClientConfig.Greet.
func greetAnyCluster(exchange Exchange) error {
	_, err := exchange(&wire.Greeting{})
	return err
}

// clusterAdopter implements ClientConfig.AdoptsClusterID.
type clusterAdopter struct {
	client *Client
	mutex  sync.Mutex
	// clusterID is 0 until an active node has answered, and then never changes.
	clusterID uint64
}

// GetAdoptedClusterID returns the ID of ClientConfig.AdoptsClusterID, or 0 until an active node has answered.
func (c *Client) GetAdoptedClusterID() uint64 {
	c.adopter.mutex.Lock()
	defer c.adopter.mutex.Unlock()
	return c.adopter.clusterID
}

func (a *clusterAdopter) greetServer(exchange Exchange) error {
	a.mutex.Lock()
	greeting := &wire.Greeting{ClusterId: a.clusterID, AdoptsClusterId: a.clusterID == 0}
	a.mutex.Unlock()
	answer, err := exchange(greeting)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isForeign := func(server *wire.Greeting) bool { return server.IsForeignTo(a.clusterID) }
	if a.clusterID == 0 && answer.IsActive {
		a.clusterID = answer.ClusterId
		a.client.CloseConnections(isForeign)
	}
	if isForeign(answer) { // A concurrent handshake has adopted another ID.
		return fmt.Errorf("the node belongs to cluster %016x, and this client to cluster %016x", answer.ClusterId, a.clusterID)
	}
	return nil
}

var errOutdatedGreeting = errors.New("the cluster ID or the state of one side has changed since the handshake")

// CloseConnections closes the connections for whose server's first greeting isSelected holds. Later calls repeat the handshake.
func (c *Client) CloseConnections(isSelected func(*wire.Greeting) bool) {
	for _, value := range c.peers.Range {
		peer := value.(*peer)
		peer.mutex.Lock()
		for _, connection := range peer.slots {
			if connection != nil && connection.socket.hasGreeting(isSelected) {
				connection.closeLocked(errOutdatedGreeting)
			}
		}
		peer.mutex.Unlock()
	}
}

// CloseConnections closes the connections for whose client's first greeting isSelected holds.
func (s *Server) CloseConnections(isSelected func(*wire.Greeting) bool) {
	for _, connection := range s.listConnections() {
		if connection.socket.hasGreeting(isSelected) {
			connection.cancel(fmt.Errorf("%w: %w", errTransport, errOutdatedGreeting))
		}
	}
}

func (s *socket) hasGreeting(isSelected func(*wire.Greeting) bool) bool {
	greeting := s.peerGreeting.Load()
	return greeting != nil && isSelected(greeting)
}

// GreetServer performs one handshake with address, and keeps no connection.
func (c *Client) GreetServer(ctx context.Context, address string) error {
	connection, err := c.network.Dial(ctx, address)
	if err != nil {
		return classifyDialError(err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	_, _, err = c.performHandshake(&socket{Conn: connection})
	return err
}

// answerGreeting ignores the node ID of a client without a node's certificate, which could otherwise forge write counters.
func (c *serverConnection) answerGreeting(greeting *wire.Greeting) *wire.Greeting {
	if peer := c.peer.Load(); peer != nil && (peer.IsEnrolling || !peer.Role.Includes(certificate.RoleNode)) {
		greeting.NodeId = 0
	}
	// This precedes the answer, so that a concurrent CloseConnections does not miss the connection.
	c.socket.peerGreeting.CompareAndSwap(nil, greeting)
	if c.server.answerGreeting == nil {
		return &wire.Greeting{}
	}
	return c.server.answerGreeting(greeting)
}
