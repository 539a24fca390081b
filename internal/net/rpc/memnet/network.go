package memnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// link is one direction between two endpoint names.
type link struct{ source, destination string }

// Network is the medium that endpoints share. Its faults refer to endpoints by
// name, so they outlast a restart. They never affect an endpoint's connections to itself.
type Network struct {
	mutex  sync.Mutex
	random *rand.Rand
	// linksChanged is signaled when a link heals, an endpoint crashes or a dial is canceled.
	linksChanged *sync.Cond

	// listeners keeps a closed listener, so that a dial to its address is still subject to partitions.
	listeners   map[string]*listener
	connections map[*connection]struct{}

	latency, jitter time.Duration
	blockedLinks    map[link]bool
	isolatedNames   map[string]bool
	// packetLimits maps the name of an endpoint to the largest write that its links carry.
	packetLimits map[string]int
	// bandwidths maps the name of an endpoint to the bytes per second of each of its connections.
	bandwidths map[string]int
	// inboundLinks and outboundLinks map the name of an endpoint to the link that all of its connections share.
	inboundLinks, outboundLinks map[string]*sharedLink
	// addedLatencies maps the name of an endpoint to the further delay of its links.
	addedLatencies map[string]time.Duration
	messageFaults  MessageFaults
}

// New returns a Network with no latency and no faults.
func New(seed uint64) *Network {
	network := &Network{
		random:         rand.New(rand.NewPCG(seed, 0)),
		listeners:      map[string]*listener{},
		connections:    map[*connection]struct{}{},
		blockedLinks:   map[link]bool{},
		isolatedNames:  map[string]bool{},
		packetLimits:   map[string]int{},
		bandwidths:     map[string]int{},
		inboundLinks:   map[string]*sharedLink{},
		outboundLinks:  map[string]*sharedLink{},
		addedLatencies: map[string]time.Duration{},
	}
	network.linksChanged = sync.NewCond(&network.mutex)
	return network
}

// SetLatency delays each later write by latency plus a random duration below jitter, in each direction.
func (n *Network) SetLatency(latency, jitter time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.latency, n.jitter = latency, jitter
}

// SetAddedLatency adds latency to each direction of each connection of the endpoint name.
func (n *Network) SetAddedLatency(name string, latency time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addedLatencies[name] = latency
}

// LimitBandwidth limits each direction of each connection of the endpoint name. 0 removes the limit.
func (n *Network) LimitBandwidth(name string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.bandwidths[name] = bytesPerSecond
}

// Block stops the bytes from the endpoint source to the endpoint destination.
// The other direction of their existing connections still works.
func (n *Network) Block(source, destination string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blockedLinks[link{source, destination}] = true
}

// Partition blocks both directions between each endpoint in left and each in right.
func (n *Network) Partition(left, right []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, leftName := range left {
		for _, rightName := range right {
			n.blockedLinks[link{leftName, rightName}] = true
			n.blockedLinks[link{rightName, leftName}] = true
		}
	}
}

// Isolate blocks both directions between the endpoint name and every other, including later ones.
func (n *Network) Isolate(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolatedNames[name] = true
}

// DropLargePackets stops each direction of each connection of the endpoint name at
// its first write above maxBytes, as a link with too small an MTU does.
func (n *Network) DropLargePackets(name string, maxBytes int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.packetLimits[name] = maxBytes
}

func (n *Network) isTooLargeLocked(source, destination *Endpoint, length int) bool {
	exceedsLimit := func(name string) bool { return n.packetLimits[name] > 0 && length > n.packetLimits[name] }
	return source.name != destination.name && (exceedsLimit(source.name) || exceedsLimit(destination.name))
}

// Heal undoes every Block, Partition, Isolate and DropLargePackets.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blockedLinks)
	clear(n.isolatedNames)
	clear(n.packetLimits)
	n.linksChanged.Broadcast()
	for connection := range n.connections {
		connection.changed.Broadcast()
	}
}

// ResetConnections fails both ends of every connection of the endpoint name, and discards the bytes in transit.
func (n *Network) ResetConnections(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.connections {
		if connection.endpoint.name == name || connection.remote.endpoint.name == name {
			connection.isReset = true
			connection.changed.Broadcast()
		}
	}
}

func (n *Network) isBlockedLocked(source, destination *Endpoint) bool {
	return source.name != destination.name &&
		(n.isolatedNames[source.name] || n.isolatedNames[destination.name] || n.blockedLinks[link{source.name, destination.name}])
}

func (n *Network) drawLatencyLocked(source, destination *Endpoint) time.Duration {
	if source.name == destination.name {
		return 0
	}
	return n.latency + n.addedLatencies[source.name] + n.addedLatencies[destination.name] + n.drawDurationLocked(n.jitter)
}

// drawDurationLocked returns a duration in [0, limit), or 0 if limit is not positive.
func (n *Network) drawDurationLocked(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(n.random.Int64N(int64(limit)))
}

// waitLocked waits until condition is signaled, or at most until deadline.
func (n *Network) waitLocked(condition *sync.Cond, deadline time.Time) {
	timer := time.AfterFunc(time.Until(deadline), func() { n.broadcast(condition) })
	defer timer.Stop()
	condition.Wait()
}

func (n *Network) broadcast(condition *sync.Cond) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	condition.Broadcast()
}
