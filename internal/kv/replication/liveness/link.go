package liveness

import (
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// Duration is how long a grant lasts after a heartbeat, and so the length of a failover.
	// It matches the time after which package rpc suspects a peer. See journal/design/write-stalls.md.
	Duration = 700 * time.Millisecond
	// GrantDuration is the part of Duration that the holder of a grant relies on.
	// Leases are safe while no clock runs over 11% faster than another.
	GrantDuration = Duration * 9 / 10
	// TickInterval is the period of Link.Tick.
	TickInterval = 50 * time.Millisecond
	// HeartbeatInterval is the period of heartbeats. An echo is up to one
	// interval old when it is sent and is used for one more, so a grant has a
	// margin of GrantDuration - 2*HeartbeatInterval.
	HeartbeatInterval = 2 * TickInterval
)

var (
	// heartbeatTimeout without a heartbeat makes a node decline extensions of the grant that it holds.
	heartbeatTimeout = detector.Timeout{Base: 2 * HeartbeatInterval, RoundTripCount: 2}
	// grantTimeout without an extension ends a grant.
	grantTimeout = detector.Timeout{Base: Duration, RoundTripCount: 2}
)

// Grant is the peer's promise that its grant with ID lasts at least until Expiry on this
// node's monotonic clock. The zero value promises nothing.
type Grant struct {
	ID     uint64
	Expiry time.Duration
}

// Covers reports whether a follower that bound itself under grantID is still bound at now.
func (g Grant) Covers(grantID uint64, now time.Duration) bool {
	return grantID != 0 && grantID == g.ID && now < g.Expiry
}

// State holds the grants of both directions.
type State struct {
	// IssuedGrantID is the ID of this node's grant to the peer, or 0 between grants.
	IssuedGrantID uint64
	Grant         Grant
}

// IsLive reports whether heartbeats arrive in both directions.
func (s State) IsLive() bool {
	return s.IssuedGrantID != 0 && s.Grant.ID != 0
}

// Link is one node's end of a pair.
type Link struct {
	incarnation uint64
	// lastGrantID starts at the random incarnation, so a restart reuses no ID.
	lastGrantID uint64
	state       State

	// These fields describe the last heartbeat that extended the issued grant.
	peerIncarnation     uint64
	peerSendTime        int64
	extensionTime       time.Duration
	ticksSinceExtension int

	ticksSinceHeartbeat int
	peerDelay           time.Duration
}

// NewLink returns a link without grants. incarnation is random and below 1<<63.
func NewLink(incarnation uint64) Link {
	return Link{incarnation: incarnation, lastGrantID: incarnation}
}

// GetState returns the current grants.
func (l *Link) GetState() State {
	return l.state
}

// SetPeerDelay scales the link's timeouts by the peer's delay (see package detector).
// A delay lengthens only the issued grant, and not the held Grant, so it cannot affect safety.
func (l *Link) SetPeerDelay(delay time.Duration) {
	l.peerDelay = delay
}

func (l *Link) hasTimedOut(tickCount int, timeout detector.Timeout) bool {
	return time.Duration(tickCount)*TickInterval >= timeout.Scale(l.peerDelay)
}

func (l *Link) isHeartbeatOverdue() bool {
	return l.hasTimedOut(l.ticksSinceHeartbeat, heartbeatTimeout)
}

// FillHeartbeat sets the liveness fields of a heartbeat that is sent at now or later.
//
// A node that can send but not receive cannot lead. It declines extensions as soon
// as it misses a heartbeat, so its followers are released about as early as if
// it had stopped. It keeps declining after the grant that it issued has ended.
func (l *Link) FillHeartbeat(heartbeat *wire.NodeHeartbeat, now time.Duration) {
	heartbeat.Incarnation = l.incarnation
	heartbeat.SendTime = int64(now)
	heartbeat.LivenessGrantId = l.state.IssuedGrantID
	heartbeat.EchoIncarnation = l.peerIncarnation
	heartbeat.EchoSendTime = l.peerSendTime
	heartbeat.DeclinesGrant = l.isHeartbeatOverdue()
}

// ReceiveHeartbeat begins or extends the grant to the peer. It reports whether
// the peer should get a heartbeat at once.
//
// A grant belongs to one incarnation of the peer. Heartbeats from another are
// ignored, so a peer that restarts loses its followers like one that stays down.
// Ending the grant at once would be unsafe, because the heartbeat may be a
// delayed one from the previous incarnation.
func (l *Link) ReceiveHeartbeat(heartbeat *wire.NodeHeartbeat, now time.Duration) (needsReply bool) {
	beginsGrant := l.state.IssuedGrantID == 0
	if beginsGrant {
		l.lastGrantID++
		l.state.IssuedGrantID = l.lastGrantID
	} else if heartbeat.Incarnation != l.peerIncarnation || heartbeat.SendTime < l.peerSendTime {
		return false
	}
	needsReply = beginsGrant || l.isHeartbeatOverdue()
	l.ticksSinceHeartbeat = 0
	if beginsGrant || !heartbeat.DeclinesGrant {
		l.peerIncarnation, l.peerSendTime = heartbeat.Incarnation, heartbeat.SendTime
		l.extensionTime, l.ticksSinceExtension = now, 0
	}

	l.state.Grant = Grant{}
	if heartbeat.LivenessGrantId != 0 && heartbeat.EchoIncarnation == l.incarnation {
		l.state.Grant = Grant{ID: heartbeat.LivenessGrantId, Expiry: time.Duration(heartbeat.EchoSendTime) + GrantDuration}
	}
	return needsReply
}

// Tick ends the issued grant after Duration without an extension.
//
// Safety needs only the clock. The tick count discounts time in which this
// process did not run, so that a node that was paused or starved of CPU reads
// its pending heartbeats before it suspects their senders.
func (l *Link) Tick(now time.Duration) {
	l.ticksSinceHeartbeat++
	l.ticksSinceExtension++
	if now-l.extensionTime >= Duration && l.hasTimedOut(l.ticksSinceExtension, grantTimeout) {
		l.state = State{}
	}
}
