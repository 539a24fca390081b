package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// stepTimeout allows for a step that reads or copies every key of a range.
const stepTimeout = 10 * time.Minute

// Plan describes a recovery. It has no step if every range has a majority.
type Plan struct {
	LostNodes []*wire.NodeRecord
	// Survivors holds the nodes that answered, by ID.
	Survivors map[uint64]*wire.NodeRecord
	Steps     []*wire.RecoveryStep

	operator *lifecycle.Operator
	// fencedAddresses has the addresses of the LostNodes that run with a fenced store.
	fencedAddresses []string
	inventories     map[uint64]*wire.Inventory
}

// CheckFencedNodes refuses a plan that declares a running, fenced node lost. That node would delete a store which a restore could still use.
func (p *Plan) CheckFencedNodes() error {
	if len(p.fencedAddresses) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the stores at %s are fenced and not lost, and may hold data that no other node has. %s",
		lifecycle.ErrRefused, strings.Join(p.fencedAddresses, ", "), identity.FenceAdvice)
}

// listFencedAddresses returns the addresses of those nodes that answer with a fenced store, and are not declared lost yet.
func listFencedAddresses(ctx context.Context, client *rpc.Client, nodes []*wire.NodeRecord) (fencedAddresses []string) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	reports := identity.FetchReports(ctx, client, addresses)
	for _, node := range nodes {
		if reports[node.NodeId].GetState() == identity.Fenced && !gossip.IsDeclaredLost(node) {
			fencedAddresses = append(fencedAddresses, node.Address)
		}
	}
	return fencedAddresses
}

// BuildPlan changes nothing. lostNames must name every node that does not answer and may hold a replica.
func BuildPlan(ctx context.Context, operator *lifecycle.Operator, lostNames []string) (*Plan, error) {
	s, err := collectInventory(ctx, operator)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Survivors: map[uint64]*wire.NodeRecord{}, operator: operator, inventories: s.inventories}
	if plan.LostNodes, err = s.selectLostNodes(lostNames); err != nil {
		return nil, err
	}
	survivorIDs := slices.Sorted(maps.Keys(s.inventories))
	var replicas []*wire.ReplicaPosition
	for _, nodeID := range survivorIDs {
		plan.Survivors[nodeID] = s.nodes[nodeID]
		replicas = append(replicas, s.inventories[nodeID].Replicas...)
	}
	plan.fencedAddresses = listFencedAddresses(ctx, operator.Client, plan.LostNodes)
	if plan.Steps, err = planSteps(replicas, s.routes, survivorIDs); err != nil || len(plan.Steps) == 0 {
		return plan, err
	}
	return plan, s.checkUnresponsiveNodes(plan.LostNodes, replicas)
}

// Execute declares LostNodes lost, and performs Steps. After a failure, build a new plan.
func (p *Plan) Execute(ctx context.Context) error {
	if len(p.Steps) == 0 {
		return nil
	}
	if err := p.CheckFencedNodes(); err != nil {
		return err
	}
	for _, step := range p.Steps {
		if p.inventories[step.NodeId].GetIsDiskUnconfirmed() {
			return newUnconfirmedDiskError(step.NodeId)
		}
	}
	declaration := &wire.DeclareLostRequest{}
	for _, node := range p.LostNodes {
		declaration.NodeIds = append(declaration.NodeIds, node.NodeId)
	}
	for _, node := range p.Survivors {
		if err := p.operator.CallWithTimeout(ctx, node.Address, methodDeclareLost, declaration, nil); err != nil {
			return fmt.Errorf("declare the nodes lost at %s: %w", node.Address, err)
		}
	}
	firstMetadataIndex := slices.IndexFunc(p.Steps, func(step *wire.RecoveryStep) bool { return isMetadataStep(step) && len(step.Ranges) > 0 })
	for index, step := range p.Steps {
		if index == firstMetadataIndex {
			if err := p.endSessions(ctx); err != nil {
				return fmt.Errorf("end the sessions of the clients: %w", err)
			}
		}
		node := p.Survivors[step.NodeId]
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		_, err := p.operator.Client.Call(stepContext, node.Address, methodRecover, step, nil, nil)
		if cancel(); err != nil {
			return fmt.Errorf("step %d of %d at %s: %w", index+1, len(p.Steps), node.Address, err)
		}
		p.operator.ReportProgress(node, fmt.Sprintf("completed step %d of %d", index+1, len(p.Steps)))
	}
	return nil
}

func (p *Plan) endSessions(ctx context.Context) error {
	var addresses []string
	for _, nodeID := range slices.Sorted(maps.Keys(p.Survivors)) {
		addresses = append(addresses, p.Survivors[nodeID].Address)
	}
	client := kvclient.New(kvclient.Config{RPC: p.operator.Client, SeedAddresses: addresses})
	defer client.Close()
	return fs.NewSessionTable(client).EndAllSessions(ctx)
}
