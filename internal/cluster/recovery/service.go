package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

var (
	methodGetInventory = rpc.Method{ID: 77, Name: "get inventory", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodDeclareLost  = rpc.Method{ID: 78, Name: "declare nodes lost", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodRecover      = rpc.Method{ID: 79, Name: "recover ranges", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
)

// ServiceConfig holds the dependencies of RegisterHandlers.
type ServiceConfig struct {
	NodeID uint64
	Gossip *gossip.Cache
	Host   *replication.Host
	Engine *engine.Engine
	// RebuildKeys implements wire.RecoveryStep.RebuildsKeys.
	RebuildKeys func(context.Context, *wire.RangeDescriptor) error
	Client      *rpc.Client
	Logger      *slog.Logger
}

type service struct{ ServiceConfig }

// RegisterHandlers makes the node serve the calls of BuildPlan and Plan.Execute.
func RegisterHandlers(server *rpc.Server, config ServiceConfig) {
	s := &service{config}
	rpc.Handle(server, methodGetInventory, s.handleGetInventory)
	rpc.Handle(server, methodDeclareLost, s.handleDeclareLost)
	rpc.Handle(server, methodRecover, s.handleRecover)
	rpc.Handle(server, methodReadRows, s.handleReadRows)
}

func (s *service) handleGetInventory(_ context.Context, request *wire.InventoryRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	inventory := &wire.Inventory{NodeId: s.NodeID, IsDiskUnconfirmed: !s.isDiskConfirmed()}
	for _, replica := range s.Host.ListReplicas() {
		inventory.Replicas = append(inventory.Replicas, s.describeReplica(replica))
	}
	for _, node := range s.Gossip.ListNodes() {
		inventory.Nodes = append(inventory.Nodes, node.Record)
		if node.Liveness == gossip.Live {
			inventory.LiveNodeIds = append(inventory.LiveNodeIds, node.Record.NodeId)
		}
	}
	if request.IncludesRoutes {
		for _, route := range s.Gossip.ListRoutes() {
			inventory.Routes = append(inventory.Routes, route.Range)
		}
	}
	return inventory, nil, nil
}

// describeReplica omits the state of the rows if the descriptor changes meanwhile. A step with the former one is refused.
func (s *service) describeReplica(replica *replication.Replica) *wire.ReplicaPosition {
	position := replica.GetPosition()
	err := s.Host.AccessRows(position.Range, func(encodedState []byte, lostRows *wire.LostRows) error {
		state := &wire.RangeState{}
		err := state.UnmarshalVT(encodedState)
		position.LacksRows, position.LostRows, position.RowTimestamp = lostRows != nil, lostRows, state.Timestamp
		return err
	})
	if err != nil {
		s.Logger.Debug("the inventory omits the state of a replica", "range_id", position.Range.GetRangeId(), "error", err)
	}
	return position
}

func (s *service) handleDeclareLost(ctx context.Context, request *wire.DeclareLostRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	for _, nodeID := range request.NodeIds {
		if node, isKnown := s.Gossip.FindNode(nodeID); isKnown && s.isAnswering(ctx, node) {
			return nil, nil, newAnsweringError(node.Record)
		}
	}
	s.Logger.Warn("an administrator has declared nodes lost", "node_ids", fmt.Sprintf("%016x", request.NodeIds))
	return nil, nil, s.Gossip.DeclareLost(request.NodeIds)
}

// isAnswering repeats the planner's check on this node's own gossip, which may be newer.
func (s *service) isAnswering(ctx context.Context, node gossip.Node) bool {
	if node.Liveness != gossip.Live {
		return false
	}
	responderID, err := lifecycle.FetchResponderID(ctx, s.Client, node.Record)
	return err != nil || node.ApplyResponder(responderID) == gossip.Live
}

func (s *service) handleRecover(ctx context.Context, step *wire.RecoveryStep, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := s.checkStep(step); err != nil {
		return nil, nil, err
	}
	if !s.isDiskConfirmed() {
		return nil, nil, newUnconfirmedDiskError(s.NodeID)
	}
	if step.RebuildsKeys && step.Source != nil {
		if err := s.RebuildKeys(ctx, step.Source); err != nil {
			return nil, nil, err
		}
	}
	source := s.Host.FindReplica(step.Source.GetFirstGroup())
	mayLackRows := step.Source == nil || source != nil && source.LacksRows()
	if mayLackRows && step.Source != nil {
		if err := s.restoreRows(ctx, step, s.describeReplica(source)); err != nil {
			return nil, nil, fmt.Errorf("restore the lost rows of range %016x: %w", step.Source.RangeId, err)
		}
	}
	err := s.Host.Recover(step, func(descriptor *wire.RangeDescriptor) (commands [][]byte, err error) {
		for _, command := range buildRecoveryCommands(descriptor, mayLackRows) {
			command.Timestamp = s.Host.ReadWallTime()
			encoded, err := command.MarshalVT()
			if err != nil {
				return nil, err
			}
			commands = append(commands, encoded)
		}
		return commands, nil
	})
	if err == nil {
		s.Logger.Warn("recovered ranges without a majority", "source", step.Source, "ranges", step.Ranges)
	}
	return nil, nil, err
}

// buildRecoveryCommands returns the first commands of the recovered range with descriptor.
func buildRecoveryCommands(descriptor *wire.RangeDescriptor, mayLackRows bool) (commands []*wire.Command) {
	if wire.GetSpace(descriptor.FirstGroup) == wire.SpaceMetadata {
		recovery := &wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_RECOVER, MayLackRows: mayLackRows}
		commands = append(commands, &wire.Command{Group: descriptor.FirstGroup, Body: &wire.Command_NamedSnapshot{NamedSnapshot: recovery}})
	}
	// If the snapshot catalog is lost, an empty one makes the ranges drop the snapshots that have no name any more.
	createCatalog := kvclient.Update(wire.SnapshotCatalogGroup, wire.SnapshotCatalogKey(), kvclient.SetField(wire.SnapshotCatalogFieldIsRecovered, 1))
	for _, operation := range append(fs.BuildRecoveryOperations(int64(descriptor.GetRecoveryNumber()), mayLackRows), createCatalog) {
		if descriptor.ContainsGroup(operation.Group) {
			commit := &wire.CommitCommand{Operations: []*wire.Operation{operation}}
			commands = append(commands, &wire.Command{Group: operation.Group, Body: &wire.Command_Commit{Commit: commit}})
		}
	}
	return commands
}

// checkStep repeats the planner's check on this node's own routes, which may be newer.
func (s *service) checkStep(step *wire.RecoveryStep) error {
	if step.NodeId != s.NodeID {
		return fmt.Errorf("the step for node %016x reached node %016x", step.NodeId, s.NodeID)
	}
	mayReturn := func(nodeID uint64) bool {
		node, isKnown := s.Gossip.FindNode(nodeID)
		return isKnown && !gossip.IsDeclaredLost(node.Record)
	}
	for _, route := range s.Gossip.ListRoutes() {
		isIncomplete := slices.ContainsFunc(step.IncompleteRanges, func(incomplete *wire.RangeDescriptor) bool {
			return incomplete.RangeId == route.Range.RangeId && incomplete.Generation >= route.Range.Generation
		})
		for _, bounds := range step.Ranges {
			if route.Range.OverlapsRange(bounds) && !isIncomplete && route.Range.HasNodeMajority(mayReturn) {
				return fmt.Errorf("%w: range %016x has a majority on nodes that are not declared lost", lifecycle.ErrRefused, route.Range.RangeId)
			}
		}
	}
	return nil
}

func (s *service) isDiskConfirmed() bool {
	select {
	case <-s.Host.DiskConfirmed():
		return true
	default:
		return false
	}
}

func newUnconfirmedDiskError(nodeID uint64) error {
	return fmt.Errorf("node %016x waits for its peers to confirm its disk; if its data directory is a copy, first restart it with --trust-copied-directory", nodeID)
}
