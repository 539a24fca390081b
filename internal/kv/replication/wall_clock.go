package replication

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

// updateWallClock compares the node's clock with the clocks of its live peers. Without
// one, it trusts the node's own only if a range has no other member.
func (h *Host) updateWallClock() {
	var origins []liveness.Observation
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		if p.wallClock.IsKnown && p.link.GetState().IsLive() {
			origins = append(origins, p.wallClock)
		}
		p.mutex.Unlock()
	}
	isOnlyMember := func(replica *Replica) bool {
		members := replica.GetDescriptor().GetReplicas()
		return len(members) == 1 && members[0].NodeId == h.config.NodeID
	}
	if len(origins) > 0 || slices.ContainsFunc(h.ListReplicas(), isOnlyMember) {
		h.config.WallClock.SetOrigins(origins)
	}
}

// ReadWallTime returns the time on which the node agrees with its peers, or its own if it has heard none.
func (h *Host) ReadWallTime() int64 {
	wallTime, _ := h.config.WallClock.ReadTime()
	return cmp.Or(wallTime, h.config.Clock.ReadWall())
}
