package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
)

// callResult is what a connection delivers to a waiting call.
type callResult struct {
	body frameBody
	// isRemoteError means that body.message is an error text.
	isRemoteError bool
	// outcome is ErrNotSent or ErrUnreachable if there is no response, and cause is the reason.
	outcome, cause error
}

// getBody takes the ownership of the result of a call of method at address.
func (r callResult) getBody(address string, method Method) (frameBody, error) {
	switch {
	case r.outcome != nil:
		return frameBody{}, wrapCallError(address, method, r.outcome, r.cause)
	case r.isRemoteError:
		defer r.body.release()
		return frameBody{}, &RemoteError{Address: address, Method: method, Text: string(r.body.message.Bytes())}
	default:
		return r.body, nil
	}
}

// outstandingCall is a call that waits for its result.
type outstandingCall struct {
	// ctx is that of the caller.
	ctx context.Context
	// Either results, which has a capacity of one, or onResult receives the result.
	results                chan<- callResult
	onResult               func(callResult)
	isLongPoll, isTransfer bool
	// progress may be nil, and startTime is then zero.
	progress  *Progress
	startTime time.Time
	// hasProgressed is true once the call counts toward maxObservedCallCount.
	hasProgressed bool
	// queueAdvanceTime is zero unless progress is set and the server has reported that the call waits in its queue.
	queueAdvanceTime time.Time
}

// clientConnection is one attempt to connect, and then one connection. It is never reopened.
type clientConnection struct {
	peer   *peer
	slot   int
	ctx    context.Context // ends in closeLocked
	cancel context.CancelFunc
	socket socket
	writer *frameWriter
	responseProgress

	// These fields are guarded by peer.mutex.

	// Whoever removes an entry of calls sends its result, except for cancelCall.
	calls         map[uint64]outstandingCall
	isEstablished bool
	isTunnel      bool
	// isResolving is true while the connection waits for the resolver, and so expects no byte from the peer.
	isResolving bool
	queueState
	connectionLiveness
}

func (c *clientConnection) run() {
	client := c.peer.client
	c.peer.mutex.Lock()
	isProbe := c.peer.hasFailedLocked()
	c.peer.mutex.Unlock()
	dialTime := time.Now()
	connection, err := c.dialPeer()
	if err != nil {
		c.fail(classifyDialError(err))
		return
	}
	defer connection.Close()
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	c.socket.Conn, c.socket.transferredBytes, c.socket.onQueueState = connection, &client.counters.transferredBytes, c.recordQueueState
	// A slow dial must not use up the timeout of the handshake. A fast one proves nothing, because the kernel answers for a stopped process.
	if now := time.Now(); now.Sub(dialTime) >= detector.MinSlowRoundTrip {
		c.peer.mutex.Lock()
		c.peer.detector.RecordRoundTrip(now.Sub(dialTime), now)
		c.peer.mutex.Unlock()
		c.socket.receiveCount.Add(1)
	}
	stream, roundTripTime, err := client.performHandshake(&c.socket)
	if err == nil && isProbe && client.listRelays != nil {
		err = exchangeLargePing(stream, &c.socket)
	}
	if err != nil {
		c.fail(err)
		return
	}
	disableKeepalive(connection)

	c.peer.mutex.Lock()
	if c.ctx.Err() == nil {
		c.isEstablished = true
		c.peer.detector.RecordRoundTrip(roundTripTime, time.Now())
		c.peer.markReachableLocked()
		if address, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP && !c.isTunnel {
			c.peer.resolvedAddress = address.String()
		}
	}
	c.peer.mutex.Unlock()
	client.goroutines.Go(func() { c.fail(c.writer.run(c.ctx)) })
	c.writer.attach(stream, &c.socket)

	reader := frameReader{stream: stream, socket: &c.socket}
	for err == nil {
		err = c.receiveFrame(&reader)
	}
	c.fail(err)
}

// dialPeer leaves the resolution of a host name to the resolver's own timeout.
func (c *clientConnection) dialPeer() (net.Conn, error) {
	c.peer.mutex.Lock()
	address, relayAddress := c.peer.getDialAddressLocked(), c.peer.relayAddress
	c.isTunnel = relayAddress != ""
	c.peer.mutex.Unlock()
	ctx := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { c.setResolving(true) },
		DNSDone:  func(httptrace.DNSDoneInfo) { c.setResolving(false) },
	})
	if relayAddress == "" {
		return c.peer.client.network.Dial(ctx, address)
	}
	connection, err := c.peer.client.dialTunnel(ctx, relayAddress, c.peer.address, maxRelayCount)
	if err == nil {
		// The round trips to the relay must not use up the timeout of the peer's handshake.
		c.socket.receiveCount.Add(1)
	}
	return connection, err
}

func (c *clientConnection) setResolving(isResolving bool) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	if c.isResolving = isResolving; c.ctx.Err() == nil {
		c.peer.startMonitorLocked()
	}
}

// classifyDialError keeps only the text of err, for the reason given at wrapTransportError.
func classifyDialError(err error) error {
	if dnsError, isDNS := errors.AsType[*net.DNSError](err); isDNS && dnsError.IsNotFound || errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w: %s", ErrNoListener, err.Error())
	}
	return errors.New(err.Error())
}

func (c *clientConnection) receiveFrame(reader *frameReader) error {
	header, err := reader.readHeader()
	if err != nil {
		return err
	}
	body, err := c.readResponseBody(reader, header)
	if err != nil {
		return err
	}
	switch header.kind {
	case kindResponse, kindError:
		c.completeCall(header.callID, callResult{body: body, isRemoteError: header.kind == kindError})
	case kindOverloaded:
		c.completeCall(header.callID, callResult{outcome: ErrNotSent, cause: ErrOverloaded})
	case kindPong, kindLargePing:
		c.peer.observePong(header.callID)
		body.release()
	case kindProgress:
		c.recordQueueProgress(header.callID, header.methodID)
		body.release()
	case kindAbort:
		defer body.release()
		return fmt.Errorf("server closed the connection: %s", body.message.Bytes())
	default:
		body.release()
		return fmt.Errorf("%w: a server cannot send kind %d", errMalformedFrame, header.kind)
	}
	return nil
}

func (c *clientConnection) completeCall(callID uint64, result callResult) {
	c.peer.mutex.Lock()
	call, isOutstanding := c.calls[callID]
	delete(c.calls, callID)
	c.peer.recordCallEndLocked(call)
	c.peer.mutex.Unlock()
	switch {
	case !isOutstanding:
		result.body.release()
	case call.onResult != nil:
		call.onResult(result)
	default:
		call.results <- result
	}
}

// failCallLocked runs onResult on another goroutine, because onResult may need peer.mutex.
func (c *clientConnection) failCallLocked(call outstandingCall, outcome, cause error) {
	if result := (callResult{outcome: outcome, cause: cause}); call.onResult != nil {
		c.peer.client.goroutines.Go(func() { call.onResult(result) })
	} else {
		call.results <- result
	}
}

// cancelCall returns false if the call already has a result.
func (c *clientConnection) cancelCall(callID uint64) bool {
	c.peer.mutex.Lock()
	_, isOutstanding := c.calls[callID]
	if isOutstanding {
		c.removeCallLocked(callID)
	}
	c.peer.mutex.Unlock()
	c.writer.flush()
	return isOutstanding
}

// removeCallLocked withdraws the request of an outstanding call, or queues its cancellation. The caller must flush c.writer.
func (c *clientConnection) removeCallLocked(callID uint64) (wasSent bool) {
	c.peer.recordCallEndLocked(c.calls[callID])
	delete(c.calls, callID)
	if wasSent = !c.writer.withdraw(callID); wasSent {
		c.peer.useSlotLocked(c.slot).writer.enqueue(allocateFrame(frameHeader{kind: kindCancel, callID: callID}))
	}
	return wasSent
}

// fail closes the connection. A failure to connect makes the peer unreachable.
// The loss of an established connection does not, because the next one may succeed.
func (c *clientConnection) fail(cause error) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
	case c.isEstablished:
		c.closeLocked(cause)
	default:
		c.peer.markFailedLocked(cause)
	}
}

func (c *clientConnection) closeLocked(cause error) {
	c.peer.slots[c.slot] = nil
	if c.peer.timedPingSlot == c.slot {
		c.peer.timedPingTime = time.Time{}
	}
	c.cancel()
	for _, callID := range c.writer.stop() {
		// A faulty server can answer a request that is still in the queue.
		if call, isOutstanding := c.calls[callID]; isOutstanding {
			c.failCallLocked(call, ErrNotSent, cause)
			delete(c.calls, callID)
		}
	}
	for _, call := range c.calls {
		c.failCallLocked(call, ErrUnreachable, cause)
	}
	clear(c.calls)
}
