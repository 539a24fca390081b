package rpc

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/detector"
)

const (
	// The delay between two relay probes is half of the time for which the peer has been unreachable, within these bounds.
	minRelayProbeDelay = 250 * time.Millisecond
	maxRelayProbeDelay = 4 * time.Second
	// A relayed peer returns to the direct path after directProbeCount consecutive successful probes.
	directProbeInterval = time.Second
	directProbeCount    = 3
	// tunnelDrainTimeout is the time for which a tunnel then waits for its calls to end.
	tunnelDrainTimeout = 10 * time.Second

	// largePingBytes fills a packet at every MTU up to the MTU of jumbo frames.
	largePingBytes = 10 << 10
)

var (
	// directPreferenceTimeout is the time in which a direct probe can replace a successful relay probe.
	// A peer that returns from a failure answers both.
	directPreferenceTimeout = detector.Timeout{Base: 2 * tickInterval, RoundTripCount: 4}
	// largePingTimeout is the time without bytes on one connection after which all connections of its peer send a large ping.
	largePingTimeout = detector.Timeout{Base: 5 * tickInterval, RoundTripCount: 2}
	// minLargePingInterval keeps those pings from adding to the congestion that may have delayed the bytes.
	minLargePingInterval = detector.Timeout{Base: 2 * time.Second, RoundTripCount: 10}
)

// pathState is the part of a peer that selects between the direct path and a relay.
type pathState struct {
	// relayAddress is the relay of new connections. It is empty for the direct path, and while the peer is unreachable.
	relayAddress string
	// directTime is when the peer last returned from a relay to the direct path.
	directTime    time.Time
	largePingTime time.Time
	// cancelPathTask is not nil while testDirectPath, searchRelay or waitForDirectPath runs.
	cancelPathTask context.CancelFunc
}

// ListRelayedAddresses returns, in sorted order, the peers that the Client reaches only through a relay.
func (c *Client) ListRelayedAddresses() (addresses []string) {
	for _, value := range c.peers.Range {
		peer := value.(*peer)
		peer.mutex.Lock()
		if peer.relayAddress != "" {
			addresses = append(addresses, peer.address)
		}
		peer.mutex.Unlock()
	}
	slices.Sort(addresses)
	return addresses
}

// startPathTaskLocked replaces the running task. The task must check its context under p.mutex before it changes p.
func (p *peer) startPathTaskLocked(task func(ctx context.Context)) {
	p.stopPathTaskLocked()
	ctx, cancel := context.WithCancel(p.client.ctx)
	p.cancelPathTask = cancel
	p.client.goroutines.Go(func() { task(ctx) })
}

func (p *peer) stopPathTaskLocked() {
	if p.cancelPathTask != nil {
		p.cancelPathTask()
		p.cancelPathTask = nil
	}
}

// searchRelay probes the unreachable peer through one relay after another. The probes overlap, because one may hang.
func (p *peer) searchRelay(ctx context.Context) {
	if p.client.listRelays == nil {
		return
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	probedRelays := map[string]bool{p.address: true}
	for startTime := time.Now(); ; {
		p.mutex.Lock()
		isRejected := errors.Is(p.failure, ErrHandshake)
		p.mutex.Unlock()
		relayAddress := p.client.drawRelay(probedRelays)
		if relayAddress == "" {
			probedRelays = map[string]bool{p.address: true}
			relayAddress = p.client.drawRelay(probedRelays)
		}
		if relayAddress != "" && !isRejected {
			probedRelays[relayAddress] = true
			probes.Go(func() { p.tryRelay(ctx, relayAddress) })
		}
		if !clock.Sleep(ctx, min(max(time.Since(startTime)/2, minRelayProbeDelay), maxRelayProbeDelay)) {
			return
		}
	}
}

// drawRelay returns a random server that is not excluded, or "". It prefers one that the Client reaches directly now.
func (c *Client) drawRelay(isExcluded map[string]bool) string {
	var connected, unknown []string
	for _, address := range c.listRelays() {
		if isExcluded[address] {
			continue
		}
		value, isPeer := c.peers.Load(address)
		if !isPeer {
			unknown = append(unknown, address)
			continue
		}
		peer := value.(*peer)
		peer.mutex.Lock()
		if peer.failure == nil && peer.relayAddress == "" {
			connected = append(connected, address)
		}
		peer.mutex.Unlock()
	}
	for _, addresses := range [][]string{connected, unknown} {
		if len(addresses) > 0 {
			return addresses[rand.N(len(addresses))]
		}
	}
	return ""
}

// tryRelay makes the peer reachable if it answers through relayAddress.
func (p *peer) tryRelay(ctx context.Context, relayAddress string) {
	roundTripTime, err := p.probePath(ctx, relayAddress, detector.FailureTimeout.Scale(p.getDelay()))
	if err != nil {
		return
	}
	if _, err := p.probePath(ctx, "", directPreferenceTimeout.Scale(max(roundTripTime, p.getDelay()))); err == nil {
		relayAddress = ""
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	p.closeConnectionsLocked(p.failure)
	p.markReachableLocked()
	if p.relayAddress = relayAddress; relayAddress != "" {
		p.client.logger.Warn("peer is reachable only through a relay", "address", p.address, "relay", relayAddress)
		p.startPathTaskLocked(p.waitForDirectPath)
	}
}

// waitForDirectPath ends the use of the relay once the direct path works. The monitor then closes the tunnels.
func (p *peer) waitForDirectPath(ctx context.Context) {
	for successCount := 0; successCount < directProbeCount; {
		if !clock.Sleep(ctx, directProbeInterval) {
			return
		}
		successCount++
		if _, err := p.probePath(ctx, "", detector.FailureTimeout.Scale(p.getDelay())); err != nil {
			successCount = 0
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() == nil {
		p.client.logger.Info("peer is reachable without a relay", "address", p.address)
		p.relayAddress, p.directTime = "", time.Now()
		p.stopPathTaskLocked()
		p.startMonitorLocked()
	}
}

// closeObsoleteTunnelsLocked closes the tunnels that the direct path has replaced. It reports whether any remains.
func (p *peer) closeObsoleteTunnelsLocked(now time.Time) (hasObsoleteTunnel bool) {
	// While the peer has two paths, bytes on one do not prove that the other works.
	hasTimedOut := func(c *clientConnection) bool { return c.hasTimedOutLocked(detector.SuspicionTimeout) }
	for _, connection := range p.slots {
		switch {
		case connection == nil || !connection.isTunnel || p.relayAddress != "":
		case len(connection.calls) == 0 && !connection.writer.isWriting() || now.Sub(p.directTime) >= tunnelDrainTimeout || hasTimedOut(connection):
			connection.closeLocked(errors.New("the direct path has replaced the relay"))
		default:
			hasObsoleteTunnel = true
		}
	}
	if hasObsoleteTunnel && slices.ContainsFunc(p.slots[:], hasTimedOut) {
		p.markFailedLocked(errors.New("the direct path has failed again"))
		return false
	}
	return hasObsoleteTunnel
}

// probePath opens and closes a connection to the peer, through relayAddress unless relayAddress is empty.
func (p *peer) probePath(ctx context.Context, relayAddress string, timeout time.Duration) (roundTripTime time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var connection net.Conn
	if relayAddress == "" {
		connection, err = p.client.network.Dial(ctx, p.address)
	} else {
		connection, err = p.client.dialTunnel(ctx, relayAddress, p.address, maxRelayCount)
	}
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	socket := &socket{Conn: connection}
	stream, roundTripTime, err := p.client.performHandshake(socket)
	if err != nil {
		return 0, err
	}
	return roundTripTime, exchangeLargePing(stream, socket)
}

// exchangeLargePing proves that full-size packets pass in both directions.
func exchangeLargePing(stream io.ReadWriter, socket *socket) error {
	return exchangeSetupFrames(stream, socket, allocateLargePing(), kindLargePing)
}

// sendLargePingsLocked tests whether one connection receives no bytes because the path drops large packets.
// If so, the others stall too, and the peer becomes unreachable. Small messages such
// as heartbeats would otherwise keep a path in use that can carry no data.
func (p *peer) sendLargePingsLocked(now time.Time) {
	isStalled := func(c *clientConnection) bool { return c.hasTimedOutLocked(largePingTimeout) }
	if p.client.listRelays == nil || !slices.ContainsFunc(p.slots[:], isStalled) || now.Sub(p.largePingTime) < minLargePingInterval.Scale(p.detector.GetDelay()) {
		return
	}
	p.largePingTime = now
	for _, connection := range p.slots {
		if connection != nil && connection.isEstablished && !connection.writer.isFull() {
			connection.hasUnansweredFrame = true
			connection.writer.enqueue(allocateLargePing())
			connection.writer.flushInBackground()
		}
	}
}
