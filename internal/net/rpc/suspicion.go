package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/detector"
)

// These timeouts apply to the dial that tests the direct path to a suspected peer.
var (
	// relaySearchTimeout starts the search for a relay.
	relaySearchTimeout = detector.Timeout{Base: tickInterval, RoundTripCount: 2}
	// directDialTimeout closes the peer's connections. It allows for one lost packet.
	directDialTimeout = detector.Timeout{Base: 2 * time.Second, RoundTripCount: 2}
)

// IsSuspected reports whether the peer at address is unreachable, but keeps its connections and transfers because it may be only slow.
func (c *Client) IsSuspected(address string) bool {
	value, exists := c.peers.Load(address)
	if !exists {
		return false
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.isSuspected
}

type ignoresSuspicionKey struct{}

// WithoutSuspicion makes the bulk calls of the returned context treat a suspected peer as reachable. Their caller decides when to redirect them.
func WithoutSuspicion(ctx context.Context) context.Context {
	return context.WithValue(ctx, ignoresSuspicionKey{}, true)
}

// beginSuspicionLocked fails the calls that their callers can redirect. It keeps the connections and the transfers.
func (p *peer) beginSuspicionLocked(cause error) {
	p.client.logger.Warn("peer is unreachable", "address", p.address, "error", cause)
	p.client.counters.suspicionCount.Add(1)
	p.failure, p.isSuspected = cause, true
	for _, connection := range p.slots {
		if connection != nil {
			connection.failRedirectableCallsLocked(cause)
		}
	}
	p.startPathTaskLocked(p.testDirectPath)
}

// endSuspicionLocked follows the arrival of bytes from the peer.
func (p *peer) endSuspicionLocked() {
	if p.isSuspected {
		p.markReachableLocked()
	}
}

func (c *clientConnection) failRedirectableCallsLocked(cause error) {
	for callID, call := range c.calls {
		if call.isTransfer {
			continue
		}
		outcome := ErrNotSent
		if wasSent := c.removeCallLocked(callID); wasSent {
			outcome = ErrUnreachable
		}
		c.failCallLocked(call, outcome, cause)
	}
	c.writer.flushInBackground()
}

// testDirectPath distinguishes a slow or paused process from a failed machine or link.
//
// The peer's kernel completes a dial without the peer's process. After a successful dial, new
// connections and relays could only add handshakes to the load of that process, so none is tried.
func (p *peer) testDirectPath(ctx context.Context) {
	p.mutex.Lock()
	address, delay := p.getDialAddressLocked(), p.detector.GetDelay()
	p.mutex.Unlock()
	var relaySearch sync.WaitGroup
	defer relaySearch.Wait()
	dialContext, cancel := context.WithTimeout(ctx, directDialTimeout.Scale(delay))
	defer cancel()
	relaySearch.Go(func() {
		if clock.Sleep(dialContext, relaySearchTimeout.Scale(delay)) {
			p.searchRelay(dialContext)
		}
	})
	connection, err := p.client.network.Dial(dialContext, address)
	if err == nil {
		_ = connection.Close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() == nil {
		p.markFailedLocked(fmt.Errorf("%w, and a new connection failed: %w", p.failure, classifyDialError(err)))
	}
}
