package memnet

import (
	"cmp"
	"time"
)

const (
	// maxUnqueuedBytes is the longest write that passes the queue of a sharedLink, as under fair queueing.
	maxUnqueuedBytes = 1 << 10
	// sharedWindowBytes is the congestion window of a connection through a sharedLink, so that the connections alternate.
	sharedWindowBytes = 2 * packetBytes
)

type sharedLink struct {
	bytesPerSecond int
	// idleTime is when the link will have carried its queue.
	idleTime time.Time
}

// LimitInboundBandwidth limits what the endpoint name receives on all of its connections together.
func (n *Network) LimitInboundBandwidth(name string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.inboundLinks[name] = &sharedLink{bytesPerSecond: bytesPerSecond}
}

// LimitOutboundBandwidth limits what the endpoint name sends on all of its connections together, except to endpoints with an inbound limit.
func (n *Network) LimitOutboundBandwidth(name string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.outboundLinks[name] = &sharedLink{bytesPerSecond: bytesPerSecond}
}

// queueSegment returns when a segment of byteCount bytes will have crossed the link.
func (l *sharedLink) queueSegment(byteCount int) time.Time {
	l.idleTime = time.Now().Add(max(time.Until(l.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond))
	return l.idleTime
}

// findSharedLinkLocked returns the link that limits the writes of c, or nil.
func (c *connection) findSharedLinkLocked() *sharedLink {
	if c.endpoint.name == c.remote.endpoint.name {
		return nil
	}
	return cmp.Or(c.endpoint.network.inboundLinks[c.remote.endpoint.name], c.endpoint.network.outboundLinks[c.endpoint.name])
}
