package lifecycle

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxLag is the age of a committed entry that a member may lack, and still count as caught up.
const maxLag = 250 * time.Millisecond

var (
	methodListNodes  = rpc.Method{ID: 72, Name: "list nodes", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodSetMode    = rpc.Method{ID: 73, Name: "set node mode", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodAssessNode = rpc.Method{ID: 74, Name: "assess node", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodGetReport  = rpc.Method{ID: 75, Name: "get peer report", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
	methodRestart    = rpc.Method{ID: 76, Name: "restart node", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}

	methodGetAbsenceReport = rpc.Method{ID: 71, Name: "get absence report", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
	methodGetSizeReport    = rpc.Method{ID: 69, Name: "get size report", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

	methodGetRetentionReport = rpc.Method{ID: 90, Name: "get retention report", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
)

// ServiceConfig holds the dependencies of RegisterHandlers.
type ServiceConfig struct {
	NodeID uint64
	Gossip *gossip.Cache
	Host   *replication.Host
	// ReplicaSizes yields the descriptor and the bytes of each replica on this node.
	ReplicaSizes iter.Seq2[*wire.RangeDescriptor, int64]
	GetUsedBytes func() (engineBytes, payloadBytes uint64)
	// MeasureHeldBytes is the method of payload.Store.
	MeasureHeldBytes func(maxPartCount int) (uint64, error)
	// HasBacklog reports whether the node has yet to backfill bytes of the range.
	HasBacklog    func(*wire.RangeDescriptor) bool
	ListSnapshots func(context.Context) ([]*wire.NamedSnapshot, error)
	Client        *rpc.Client
	Logger        *slog.Logger
	// RequestRestart must not block.
	RequestRestart func()
}

type service struct {
	ServiceConfig
	startID uint64
}

// RegisterHandlers makes the node serve the calls of an Operator.
func RegisterHandlers(server *rpc.Server, config ServiceConfig) {
	s := &service{ServiceConfig: config, startID: randomid.Generate()}
	rpc.Handle(server, methodListNodes, s.handleListNodes)
	rpc.Handle(server, methodSetMode, s.handleSetMode)
	rpc.Handle(server, methodAssessNode, s.handleAssessNode)
	rpc.Handle(server, methodGetReport, s.handleGetReport)
	rpc.Handle(server, methodGetAbsenceReport, s.handleGetAbsenceReport)
	rpc.Handle(server, methodGetSizeReport, s.handleGetSizeReport)
	rpc.Handle(server, methodGetRetentionReport, s.handleGetRetentionReport)
	rpc.Handle(server, methodRestart, s.handleRestart)
}

func (s *service) handleListNodes(context.Context, *wire.ListNodesRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	hasReplica := map[uint64]bool{}
	for _, route := range s.Gossip.ListRoutes() {
		for _, replica := range route.Range.Replicas {
			hasReplica[replica.NodeId] = true
		}
	}
	response := &wire.ListNodesResponse{}
	for _, clusterNode := range s.Gossip.ListNodes() {
		if !clusterNode.HasLeft() || hasReplica[clusterNode.Record.NodeId] {
			response.Nodes = append(response.Nodes, clusterNode.Record)
		} else if clusterNode.IsRetained() {
			response.LostNodes = append(response.LostNodes, clusterNode.Record)
		}
	}
	return response, nil, nil
}

func (s *service) findNode(nodeID uint64) (gossip.Node, error) {
	clusterNode, isKnown := s.Gossip.FindNode(nodeID)
	if !isKnown {
		return clusterNode, fmt.Errorf("node %016x is unknown", nodeID)
	}
	return clusterNode, nil
}

func (s *service) handleSetMode(_ context.Context, request *wire.SetNodeModeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	clusterNode, err := s.findNode(request.NodeId)
	if err != nil {
		return nil, nil, err
	}
	if gossip.IsDeclaredLost(clusterNode.Record) {
		return nil, nil, fmt.Errorf("node %016x was declared lost, so it can return only as a new node", request.NodeId)
	}
	if mode := s.Gossip.MergeMode(request.NodeId, &wire.NodeMode{Value: request.Mode, Version: request.Version}); mode != request.Mode {
		return nil, nil, fmt.Errorf("a later command has set the mode of node %016x to %v", request.NodeId, mode)
	}
	s.Logger.Info("changed the mode of a node", "address", clusterNode.Record.Address, "mode", request.Mode)
	return nil, nil, nil
}

func (s *service) handleRestart(_ context.Context, request *wire.RestartNodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if request.StartId == s.startID {
		s.RequestRestart()
	}
	return nil, nil, nil
}

// FetchResponderID returns the ID of the node that answers at the address of record. It differs from record.NodeId after the replacement of a disk.
func FetchResponderID(ctx context.Context, client *rpc.Client, record *wire.NodeRecord) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report := &wire.PeerReport{}
	_, err := client.Call(ctx, record.Address, methodGetReport, &wire.NodeRequest{NodeId: record.NodeId}, report, nil)
	return report.NodeId, err
}

func (s *service) handleGetReport(ctx context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	replicas := s.Host.ListReplicas()
	report := &wire.PeerReport{
		NodeId: s.NodeID, StartId: s.startID, Mode: s.Gossip.GetOwnMode(), IsVoting: s.Host.IsVoting(),
		ReplicaCount: uint32(len(replicas)), Replicas: map[uint64]*wire.PeerReport_Replica{},
	}
	replicas = slices.DeleteFunc(replicas, func(replica *replication.Replica) bool {
		return replica.GetDescriptor().FindReplica(request.NodeId) == nil
	})
	sharedReplicas := slices.Clone(replicas)
	replicas = slices.DeleteFunc(replicas, func(replica *replication.Replica) bool { return !replica.IsLeader() })
	commitIndexes := make([]uint64, len(replicas))
	for index, replica := range replicas {
		commitIndexes[index] = replica.GetStatus().CommitIndex
	}
	clock.Sleep(ctx, maxLag)
	for index, replica := range replicas {
		status := replica.GetStatus()
		ledRange := &wire.PeerReport_LedRange{Range: status.Route.Range, CommitIndex: commitIndexes[index]}
		for _, member := range status.Members {
			if member.IsLive && member.MatchIndex >= commitIndexes[index] {
				ledRange.CurrentNodeIds = append(ledRange.CurrentNodeIds, member.Replica.NodeId)
			}
		}
		report.LedRanges = append(report.LedRanges, ledRange)
	}
	for _, replica := range sharedReplicas {
		// The index is read first, because a replica learns what bytes it lacks as it applies their keys.
		status := replica.GetStatus()
		descriptor := status.Route.Range
		report.Replicas[descriptor.RangeId] = &wire.PeerReport_Replica{Range: descriptor, AppliedIndex: status.AppliedIndex, HasBacklog: s.HasBacklog(descriptor)}
	}
	return report, nil, nil
}
