package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func newHeartbeat(sender *Link, now time.Duration) *wire.NodeHeartbeat {
	heartbeat := &wire.NodeHeartbeat{}
	sender.FillHeartbeat(heartbeat, now)
	return heartbeat
}

// connectLinks returns two links that have been live since time 0.
func connectLinks() (leader, follower *Link) {
	leader, follower = new(NewLink(1000)), new(NewLink(2000))
	follower.ReceiveHeartbeat(newHeartbeat(leader, 0), 0)
	leader.ReceiveHeartbeat(newHeartbeat(follower, 0), 0)
	follower.ReceiveHeartbeat(newHeartbeat(leader, 0), 0)
	return leader, follower
}

func advanceTicks(link *Link, start, duration time.Duration) {
	for now := start + TickInterval; now <= start+duration; now += TickInterval {
		link.Tick(now)
	}
}

func TestThreeHeartbeatsEstablishLiveness(t *testing.T) {
	leader, follower := connectLinks()
	assert.True(t, leader.GetState().IsLive())
	assert.True(t, follower.GetState().IsLive())
	assert.Equal(t, Grant{ID: follower.GetState().IssuedGrantID, Expiry: GrantDuration}, leader.GetState().Grant)
	assert.False(t, Grant{Expiry: time.Hour}.Covers(0, 0))
}

func TestLivenessResumesWithNewGrantID(t *testing.T) {
	leader, follower := connectLinks()
	grantID := follower.GetState().IssuedGrantID
	advanceTicks(follower, 0, Duration-TickInterval)
	assert.Equal(t, grantID, follower.GetState().IssuedGrantID)
	follower.Tick(Duration)
	assert.Zero(t, follower.GetState())
	assert.True(t, follower.ReceiveHeartbeat(newHeartbeat(leader, Duration), Duration))
	leader.ReceiveHeartbeat(newHeartbeat(follower, Duration), Duration)
	assert.False(t, leader.GetState().Grant.Covers(grantID, Duration))
	assert.True(t, leader.GetState().Grant.Covers(follower.GetState().IssuedGrantID, Duration))
}

func TestPausedNodeSuspectsNobodyAtOnce(t *testing.T) {
	_, follower := connectLinks()
	follower.Tick(time.Hour)
	assert.True(t, follower.GetState().IsLive())
}

func TestOverloadExtendsTheEpochButNoGrant(t *testing.T) {
	leader, _ := connectLinks()
	leader.SetPeerDelay(time.Second)
	advanceTicks(leader, 0, 2*time.Second)
	assert.True(t, leader.GetState().IsLive())
	assert.False(t, newHeartbeat(leader, 2*time.Second).DeclinesGrant)
	assert.Equal(t, GrantDuration, leader.GetState().Grant.Expiry)
	advanceTicks(leader, 2*time.Second, Duration)
	assert.Zero(t, leader.GetState())
}

func TestRestartedPeerDoesNotExtendEpoch(t *testing.T) {
	_, follower := connectLinks()
	restarted := new(NewLink(3000))
	advanceTicks(follower, 0, Duration/2)
	follower.ReceiveHeartbeat(newHeartbeat(restarted, Duration), Duration/2)
	restarted.ReceiveHeartbeat(newHeartbeat(follower, Duration/2), 0)
	assert.Zero(t, restarted.GetState().Grant)
	advanceTicks(follower, Duration/2, Duration/2)
	assert.Zero(t, follower.GetState().IssuedGrantID)
}

func TestNodeThatReceivesNothingDeclinesGrant(t *testing.T) {
	leader, follower := connectLinks()
	advanceTicks(leader, 0, Duration/2)
	advanceTicks(follower, 0, Duration/2)
	follower.ReceiveHeartbeat(newHeartbeat(leader, Duration/2), Duration/2)
	assert.False(t, newHeartbeat(follower, Duration/2).DeclinesGrant)
	advanceTicks(follower, Duration/2, Duration/2)
	assert.Zero(t, follower.GetState().IssuedGrantID)
}

func TestNodeKeepsDecliningAfterItsOwnGrantHasEnded(t *testing.T) {
	leader, follower := connectLinks()
	advanceTicks(leader, 0, Duration)
	require.Zero(t, leader.GetState().IssuedGrantID)
	advanceTicks(follower, 0, Duration-TickInterval)
	follower.ReceiveHeartbeat(newHeartbeat(leader, Duration), Duration-TickInterval)
	follower.Tick(Duration)
	assert.Zero(t, follower.GetState().IssuedGrantID)
}

// Heartbeats are lost, delayed, reordered and duplicated, clocks drift, and the leader restarts.
func TestGrantNeverOutlastsEpoch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leader, follower := connectLinks()
		leaderRate := rapid.Float64Range(0.901, 1.1).Draw(t, "leaderRate")
		var now, leaderStartTime time.Duration
		readLeaderClock := func() time.Duration { return time.Duration(float64(now-leaderStartTime) * leaderRate) }
		toLeader, toFollower := []*wire.NodeHeartbeat{newHeartbeat(follower, 0)}, []*wire.NodeHeartbeat{newHeartbeat(leader, 0)}
		drawRecent := func(t *rapid.T, heartbeats []*wire.NodeHeartbeat) *wire.NodeHeartbeat {
			return heartbeats[len(heartbeats)-1-rapid.IntRange(0, len(heartbeats)-1).Draw(t, "age")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"tick": func(t *rapid.T) {
				duration := time.Duration(rapid.IntRange(1, 21).Draw(t, "tickCount")) * TickInterval
				advanceTicks(follower, now, duration)
				now += duration
			},
			"tickLeader": func(*rapid.T) { advanceTicks(leader, readLeaderClock(), heartbeatTimeout.Base) },
			"send": func(*rapid.T) {
				toLeader, toFollower = append(toLeader, newHeartbeat(follower, now)), append(toFollower, newHeartbeat(leader, readLeaderClock()))
			},
			"deliverToLeader":   func(t *rapid.T) { leader.ReceiveHeartbeat(drawRecent(t, toLeader), readLeaderClock()) },
			"deliverToFollower": func(t *rapid.T) { follower.ReceiveHeartbeat(drawRecent(t, toFollower), now) },
			"restartLeader":     func(*rapid.T) { *leader, leaderStartTime = NewLink(leader.incarnation+1), now },
			"": func(t *rapid.T) {
				if grant := leader.GetState().Grant; grant.Covers(grant.ID, readLeaderClock()) {
					require.Equal(t, grant.ID, follower.GetState().IssuedGrantID)
				}
			},
		})
	})
}

func TestClockIsSkewedOnlyAgainstMajority(t *testing.T) {
	far := []time.Duration{time.Minute}
	assert.False(t, IsClockSkewed(nil))
	assert.False(t, IsClockSkewed(far))
	assert.True(t, IsClockSkewed(slices.Repeat(far, 2)))
	assert.True(t, IsClockSkewed([]time.Duration{-time.Minute, -time.Hour, -time.Minute, 0}))
	assert.False(t, IsClockSkewed([]time.Duration{time.Minute, 0}))
	assert.False(t, IsClockSkewed([]time.Duration{time.Minute, -time.Minute}))
}
