package replication

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recoveryDuration is about how long a node that has returned spends its CPU on catching up in all of its ranges.
const recoveryDuration = 3 * time.Second

// peer is this node's knowledge of another node.
type peer struct {
	nodeID uint64
	// state is a copy of link.GetState(), for readers that take no lock.
	state atomic.Pointer[liveness.State]
	// hasConfirmedDisk is true once the peer has reported a counter that this disk
	// has had. Before that, the peer is sent only heartbeats without a counter, and its Raft messages are dropped.
	hasConfirmedDisk atomic.Bool
	// hasReportedPositions is true once Host.logFloors includes the peer's logs.
	hasReportedPositions atomic.Bool
	avoidsLeadership     atomic.Bool
	// delay is a copy of rpc.Client.GetDelay at the last tick.
	delay atomic.Int64
	// roundTrip, syncLatency and runQueueDelay are the fields of those names in the last heartbeat.
	roundTrip, syncLatency, runQueueDelay atomic.Int64
	// heartbeatRoundTrip is the age of the last heartbeat's echo at its arrival, less the time for which the peer may have held it.
	heartbeatRoundTrip atomic.Int64
	// backlogEndTime is in the future while appends to the peer are overdue.
	backlogEndTime atomic.Int64
	// recoveryEndTime is recoveryDuration after the peer's last outage, and 0 before the first.
	recoveryEndTime atomic.Int64
	// storedCounter belongs to runCounterWriter.
	storedCounter *wire.WriteCounter

	mutex       sync.Mutex
	link        liveness.Link
	hasBeenLive bool
	// replicas holds the local replicas whose descriptor lists the peer.
	replicas map[*Replica]struct{}
	// counter is the highest write counter received from the peer.
	counter *wire.WriteCounter
	// requestExpiry is when the peer's last request for heartbeats expires.
	requestExpiry     time.Duration
	nextHeartbeatTime time.Duration
	clockOffset       time.Duration
	wallClock         liveness.Observation
}

// getPeer returns the peer nodeID, which it creates if necessary.
func (h *Host) getPeer(nodeID uint64) *peer {
	h.peerMutex.RLock()
	p := h.peers[nodeID]
	h.peerMutex.RUnlock()
	if p != nil {
		return p
	}
	h.peerMutex.Lock()
	defer h.peerMutex.Unlock()
	if h.peers[nodeID] == nil {
		p = &peer{nodeID: nodeID, link: liveness.NewLink(h.incarnations.first.Incarnation), replicas: map[*Replica]struct{}{}}
		p.state.Store(&liveness.State{})
		h.peers[nodeID] = p
	}
	return h.peers[nodeID]
}

func (h *Host) listPeers() []*peer {
	h.peerMutex.RLock()
	defer h.peerMutex.RUnlock()
	return slices.Collect(maps.Values(h.peers))
}

// isMemberLive reports whether member is on this node or on one that exchanges heartbeats with it.
func (h *Host) isMemberLive(member *wire.ReplicaDescriptor) bool {
	return member.NodeId == h.config.NodeID || h.getPeer(member.NodeId).state.Load().IsLive()
}

// updatePeers moves replica from the peers of previous to the peers of next. Either may be nil.
func (h *Host) updatePeers(replica *Replica, previous, next *wire.RangeDescriptor) {
	for _, member := range slices.Concat(previous.GetReplicas(), next.GetReplicas()) {
		if member.NodeId == h.config.NodeID {
			continue
		}
		p := h.getPeer(member.NodeId)
		p.mutex.Lock()
		if next != nil && next.FindReplica(member.NodeId) != nil {
			p.replicas[replica] = struct{}{}
		} else {
			delete(p.replicas, replica)
		}
		p.mutex.Unlock()
	}
}

func (p *peer) sharesRanges() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.replicas) > 0
}

func (p *peer) getCounter() *wire.WriteCounter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counter
}

func (p *peer) observeCounter(counter *wire.WriteCounter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if counter.GetValue() > p.counter.GetValue() {
		p.counter = counter
	}
}

// publishState wakes the replicas that the peer shares if an epoch began or
// ended, or if mustWake. It requires p.mutex.
func (p *peer) publishState(now time.Duration, mustWake bool) {
	previous, state := p.state.Load(), p.link.GetState()
	if state.IsLive() {
		p.hasBeenLive = true
	} else if p.hasBeenLive {
		p.recoveryEndTime.Store(int64(now + recoveryDuration))
	}
	if state != *previous {
		p.state.Store(new(state))
	}
	if mustWake || state.IssuedGrantID != previous.IssuedGrantID || state.Grant.ID != previous.Grant.ID {
		for replica := range p.replicas {
			replica.mailbox.post(func(inbox *inbox) { inbox.hasPeerChange = true })
		}
	}
}

// runHeartbeats takes no replica's lock and never waits for the disk or the
// network, so overload does not look like a failure.
func (h *Host) runHeartbeats() {
	ticker := time.NewTicker(liveness.TickInterval)
	defer ticker.Stop()
	for {
		h.tickPeers()
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *Host) tickPeers() {
	h.syncMonitor.Tick()
	h.isStalled.Store(h.logWriter.checkStall() || h.config.Engine.IsBlockedBySpace())
	for _, p := range h.listPeers() {
		address, _ := h.config.ResolveAddress(p.nodeID)
		p.delay.Store(int64(h.config.Client.GetDelay(address)))
		now := h.readClock()
		p.mutex.Lock()
		p.link.SetPeerDelay(p.getDelay())
		p.link.Tick(now)
		if (len(p.replicas) > 0 || now < p.requestExpiry) && now >= p.nextHeartbeatTime {
			h.sendHeartbeat(p, now)
		}
		p.publishState(now, false)
		p.mutex.Unlock()
	}
	h.updateWallClock()
	health := h.GetNodeHealth()
	isUnhealthy := health.IsClockSkewed || health.IsDiskSlow || h.linkProber.monitor.IsSlow() || h.processorMonitor.IsSlow()
	avoidsLeadership := isUnhealthy || h.config.IsDrained != nil && h.config.IsDrained()
	if wasAvoiding := h.avoidsLeadership.Swap(avoidsLeadership); avoidsLeadership && !wasAvoiding {
		if isUnhealthy {
			h.logger.Warn("wall clock, sync latency, round trip or run queue delay is far from that of the peers; transferring leadership",
				"clock_offset", health.ClockOffset, "sync_latency", health.SyncLatency, "round_trip", h.linkProber.monitor.GetRoundTrip(),
				"run_queue_delay", h.processorMonitor.GetRunQueueDelay())
		}
		for _, replica := range h.ListReplicas() {
			replica.mailbox.post(func(inbox *inbox) { inbox.hasPeerChange = true })
		}
	}
}

func (p *peer) getDelay() time.Duration { return time.Duration(p.delay.Load()) }

// getMemberDelay returns the delay of member's node (see package detector). It accepts nil.
func (h *Host) getMemberDelay(member *wire.ReplicaDescriptor) time.Duration {
	if member == nil || member.NodeId == h.config.NodeID {
		return 0
	}
	return h.getPeer(member.NodeId).getDelay()
}

// getMajorityDelay returns the delay within which a live majority of the range answers this node.
func (h *Host) getMajorityDelay(descriptor *wire.RangeDescriptor) time.Duration {
	return descriptor.ComputeMajorityDelay(func(member *wire.ReplicaDescriptor) (time.Duration, bool) {
		return h.getMemberDelay(member), h.isMemberLive(member)
	})
}

// getMajoritySyncLatency returns the recent latency within which a live majority of the range syncs its logs.
func (h *Host) getMajoritySyncLatency(descriptor *wire.RangeDescriptor) time.Duration {
	ownLatency := h.syncMonitor.GetLatency(h.readClock())
	return descriptor.ComputeMajorityDelay(func(member *wire.ReplicaDescriptor) (time.Duration, bool) {
		if member.NodeId == h.config.NodeID {
			return ownLatency, true
		}
		return time.Duration(h.getPeer(member.NodeId).syncLatency.Load()), h.isMemberLive(member)
	})
}

// GetTransferDelay returns the delay of the nodes that a transfer of the range's leadership to targetNodeID waits for.
func (h *Host) GetTransferDelay(descriptor *wire.RangeDescriptor, targetNodeID uint64) time.Duration {
	return max(h.getMemberDelay(descriptor.FindReplica(targetNodeID)), h.getMajorityDelay(descriptor))
}

// IsStalled reports whether the disk blocks the replicas for an unknown time. The node then sends no heartbeat.
func (h *Host) IsStalled() bool {
	return h.isStalled.Load()
}

// announceStart tells the peers at once that the replicas run.
func (h *Host) announceStart() {
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		if p.hasConfirmedDisk.Load() {
			h.sendHeartbeat(p, h.readClock())
		}
		p.mutex.Unlock()
	}
}

// sendHeartbeat requires p.mutex.
func (h *Host) sendHeartbeat(p *peer, now time.Duration) {
	address, isKnown := h.config.ResolveAddress(p.nodeID)
	if !isKnown || h.IsStalled() {
		return
	}
	heartbeat := &wire.NodeHeartbeat{
		FromNodeId:         h.config.NodeID,
		ToNodeId:           p.nodeID,
		RequestsHeartbeats: len(p.replicas) > 0,
		ReceiverCounter:    p.counter,
		SyncLatency:        int64(h.syncMonitor.GetLatency(now)),
		RoundTrip:          int64(h.linkProber.monitor.GetRoundTrip()),
		RunQueueDelay:      int64(h.processorMonitor.GetRunQueueDelay()),
		WallTime:           h.config.Clock.ReadWall(),
		TimestampOffset:    h.config.WallClock.GetTimestampOffset(),
		AvoidsLeadership:   h.avoidsLeadership.Load(),
	}
	if p.hasConfirmedDisk.Load() {
		heartbeat.SenderCounter = h.logWriter.durableCounter.Load()
	}
	p.link.FillHeartbeat(heartbeat, now)
	if !h.isRunning() {
		heartbeat.LivenessGrantId = 0 // Stopped replicas must not count toward a live quorum.
	}
	if h.config.Client.Send(address, methodHeartbeat, heartbeat) {
		p.nextHeartbeatTime = now + liveness.HeartbeatInterval - liveness.TickInterval/2
	}
}

// getMinSendTime returns a time of this node's clock after which the peer sent its last heartbeat: that of the one which it echoes.
func getMinSendTime(state liveness.State) time.Duration {
	return state.Grant.Expiry - liveness.GrantDuration
}

func (h *Host) receiveHeartbeat(heartbeat *wire.NodeHeartbeat) {
	if heartbeat.ToNodeId != h.config.NodeID || h.ctx.Err() != nil {
		return
	}
	if err := h.GetCounters().CheckOwnCounter(heartbeat.FromNodeId, heartbeat.ReceiverCounter); err != nil {
		h.stop(err)
		return
	}
	p := h.getPeer(heartbeat.FromNodeId)
	p.observeCounter(heartbeat.SenderCounter)
	h.config.WallClock.RaiseTimestampOffset(heartbeat.TimestampOffset)
	if !h.config.WallClock.IsKnown() {
		defer h.updateWallClock() // The node can lead before the next tick.
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := h.readClock()
	isFirstContact := !p.hasConfirmedDisk.Swap(true)
	needsReply := p.link.ReceiveHeartbeat(heartbeat, now)
	// An expired grant echoes an old heartbeat, so this one may have waited through a pause.
	isRecent := now < p.link.GetState().Grant.Expiry
	if isRecent {
		p.clockOffset = time.Duration(heartbeat.WallTime - h.config.Clock.ReadWall())
	}
	minSendTime := getMinSendTime(p.link.GetState())
	p.heartbeatRoundTrip.Store(int64(now - minSendTime - liveness.HeartbeatInterval))
	if isRecent || !p.wallClock.IsKnown {
		p.wallClock.RecordOrigin(h.config.WallClock.GetOrigin(heartbeat.WallTime), minSendTime, now)
	}
	p.syncLatency.Store(heartbeat.SyncLatency)
	p.roundTrip.Store(heartbeat.RoundTrip)
	p.runQueueDelay.Store(heartbeat.RunQueueDelay)
	hasAvoidanceChanged := p.avoidsLeadership.Swap(heartbeat.AvoidsLeadership) != heartbeat.AvoidsLeadership
	if heartbeat.RequestsHeartbeats {
		p.requestExpiry = now + liveness.Duration
	}
	if isFirstContact || needsReply {
		h.sendHeartbeat(p, now)
	}
	p.publishState(now, hasAvoidanceChanged)
}
