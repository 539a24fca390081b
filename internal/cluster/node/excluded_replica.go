package node

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const exclusionCheckInterval = 10 * time.Second

// removeExcludedReplicas frees the replicas whose removal this node missed, and that have no remaining peer to tell them.
//
// A gossiped route alone never suffices. On a rolled-back disk, a replica that the route
// excludes can hold writes that its members lack, and those members may hold no newer write counter.
func (m *services) removeExcludedReplicas(ctx context.Context) {
	host := m.store.GetHost()
	for clock.Sleep(ctx, exclusionCheckInterval) {
		for _, replica := range host.ListReplicas() {
			local := replica.GetDescriptor()
			known := m.gossip.FindRoute(local.FirstGroup).GetRange()
			if known.GetGeneration() > local.Generation && known.HasNodeMajority(host.RequestDiskConfirmation) && m.hasFormerPeerLeft(ctx, local) {
				host.ObserveDescriptor(known)
			}
		}
	}
}

// hasFormerPeerLeft reports whether another member of local has left that descriptor on its own disk, or is declared lost.
// The first has continued the history of this replica, and the handshake has compared its write counter.
func (m *services) hasFormerPeerLeft(ctx context.Context, local *wire.RangeDescriptor) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return slices.ContainsFunc(local.Replicas, func(peer *wire.ReplicaDescriptor) bool {
		if peer.NodeId == m.nodeID || peer.Role == wire.ReplicaDescriptor_LEARNER {
			return false
		}
		if m.isDeclaredLost(peer.NodeId) {
			return true
		}
		shared, err := m.store.GetHost().FetchSharedPositions(ctx, peer.NodeId)
		return err == nil && !slices.ContainsFunc(shared, func(position *wire.ReplicaPosition) bool { return position.Range.ContainsGroup(local.FirstGroup) })
	})
}
