package gossip

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RequiresRecoding reports whether the node nodeID can leave its coded ranges only once their chunks are rewritten as copies.
func (d *Cache) RequiresRecoding(nodeID uint64) bool {
	nodes, returningNodes := d.listStorageNodes()
	remainingNodes := slices.DeleteFunc(append(nodes, returningNodes...), func(record *wire.NodeRecord) bool { return record.NodeId == nodeID })
	return !capacity.CanPlaceCode(remainingNodes, d.config.Code) && slices.ContainsFunc(d.ListRoutes(), func(route *wire.Route) bool {
		return route.Range.Code != nil && route.Range.FindReplica(nodeID) != nil
	})
}
