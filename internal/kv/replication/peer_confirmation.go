package replication

import (
	"context"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// waitForPeerConfirmation returns once the peers that can have seen writes which a copied disk lacks have confirmed
// it and reported their logs, or the host has stopped.
//
// The peers of the stored descriptors suffice. So do the current ones, which matters if one of the former has left for good:
// the change that removed it was committed either by this node, whose counter the new voters then saw, or by
// a majority of the others, one of which passed on every entry.
func (v *diskVerifier) waitForPeerConfirmation() {
	h := v.host
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	stored := slices.DeleteFunc(h.listPeers(), func(p *peer) bool { return !p.sharesRanges() })
	isFetching := map[*peer]bool{}
	isAwaited := func(p *peer) bool {
		return !p.hasReportedPositions.Load() && (h.config.HasLeftBeforeCopy == nil || !h.config.HasLeftBeforeCopy(p.nodeID))
	}
	for {
		current := v.listCurrentPeers()
		for _, p := range slices.Concat(stored, current) {
			if !isFetching[p] {
				isFetching[p] = true
				fetches.Go(func() { h.fetchPositions(ctx, p) })
			}
		}
		if !slices.ContainsFunc(stored, isAwaited) || !slices.ContainsFunc(current, isAwaited) || !clock.Sleep(ctx, logFloorPollInterval) {
			return
		}
	}
}

// listCurrentPeers returns the other members of the newest known descriptors of the local replicas, if they exchange heartbeats with this node.
func (v *diskVerifier) listCurrentPeers() (peers []*peer) {
	h := v.host
	isListed := map[uint64]bool{h.config.NodeID: true}
	for _, replica := range h.ListReplicas() {
		local := replica.GetDescriptor()
		for group, isLast := local.FirstGroup, false; !isLast; {
			newest := v.findNewestDescriptor(local, group)
			for _, member := range newest.Replicas {
				isPeer := local.FindReplica(member.NodeId) != nil || isVoter(member) && newest.FindReplica(h.config.NodeID) != nil
				if isPeer && !isListed[member.NodeId] {
					isListed[member.NodeId], peers = true, append(peers, h.getPeer(member.NodeId))
				}
			}
			group, isLast = newest.LastGroup+1, newest.LastGroup >= local.LastGroup
		}
	}
	return peers
}

// findNewestDescriptor returns local, or a later descriptor of group. A recovered range says nothing about the entries of local.
func (v *diskVerifier) findNewestDescriptor(local *wire.RangeDescriptor, group uint64) *wire.RangeDescriptor {
	if v.host.config.FindRoute != nil {
		if known := v.host.config.FindRoute(group).GetRange(); known.GetGeneration() > local.Generation && known.GetRecoveryNumber() == local.GetRecoveryNumber() {
			return known
		}
	}
	return local
}
