package gossip

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Nodes that were declared lost learn so from any survivor. While they reach none, only
// a client can tell them: it asks every node for a route, and names the recovered range that it knows.

// HasMissedRecovery reports whether a client has shown that this node's ranges were recovered without it. It must then serve no request.
func (d *Cache) HasMissedRecovery() bool {
	recovered := d.missedRecovery.Load()
	if recovered == nil {
		return false
	}
	if d.isSupersededBy(recovered) {
		return true
	}
	d.missedRecovery.CompareAndSwap(recovered, nil)
	return false
}

// observeRecovery trusts only a client that may delete every file anyway.
func (d *Cache) observeRecovery(ctx context.Context, recovered *wire.RangeDescriptor) {
	if caller, _ := rpc.GetPeerIdentity(ctx); recovered == nil || caller.Role == certificate.RoleReadOnly {
		return
	}
	if d.isSupersededBy(recovered) && d.missedRecovery.Swap(recovered) == nil {
		d.config.Logger.Warn("serving no request, because a client has seen 'nereid node recover' replace ranges of this node: start a node that has recovered them")
	}
}

// isSupersededBy is false for a survivor that has yet to receive the route of recovered: it knows of the loss, or reaches the new replicas.
func (d *Cache) isSupersededBy(recovered *wire.RangeDescriptor) bool {
	local := d.FindRoute(recovered.FirstGroup).GetRange()
	if local == nil || local.GetRecoveryNumber() >= recovered.GetRecoveryNumber() || local.FindReplica(d.nodeID) == nil {
		return false
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	hasNode := func(descriptor *wire.RangeDescriptor, isSelected func(*wire.NodeRecord) bool) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(replica *wire.ReplicaDescriptor) bool {
			entry, isKnown := d.nodes[replica.GetNodeId()]
			return isKnown && isSelected(entry.record)
		})
	}
	isUnresponsive := func(record *wire.NodeRecord) bool { return !isAnswering(record) }
	return hasNode(local, isUnresponsive) && !hasNode(local, IsDeclaredLost) && !hasNode(recovered, isAnswering)
}
