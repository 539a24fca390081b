package lifecycle

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recoveryStepTimeout allows for a step that reads or copies every key of a range.
const recoveryStepTimeout = 10 * time.Minute

// RecoveryPlan is what Recover does. It has no step if every range has a majority.
type RecoveryPlan struct {
	LostNodes []*wire.NodeRecord
	// Survivors holds the nodes that answered, by ID.
	Survivors map[uint64]*wire.NodeRecord
	Steps     []*wire.RecoveryStep

	// fencedAddresses has those of LostNodes that run with a fenced store.
	fencedAddresses []string
	inventories     map[uint64]*wire.Inventory
}

// CheckFencedNodes refuses a plan that declares a running, fenced node lost. That node would delete a store which a restore could still use.
func (p *RecoveryPlan) CheckFencedNodes() error {
	if len(p.fencedAddresses) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the stores at %s are fenced and not lost, and may hold data that no other node has. %s",
		ErrRefused, strings.Join(p.fencedAddresses, ", "), identity.FenceAdvice)
}

// listFencedAddresses returns the addresses of those nodes that answer with a fenced store, and are not declared lost yet.
func (o *Operator) listFencedAddresses(ctx context.Context, nodes []*wire.NodeRecord) (fencedAddresses []string) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	reports := identity.FetchReports(ctx, o.client, addresses)
	for _, node := range nodes {
		if reports[node.NodeId].GetState() == identity.Fenced && !gossip.IsDeclaredLost(node) {
			fencedAddresses = append(fencedAddresses, node.Address)
		}
	}
	return fencedAddresses
}

// replicaInventory is the state of the nodes that answer.
type replicaInventory struct {
	nodes       map[uint64]*wire.NodeRecord
	routes      []*wire.RangeDescriptor
	inventories map[uint64]*wire.Inventory
	// responderIDs maps an address to the node that answered there.
	responderIDs map[string]uint64
}

// PlanRecovery changes nothing. lostNames must name every node that does not answer and may hold a replica.
func (o *Operator) PlanRecovery(ctx context.Context, lostNames []string) (*RecoveryPlan, error) {
	s, err := o.collectInventory(ctx)
	if err != nil {
		return nil, err
	}
	plan := &RecoveryPlan{Survivors: map[uint64]*wire.NodeRecord{}, inventories: s.inventories}
	if plan.LostNodes, err = s.selectLostNodes(lostNames); err != nil {
		return nil, err
	}
	survivorIDs := slices.Sorted(maps.Keys(s.inventories))
	var replicas []*wire.ReplicaPosition
	for _, nodeID := range survivorIDs {
		plan.Survivors[nodeID] = s.nodes[nodeID]
		replicas = append(replicas, s.inventories[nodeID].Replicas...)
	}
	plan.fencedAddresses = o.listFencedAddresses(ctx, plan.LostNodes)
	if plan.Steps, err = planSteps(replicas, s.routes, survivorIDs); err != nil || len(plan.Steps) == 0 {
		return plan, err
	}
	return plan, s.checkUnresponsiveNodes(plan.LostNodes, replicas)
}

// Recover declares the nodes of plan lost, and performs its steps. After a failure, plan again.
func (o *Operator) Recover(ctx context.Context, plan *RecoveryPlan) error {
	if len(plan.Steps) == 0 {
		return nil
	}
	if err := plan.CheckFencedNodes(); err != nil {
		return err
	}
	for _, step := range plan.Steps {
		if plan.inventories[step.NodeId].GetIsDiskUnconfirmed() {
			return newUnconfirmedDiskError(step.NodeId)
		}
	}
	declaration := &wire.DeclareLostRequest{}
	for _, node := range plan.LostNodes {
		declaration.NodeIds = append(declaration.NodeIds, node.NodeId)
	}
	for _, node := range plan.Survivors {
		if err := o.callNode(ctx, node.Address, methodDeclareLost, declaration, nil); err != nil {
			return fmt.Errorf("declare the nodes lost at %s: %w", node.Address, err)
		}
	}
	for index, step := range plan.Steps {
		node := plan.Survivors[step.NodeId]
		stepContext, cancel := context.WithTimeout(ctx, recoveryStepTimeout)
		_, err := o.client.Call(stepContext, node.Address, methodRecover, step, nil, nil)
		if cancel(); err != nil {
			return fmt.Errorf("step %d of %d at %s: %w", index+1, len(plan.Steps), node.Address, err)
		}
		o.reportProgress(node, fmt.Sprintf("completed step %d of %d", index+1, len(plan.Steps)))
	}
	return nil
}

// collectInventory asks every node that any answering node knows.
func (o *Operator) collectInventory(ctx context.Context) (*replicaInventory, error) {
	first := &wire.Inventory{}
	if err := o.callAnyNode(ctx, methodGetInventory, &wire.InventoryRequest{IncludesRoutes: true}, first); err != nil {
		return nil, err
	}
	s := &replicaInventory{
		nodes: map[uint64]*wire.NodeRecord{}, routes: first.Routes,
		inventories: map[uint64]*wire.Inventory{first.NodeId: first}, responderIDs: map[string]uint64{},
	}
	for {
		var unasked []*wire.NodeRecord
		for _, inventory := range s.inventories {
			for _, node := range inventory.Nodes {
				if s.nodes[node.NodeId] == nil {
					s.nodes[node.NodeId], unasked = node, append(unasked, node)
				}
			}
		}
		if len(unasked) == 0 {
			return s, context.Cause(ctx)
		}
		inventories := concurrent.Map(unasked, concurrent.Unlimited, func(node *wire.NodeRecord) *wire.Inventory {
			inventory := &wire.Inventory{}
			if o.callNode(ctx, node.Address, methodGetInventory, &wire.InventoryRequest{}, inventory) != nil {
				return nil
			}
			return inventory
		})
		for index, inventory := range inventories {
			if inventory != nil {
				s.inventories[inventory.NodeId], s.responderIDs[unasked[index].Address] = inventory, inventory.NodeId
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
			member := gossip.Node{Record: record, Liveness: gossip.Live}
			if record.NodeId == node.NodeId && member.ApplyResponder(s.responderIDs[record.Address]) == gossip.Live {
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

// selectLostNodes skips a node that answers at the address of a lost one, because that has replaced the disk.
func (s *replicaInventory) selectLostNodes(names []string) (lostNodes []*wire.NodeRecord, err error) {
	for _, name := range names {
		matches := slices.DeleteFunc(s.listNodes(), func(node *wire.NodeRecord) bool { return !hasName(node, name) })
		if len(matches) == 0 {
			return nil, newUnknownNodeError(name)
		}
		silent := slices.DeleteFunc(slices.Clone(matches), s.isAnswering)
		if len(silent) == 0 {
			return nil, newAnsweringError(matches[0])
		}
		lostNodes = append(lostNodes, slices.DeleteFunc(silent, func(node *wire.NodeRecord) bool { return slices.Contains(lostNodes, node) })...)
	}
	return lostNodes, nil
}

func newAnsweringError(node *wire.NodeRecord) error {
	return fmt.Errorf("%w: node %016x at %s answers, or did a few seconds ago, so it is not lost", ErrRefused, node.NodeId, node.Address)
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
			ErrRefused, strings.Join(slices.Compact(addresses), " "))
	}
	return nil
}
