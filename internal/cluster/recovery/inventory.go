package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// replicaInventory is the state of the nodes that answer.
type replicaInventory struct {
	nodes       map[uint64]*wire.NodeRecord
	routes      []*wire.RangeDescriptor
	inventories map[uint64]*wire.Inventory
	// responderIDs maps an address to the node that answered there.
	responderIDs map[string]uint64
}

// collectInventory asks every node that any answering node knows.
func collectInventory(ctx context.Context, operator *lifecycle.Operator) (*replicaInventory, error) {
	first := &wire.Inventory{}
	if err := operator.CallAnyNode(ctx, methodGetInventory, &wire.InventoryRequest{IncludesRoutes: true}, first); err != nil {
		return nil, err
	}
	s := &replicaInventory{
		nodes: map[uint64]*wire.NodeRecord{}, routes: first.Routes,
		inventories: map[uint64]*wire.Inventory{first.NodeId: first}, responderIDs: map[string]uint64{},
	}
	for {
		var unqueriedNodes []*wire.NodeRecord
		for _, inventory := range s.inventories {
			for _, node := range inventory.Nodes {
				if s.nodes[node.NodeId] == nil {
					s.nodes[node.NodeId], unqueriedNodes = node, append(unqueriedNodes, node)
				}
			}
		}
		if len(unqueriedNodes) == 0 {
			return s, context.Cause(ctx)
		}
		inventories := concurrent.Map(unqueriedNodes, concurrent.Unlimited, func(node *wire.NodeRecord) *wire.Inventory {
			inventory := &wire.Inventory{}
			if operator.CallWithTimeout(ctx, node.Address, methodGetInventory, &wire.InventoryRequest{}, inventory) != nil {
				return nil
			}
			return inventory
		})
		for index, inventory := range inventories {
			if inventory != nil {
				s.inventories[inventory.NodeId], s.responderIDs[unqueriedNodes[index].Address] = inventory, inventory.NodeId
			}
		}
	}
}

// isAnswering reports whether the node has answered the operator or any of its peers.
func (s *replicaInventory) isAnswering(node *wire.NodeRecord) bool {
	for _, inventory := range s.inventories {
		if !slices.Contains(inventory.LiveNodeIds, node.NodeId) {
			continue
		}
		// The peer's own record counts, because the node may have moved to another address.
		for _, record := range inventory.Nodes {
			reported := gossip.Node{Record: record, Liveness: gossip.Live}
			if record.NodeId == node.NodeId && reported.ApplyResponder(s.responderIDs[record.Address]) == gossip.Live {
				return true
			}
		}
	}
	return false
}

func (s *replicaInventory) listNodes() []*wire.NodeRecord {
	return slices.SortedFunc(maps.Values(s.nodes), func(a, b *wire.NodeRecord) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.NodeId, b.NodeId))
	})
}

// selectLostNodes skips a node that answers at the address of a lost one, because the answering node has replaced the disk.
func (s *replicaInventory) selectLostNodes(names []string) (lostNodes []*wire.NodeRecord, err error) {
	for _, name := range names {
		matches := slices.DeleteFunc(s.listNodes(), func(node *wire.NodeRecord) bool { return !lifecycle.HasName(node, name) })
		if len(matches) == 0 {
			return nil, lifecycle.NewUnknownNodeError(name)
		}
		unresponsive := slices.DeleteFunc(slices.Clone(matches), s.isAnswering)
		if len(unresponsive) == 0 {
			return nil, newAnsweringError(matches[0])
		}
		lostNodes = append(lostNodes, slices.DeleteFunc(unresponsive, func(node *wire.NodeRecord) bool { return slices.Contains(lostNodes, node) })...)
	}
	return lostNodes, nil
}

func newAnsweringError(node *wire.NodeRecord) error {
	return fmt.Errorf("%w: node %016x at %s answers, or did a few seconds ago, so it is not lost", lifecycle.ErrRefused, node.NodeId, node.Address)
}

// checkUnresponsiveNodes refuses a recovery that a node outside lostNodes could make unnecessary, or improve.
func (s *replicaInventory) checkUnresponsiveNodes(lostNodes []*wire.NodeRecord, replicas []*wire.ReplicaPosition) error {
	var addresses []string
	for _, node := range s.listNodes() {
		if s.inventories[node.NodeId] != nil || slices.Contains(lostNodes, node) || gossip.IsDeclaredLost(node) {
			continue
		}
		if (gossip.Node{Record: node}).IsRetained() ||
			slices.ContainsFunc(s.routes, func(route *wire.RangeDescriptor) bool { return route.FindReplica(node.NodeId) != nil }) ||
			slices.ContainsFunc(replicas, func(replica *wire.ReplicaPosition) bool { return replica.Range.FindReplica(node.NodeId) != nil }) {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) > 0 {
		return fmt.Errorf("%w: nodes that may hold replicas do not answer; start them, or name them if they are lost too: %s",
			lifecycle.ErrRefused, strings.Join(slices.Compact(addresses), " "))
	}
	return nil
}
