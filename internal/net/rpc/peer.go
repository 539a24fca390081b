package rpc

import (
	"cmp"
	"context"
	"errors"
	"sync"
)

// A slot is the position of a connection in its peer. Control, request and record have
// one slot each. Bulk has several, because one TLS connection is limited to one
// core in each direction.
//
// Bulk calls with a request attachment have their own slots. A server that is
// out of attachment memory stops reading those, and the handlers that hold that
// memory may be waiting for a download.
const (
	bulkSlotCount     = 4
	firstDownloadSlot = int(ClassBulk)
	firstUploadSlot   = firstDownloadSlot + bulkSlotCount
	slotCount         = firstUploadSlot + bulkSlotCount
)

// uploadBacklogBytes is the queue of an upload connection from which a further one is worth its handshake.
const uploadBacklogBytes = 256 << 10

// peer is a Client's state for one address.
type peer struct {
	client   *Client
	address  string
	progress Progress

	// mutex guards the fields below, and those of the connections that say so.
	mutex sync.Mutex
	// slots holds the open and the opening connections.
	slots [slotCount]*clientConnection
	// failure is non-nil while the peer is unreachable, which means suspected or failed.
	failure error
	// isSuspected means that the unreachable peer keeps its connections. The only connection of a failed peer is the probe.
	isSuspected bool
	// resolvedAddress is the IP address and port at which the peer is reachable, or "". With it,
	// further connections do not wait for the resolver. A probe resolves address again.
	resolvedAddress string
	// isRemoved is true once the peer has left client.peers. It then has no connection and no timer.
	isRemoved bool
	// usesControlClass is true once the peer has had a connection of ClassControl.
	usesControlClass bool
	lastRead         recentWait
	livenessState
	roundTripState
	pathState
}

// selectSlotLocked returns the least loaded slot for a call of method. It prefers low indexes, so that a sequential
// caller uses only one connection. Uploads count only their unwritten bytes, so a slow handler causes no handshake.
// Neither does any load while handshakes are slow.
func (p *peer) selectSlotLocked(method Method, hasAttachment bool) int {
	switch {
	case method.Class == ClassControl && !p.isEstablishedLocked(int(ClassControl)) && p.isEstablishedLocked(int(ClassRequest)) && p.client.handshakeWaits.getDelay() > 0:
		return int(ClassRequest) // An urgent call would wait longer for a handshake than behind other requests.
	case method.Class != ClassBulk:
		return int(method.Class)
	case method.IsUploadControl:
		return firstUploadSlot
	}
	firstSlot, getLoad := firstDownloadSlot, p.countCallsLocked
	if hasAttachment {
		firstSlot, getLoad = firstUploadSlot, p.getUploadBacklogLocked
	}
	bestSlot := firstSlot
	for slot := firstSlot; slot < firstSlot+bulkSlotCount; slot++ {
		if getLoad(slot) < getLoad(bestSlot) && (p.slots[slot] != nil || p.client.handshakeWaits.getDelay() == 0) {
			bestSlot = slot
		}
	}
	return bestSlot
}

// getUploadBacklogLocked returns the queued bytes of slot, in units of uploadBacklogBytes.
func (p *peer) getUploadBacklogLocked(slot int) int {
	if p.slots[slot] == nil {
		return 0
	}
	return p.slots[slot].writer.getQueuedBytes() / uploadBacklogBytes
}

// selectProbeSlotLocked spares heartbeats and elections a second handshake, because the requests wait for those.
func (p *peer) selectProbeSlotLocked() int {
	if p.usesControlClass {
		return int(ClassControl)
	}
	return int(ClassRequest)
}

func (p *peer) isEstablishedLocked(slot int) bool {
	return p.slots[slot] != nil && p.slots[slot].isEstablished
}

func (p *peer) countCallsLocked(slot int) int {
	if p.slots[slot] == nil {
		return 0
	}
	return len(p.slots[slot].calls)
}

// useSlotLocked returns the connection of slot for the caller to write to, and starts to open it if necessary.
func (p *peer) useSlotLocked(slot int) *clientConnection {
	connection := p.slots[slot]
	if connection == nil {
		connection = &clientConnection{peer: p, slot: slot, writer: newFrameWriter(), calls: map[uint64]outstandingCall{}}
		connection.ctx, connection.cancel = context.WithCancel(context.Background())
		if name := p.client.name; name != "" {
			connection.writer.enqueue(encodeTextFrame(kindClientName, 0, name))
		}
		p.slots[slot], p.usesControlClass = connection, p.usesControlClass || slot == int(ClassControl)
		p.client.goroutines.Go(connection.run)
	}
	connection.hasUnansweredFrame = true
	p.startMonitorLocked()
	return connection
}

func (p *peer) hasFailedLocked() bool { return p.failure != nil && !p.isSuspected }

func (p *peer) getDialAddressLocked() string { return cmp.Or(p.resolvedAddress, p.address) }

func (p *peer) markReachableLocked() {
	if p.failure != nil {
		p.client.logger.Info("peer is reachable", "address", p.address)
		p.stopPathTaskLocked()
	}
	p.failure, p.isSuspected, p.failedProbeCount, p.probeDelayTicks = nil, false, 0, 0
}

// markFailedLocked closes every connection. The monitor then probes the peer.
func (p *peer) markFailedLocked(cause error) {
	if p.failure == nil {
		p.client.logger.Warn("peer is unreachable", "address", p.address, "error", cause)
	}
	if p.hasFailedLocked() {
		p.failedProbeCount++
	} else {
		p.client.counters.failureCount.Add(1)
		p.relayAddress = ""
		p.startPathTaskLocked(p.searchRelay)
	}
	p.failure, p.isSuspected, p.resolvedAddress = cause, false, ""
	p.probeDelayTicks = min(p.failedProbeCount/fastProbeCount, maxProbeDelayTicks)
	if errors.Is(cause, ErrHandshake) {
		p.probeDelayTicks = rejectedProbeDelayTicks
	}
	if errors.Is(cause, ErrRevoked) || errors.Is(cause, ErrStateLost) {
		p.client.permanentFailure.Store(&cause)
	}
	p.closeConnectionsLocked(cause)
}

func (p *peer) closeConnectionsLocked(cause error) {
	p.detector.RestartWait()
	for _, connection := range p.slots {
		if connection != nil {
			connection.closeLocked(cause)
		}
	}
}

func (p *peer) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeLocked()
}

func (p *peer) removeLocked() {
	p.isRemoved = true
	p.stopPathTaskLocked()
	p.closeConnectionsLocked(ErrClosed)
	if p.timer != nil {
		p.timer.Stop()
	}
	p.client.peers.CompareAndDelete(p.address, p)
}
