package rpc

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A lane is the position of a connection in its peer. Control and request have
// one lane each. Bulk has several, because one TLS connection is limited to one
// core in each direction.
//
// Bulk calls with a request attachment have their own lanes. A server that is
// out of attachment memory stops reading those, and the handlers that hold that
// memory may be waiting for a download.
const (
	bulkLaneCount     = 4
	firstDownloadLane = int(ClassBulk)
	firstUploadLane   = firstDownloadLane + bulkLaneCount
	laneCount         = firstUploadLane + bulkLaneCount
)

// peer is a Client's state for one address.
type peer struct {
	client  *Client
	address string

	// mutex guards the fields below, and those of the connections that say so.
	mutex sync.Mutex
	// lanes holds the open and the opening connections.
	lanes [laneCount]*clientConnection
	// failure is non-nil while the peer is unreachable. The only connection is then the probe.
	failure error
	// isRemoved is true once the peer has left client.peers. It then has no connection and no timer.
	isRemoved bool
	livenessState
}

// selectLaneLocked returns the lane with the fewest calls. It prefers low
// indexes, so that a sequential caller uses only one connection.
func (p *peer) selectLaneLocked(class Class, hasAttachment bool) int {
	if class != ClassBulk {
		return int(class)
	}
	firstLane := firstDownloadLane
	if hasAttachment {
		firstLane = firstUploadLane
	}
	bestLane := firstLane
	for lane := firstLane; lane < firstLane+bulkLaneCount; lane++ {
		if p.countCallsLocked(lane) < p.countCallsLocked(bestLane) {
			bestLane = lane
		}
	}
	return bestLane
}

func (p *peer) countCallsLocked(lane int) int {
	if p.lanes[lane] == nil {
		return 0
	}
	return len(p.lanes[lane].calls)
}

// useLaneLocked returns the connection of lane for the caller to write to, and starts to open it if necessary.
func (p *peer) useLaneLocked(lane int) *clientConnection {
	connection := p.lanes[lane]
	if connection == nil {
		connection = &clientConnection{peer: p, lane: lane, writer: newFrameWriter(), calls: map[uint64]outstandingCall{}}
		connection.ctx, connection.cancel = context.WithCancel(context.Background())
		if name := p.client.name; name != "" {
			connection.writer.enqueue(encodeTextFrame(kindClientName, 0, name))
		}
		p.lanes[lane] = connection
		p.client.goroutines.Go(connection.run)
	}
	connection.hasUnansweredFrame = true
	p.startMonitorLocked()
	return connection
}

func (p *peer) markReachableLocked(roundTripTime time.Duration) {
	if p.failure != nil {
		p.client.logger.Info("peer is reachable", "address", p.address)
	}
	p.failure, p.failedProbeCount, p.probeDelayTicks = nil, 0, 0
	p.roundTripTime, p.roundTripSampleTime = roundTripTime, time.Now()
}

// markUnreachableLocked closes every connection. The monitor then probes the peer.
func (p *peer) markUnreachableLocked(cause error) {
	if p.failure == nil {
		p.client.logger.Warn("peer is unreachable", "address", p.address, "error", cause)
	} else {
		p.failedProbeCount++
	}
	p.failure, p.silentTicks = cause, 0
	p.probeDelayTicks = min(p.failedProbeCount/fastProbeCount, maxProbeDelayTicks)
	if errors.Is(cause, ErrHandshake) {
		p.probeDelayTicks = rejectedProbeDelayTicks
	}
	if errors.Is(cause, ErrRevoked) {
		p.client.revocation.Store(&cause)
	}
	p.closeConnectionsLocked(cause)
}

func (p *peer) closeConnectionsLocked(cause error) {
	for _, connection := range p.lanes {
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
	p.closeConnectionsLocked(ErrClosed)
	if p.timer != nil {
		p.timer.Stop()
	}
	p.client.peers.CompareAndDelete(p.address, p)
}
