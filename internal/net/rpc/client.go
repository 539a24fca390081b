package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Network Network
	// TLS is nil only for an in-memory network.
	TLS *tls.Config
	// ListRelays, if not nil, makes the Client reach a peer through a relay while the direct path fails.
	// It returns the addresses of the servers that may be relays.
	ListRelays func() []string
	// Greet performs the client's side of each handshake. Without it or AdoptsClusterID, the Client calls nodes of any cluster.
	Greet func(Exchange) error
	// AdoptsClusterID replaces Greet. The Client keeps the cluster ID of the first active node, and calls no other cluster.
	AdoptsClusterID bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Client calls any number of servers, and connects to each on demand. It is safe for concurrent use.
type Client struct {
	network       Network
	tlsConfig     *tls.Config
	greet         func(Exchange) error
	logger        *slog.Logger
	faultInjector FaultInjector // nil outside simulations
	name          string        // empty unless SetName was called
	listRelays    func() []string
	adopter       clusterAdopter

	// permanentFailure is set once a server has answered with ErrRevoked or ErrStateLost. Every later call fails with it.
	permanentFailure atomic.Pointer[error]

	counters       clientCounters
	progress       Progress
	handshakeWaits handshakeWaits
	// fastResponseTime is nil until the first fast response.
	fastResponseTime atomic.Pointer[time.Time]
	lastCallID       atomic.Uint64
	goroutines       sync.WaitGroup

	// mutex orders Close against additions to peers and against transmitLater.
	mutex  sync.Mutex
	ctx    context.Context // ends in Close
	cancel context.CancelFunc
	peers  sync.Map // address to *peer
}

// NewClient returns a Client with no connections.
func NewClient(config ClientConfig) *Client {
	client := &Client{
		network:       config.Network,
		tlsConfig:     config.TLS.Clone(),
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		faultInjector: findFaultInjector(config.Network),
		listRelays:    config.ListRelays,
	}
	switch client.greet = config.Greet; {
	case config.AdoptsClusterID:
		client.adopter.client, client.greet = client, client.adopter.greetServer
	case config.Greet == nil:
		client.greet = greetAnyCluster
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	return client
}

// Close fails the outstanding calls, discards the queued messages and waits for the Client's goroutines.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	for _, value := range c.peers.Range {
		value.(*peer).close()
	}
	c.goroutines.Wait()
}

// Call sends request and attachment to the handler of method at address, and
// decodes the result into response. Each of the three may be nil.
//
// Call borrows attachment, and retains it if a write outlasts the call. The
// caller releases the returned buffer, which is nil if the handler returned none.
//
// The error is ctx.Err(), a *RemoteError, or wraps ErrNotSent or ErrUnreachable.
// Call never retries.
func (c *Client) Call(ctx context.Context, address string, method Method, request, response Message, attachment *buffer.Buffer) (*buffer.Buffer, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	frame, err := c.encodeRequest(address, method, request, attachment)
	if err != nil {
		return nil, err
	}
	body, err := c.exchangeFramesWithFault(ctx, address, method, frame, c.drawFault(address, method))
	if err != nil {
		return nil, err
	}
	return decodeResponse(address, method, body, response)
}

func (c *Client) encodeRequest(address string, method Method, request Message, attachment *buffer.Buffer) (outgoingFrame, error) {
	frame, err := encodeFrame(frameHeader{kind: kindRequest, methodID: method.ID, callID: c.lastCallID.Add(1)}, request, attachment)
	if err != nil {
		return outgoingFrame{}, wrapCallError(address, method, ErrNotSent, err)
	}
	return frame, nil
}

// decodeResponse takes the ownership of body, and returns its attachment.
func decodeResponse(address string, method Method, body frameBody, response Message) (*buffer.Buffer, error) {
	defer body.message.Release()
	if response != nil {
		if err := response.UnmarshalVT(body.message.Bytes()); err != nil {
			body.attachment.Release()
			return nil, &RemoteError{Address: address, Method: method, Text: fmt.Sprintf("malformed response: %v", err)}
		}
	}
	return body.attachment, nil
}

// exchangeFrames takes the ownership of request, and returns the body of its response.
func (c *Client) exchangeFrames(ctx context.Context, address string, method Method, request outgoingFrame) (frameBody, error) {
	results := make(chan callResult, 1)
	connection, err := c.sendRequest(address, method, request, outstandingCall{ctx: ctx, results: results})
	if err != nil {
		return frameBody{}, err
	}
	var result callResult
	select {
	case result = <-results:
	case <-ctx.Done():
		if connection.cancelCall(request.callID) {
			return frameBody{}, ctx.Err()
		}
		result = <-results
	}
	return result.getBody(address, method)
}

// sendRequest takes the ownership of request. Unless it fails, the returned connection delivers one result to call.
func (c *Client) sendRequest(address string, method Method, request outgoingFrame, call outstandingCall) (*clientConnection, error) {
	ignoresSuspicion := method.Class == ClassBulk && call.ctx.Value(ignoresSuspicionKey{}) != nil
	call.isLongPoll, call.isTransfer, call.progress = method.IsLongPoll, method.IsTransfer || ignoresSuspicion, findProgress(call.ctx, method)
	if call.progress != nil {
		call.startTime = time.Now()
	}
	peer, err := c.lockPeer(address, func(p *peer) bool { return p.failure == nil || p.isSuspected && ignoresSuspicion })
	if err != nil {
		request.release()
		return nil, wrapCallError(address, method, ErrNotSent, err)
	}
	connection := peer.useSlotLocked(peer.selectSlotLocked(method, request.attachment != nil))
	connection.calls[request.callID] = call
	connection.writer.enqueue(request)
	peer.mutex.Unlock()
	connection.writer.flush()
	return connection, nil
}

// Send queues message for the one-way handler of method at address, and never
// waits for the network. It returns false if it dropped the message because the
// peer is unreachable, the queue is full or the message is too large. A suspected
// peer still receives messages on its existing connections.
//
// Messages of one class arrive in order while their connection lasts. Those of
// a failed connection may be lost, or arrive after those of its successor.
func (c *Client) Send(address string, method Method, message Message) bool {
	return c.sendMessage(address, method, message, (*frameWriter).flush)
}

// SendInBackground is Send for a caller that has other work. Another goroutine
// encrypts and writes the message, which costs a wakeup.
func (c *Client) SendInBackground(address string, method Method, message Message) bool {
	return c.sendMessage(address, method, message, (*frameWriter).flushInBackground)
}

func (c *Client) sendMessage(address string, method Method, message Message, flush func(*frameWriter)) bool {
	frame, err := encodeFrame(frameHeader{kind: kindOneWay, methodID: method.ID}, message, nil)
	if err != nil {
		c.logger.Error("dropped a one-way message", "method", method.Name, "address", address, "error", err)
		return false
	}
	if c.faultInjector != nil {
		return c.sendFrameWithFault(address, method, frame)
	}
	return c.sendFrame(address, method, frame, flush)
}

// sendFrame takes the ownership of frame.
func (c *Client) sendFrame(address string, method Method, frame outgoingFrame, flush func(*frameWriter)) bool {
	// The first slot of each class has the index of that class.
	slot := int(method.Class)
	// A suspected peer that received no more heartbeats would suspect this process in turn.
	peer, err := c.lockPeer(address, func(p *peer) bool { return p.failure == nil || p.isSuspected && p.slots[slot] != nil })
	if err != nil {
		frame.release()
		return false
	}
	writer := peer.useSlotLocked(slot).writer
	if writer.isFull() {
		peer.mutex.Unlock()
		frame.release()
		return false
	}
	writer.enqueue(frame)
	peer.mutex.Unlock()
	flush(writer)
	return true
}

// IsReachable returns false while the peer at address is suspected or has
// failed. It returns true for an address that the Client has not used recently.
func (c *Client) IsReachable(address string) bool {
	value, exists := c.peers.Load(address)
	if !exists {
		return true
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.wasUsed = true
	return peer.failure == nil
}

// lockPeer returns the peer of address with its mutex locked if isUsableLocked accepts it, and otherwise its failure.
func (c *Client) lockPeer(address string, isUsableLocked func(*peer) bool) (*peer, error) {
	if cause := c.permanentFailure.Load(); cause != nil {
		return nil, *cause
	}
	for {
		peer, err := c.getOrCreatePeer(address)
		if err != nil {
			return nil, err
		}
		peer.mutex.Lock()
		peer.wasUsed = true
		if !peer.isRemoved && isUsableLocked(peer) {
			return peer, nil
		}
		isRemoved, failure := peer.isRemoved, peer.failure
		peer.mutex.Unlock()
		if !isRemoved {
			return nil, failure
		}
	}
}

func (c *Client) getOrCreatePeer(address string) (*peer, error) {
	value, exists := c.peers.Load(address)
	if !exists {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.ctx.Err() != nil {
			return nil, ErrClosed
		}
		value, _ = c.peers.LoadOrStore(address, &peer{client: c, address: address})
	}
	return value.(*peer), nil
}
