package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// stepTimeout bounds one membership change or leadership transfer.
	stepTimeout = 10 * time.Second
	// catchUpPollInterval is the period at which the progress of a learner is read.
	catchUpPollInterval = 20 * time.Millisecond
	// A learner has baseCatchUpTimeout, plus the time to copy its range at minCopyBytesPerSecond, to catch up.
	baseCatchUpTimeout    = 30 * time.Second
	minCopyBytesPerSecond = 1 << 20
	// successorCatchUpTimeout is how long the target of a leadership transfer has to catch up.
	successorCatchUpTimeout = time.Second
	// unresponsiveLearnerTimeout is how long a learner's node may fail to answer heartbeats.
	unresponsiveLearnerTimeout = 3 * time.Second
)

var (
	methodExecuteAction = rpc.Method{ID: 56, Name: "execute placement action", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodGetRangeSizes = rpc.Method{ID: 57, Name: "get range sizes", Class: rpc.ClassRequest, CallWeight: rpc.ReportCallWeight}
	methodGetOwnRecord  = rpc.Method{ID: 58, Name: "get own record", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
)

// SendAction asks the leader at address to execute action, and returns the
// route afterwards. The action is abandoned if ctx ends.
func SendAction(ctx context.Context, client *rpc.Client, address string, action *wire.PlacementAction) (*wire.Route, error) {
	route := &wire.Route{}
	if _, err := client.Call(ctx, address, methodExecuteAction, action, route, nil); err != nil {
		return nil, err
	}
	return route, nil
}

// executor changes the ranges that this node leads.
type executor struct {
	client  *rpc.Client
	gossip  *gossip.Cache
	store   *kvserver.Store
	metrics Metrics
	// busyRangeIDs holds the ranges with a running action. It keeps a second
	// coordinator from removing the learner of a move that is making progress.
	busyRangeIDs sync.Map
}

// RegisterHandlers makes the node execute actions and report range sizes.
func RegisterHandlers(server *rpc.Server, client *rpc.Client, localStore *kvserver.Store, gossipCache *gossip.Cache) *Metrics {
	e := &executor{client: client, gossip: gossipCache, store: localStore, metrics: Metrics{counts: map[actionOutcome]float64{}}}
	rpc.Handle(server, methodExecuteAction, e.handleAction)
	rpc.Handle(server, methodGetRangeSizes, func(context.Context, *wire.RangeSizesRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return buildRangeReport(localStore), nil, nil
	})
	rpc.Handle(server, methodGetOwnRecord, func(context.Context, *wire.NodeRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return gossipCache.GetSelf().Record, nil, nil
	})
	return &e.metrics
}

func (e *executor) handleAction(ctx context.Context, action *wire.PlacementAction, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	rangeID := action.Range.GetRangeId()
	replica := e.store.GetHost().FindReplica(action.Range.GetFirstGroup())
	if replica == nil || replica.GetDescriptor().RangeId != rangeID || !replica.IsLeader() {
		return nil, nil, fmt.Errorf("range %016x: %w", rangeID, replication.ErrNotLeader)
	}
	if _, isBusy := e.busyRangeIDs.LoadOrStore(rangeID, true); isBusy {
		return nil, nil, fmt.Errorf("range %016x has another running action", rangeID)
	}
	defer e.busyRangeIDs.Delete(rangeID)
	err := e.executeAction(ctx, replica, action)
	e.metrics.recordAction(action.Kind, err)
	if err != nil {
		return nil, nil, fmt.Errorf("%v on range %016x: %w", action.Kind, rangeID, err)
	}
	return replica.GetRoute(), nil, nil
}

func (e *executor) executeAction(ctx context.Context, replica *replication.Replica, action *wire.PlacementAction) error {
	descriptor := replica.GetDescriptor()
	if descriptor.Generation != action.Range.Generation {
		return fmt.Errorf("%w: generation is %d, expected %d", replication.ErrDescriptorChanged, descriptor.Generation, action.Range.Generation)
	}
	switch action.Kind {
	case wire.PlacementAction_TRANSFER_LEADERSHIP:
		// A transfer stalls its range for about four round trips.
		if delay := e.store.GetHost().GetTransferDelay(descriptor, action.TargetNodeId); delay > 0 && !action.IsUrgent {
			return fmt.Errorf("leadership is not balanced while round trips take %v", delay)
		}
		return transferLeadership(ctx, replica, action.TargetNodeId)
	case wire.PlacementAction_MOVE_REPLICA:
		if !hasRole(descriptor, action.SourceNodeId, wire.ReplicaDescriptor_VOTER) || action.SourceNodeId == replica.GetRoute().LeaderNodeId {
			return fmt.Errorf("source node %016x is not a follower", action.SourceNodeId)
		}
		return e.addVoter(ctx, replica, descriptor.Generation, action.TargetNodeId, action.SourceNodeId)
	case wire.PlacementAction_ADD_REPLICA:
		return e.addVoter(ctx, replica, descriptor.Generation, action.TargetNodeId, 0)
	case wire.PlacementAction_REMOVE_LEARNER:
		return removeLearner(ctx, replica, action.SourceNodeId)
	case wire.PlacementAction_REMOVE_VOTER:
		if len(descriptor.Replicas) <= capacity.ReplicaCount {
			return fmt.Errorf("range has only %d members", len(descriptor.Replicas))
		}
		return runStep(ctx, func(ctx context.Context) error {
			return replica.RemoveReplica(ctx, descriptor.Generation, action.SourceNodeId)
		})
	case wire.PlacementAction_SPLIT:
		return runStep(ctx, func(ctx context.Context) error { return replica.Split(ctx, action.SplitGroup) })
	case wire.PlacementAction_MERGE:
		return runStep(ctx, func(ctx context.Context) error {
			return e.store.GetHost().GetMerger().MergeRanges(ctx, descriptor.FirstGroup)
		})
	case wire.PlacementAction_SET_CODE:
		return runStep(ctx, func(ctx context.Context) error {
			return replica.SetCode(ctx, descriptor.Generation, action.Code, action.IsSealed)
		})
	default:
		return errors.New("unknown kind of action")
	}
}

func hasRole(descriptor *wire.RangeDescriptor, nodeID uint64, role wire.ReplicaDescriptor_Role) bool {
	member := descriptor.FindReplica(nodeID)
	return member != nil && member.Role == role
}

func runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return step(ctx)
}

// transferLeadership refuses a target that is behind, because the range accepts no proposal while it catches up.
// It first lets a target that has just returned catch up in its other ranges.
func transferLeadership(ctx context.Context, replica *replication.Replica, targetNodeID uint64) error {
	if !hasRole(replica.GetDescriptor(), targetNodeID, wire.ReplicaDescriptor_VOTER) {
		return fmt.Errorf("target node %016x is not a voter", targetNodeID)
	}
	for _, member := range replica.GetStatus().Members {
		if member.Replica.NodeId == targetNodeID && !clock.Sleep(ctx, member.RemainingRecoveryDuration) {
			return ctx.Err()
		}
	}
	if err := waitForCatchUp(ctx, replica, targetNodeID, successorCatchUpTimeout); err != nil {
		return err
	}
	return runStep(ctx, func(ctx context.Context) error { return replica.TransferLeadership(ctx, targetNodeID) })
}

func removeLearner(ctx context.Context, replica *replication.Replica, nodeID uint64) error {
	descriptor := replica.GetDescriptor()
	if !hasRole(descriptor, nodeID, wire.ReplicaDescriptor_LEARNER) {
		return fmt.Errorf("node %016x is not a learner", nodeID)
	}
	return runStep(ctx, func(ctx context.Context) error { return replica.RemoveReplica(ctx, descriptor.Generation, nodeID) })
}

// addVoter adds a learner on targetNodeID, and makes it a voter once it has
// caught up. The new voter replaces the one on replacedNodeID, unless replacedNodeID is 0.
// A failure may leave the learner behind, for the coordinator to remove.
func (e *executor) addVoter(ctx context.Context, replica *replication.Replica, generation, targetNodeID, replacedNodeID uint64) error {
	if targetNodeID == 0 || replica.GetDescriptor().FindReplica(targetNodeID) != nil {
		return fmt.Errorf("target node %016x is 0 or already a member", targetNodeID)
	}
	if err := runStep(ctx, func(ctx context.Context) error {
		return replica.AddLearner(ctx, generation, targetNodeID, replacedNodeID)
	}); err != nil {
		return err
	}
	sizeBytes := ListLeaderSizes(e.store)[replica.GetDescriptor().RangeId]
	if err := waitForCatchUp(ctx, replica, targetNodeID, getCatchUpTimeout(sizeBytes)); err != nil {
		return err
	}

	generation, err := e.waitForPayloads(ctx, replica, targetNodeID)
	if err != nil {
		return err
	}
	return runStep(ctx, func(ctx context.Context) error {
		if err := e.confirmServing(ctx, targetNodeID); err != nil {
			return err
		}
		if replacedNodeID == 0 {
			return replica.PromoteLearner(ctx, generation, targetNodeID)
		}
		return replica.ReplaceVoter(ctx, generation, replacedNodeID, targetNodeID)
	})
}

// confirmServing asks the node of a learner for its mode, because gossip lags.
// A drain that begins after the answer finds the learner, and waits for the end of the move.
func (e *executor) confirmServing(ctx context.Context, nodeID uint64) error {
	address, _ := e.gossip.ResolveAddress(nodeID)
	record := &wire.NodeRecord{}
	if _, err := e.client.Call(ctx, address, methodGetOwnRecord, nil, record, nil); err != nil {
		return err
	}
	if record.NodeId != nodeID || record.Mode.GetValue() != wire.NodeMode_SERVING {
		return fmt.Errorf("target node %016x no longer serves", nodeID)
	}
	return nil
}

// waitForPayloads returns the current generation once the learner on nodeID has the range's bytes.
func (e *executor) waitForPayloads(ctx context.Context, replica *replication.Replica, nodeID uint64) (uint64, error) {
	before := replica.GetDescriptor()
	if err := e.store.GetPayloadServer().WaitForMember(ctx, before, nodeID); err != nil {
		return 0, err
	}
	// A split may have raised the generation. The move continues with the left half.
	after := replica.GetDescriptor()
	if after.FindReplica(nodeID).GetReplicaId() != before.FindReplica(nodeID).GetReplicaId() {
		return 0, replication.ErrDescriptorChanged
	}
	return after.Generation, nil
}

func getCatchUpTimeout(sizeBytes int64) time.Duration {
	return baseCatchUpTimeout + time.Duration(sizeBytes/minCopyBytesPerSecond)*time.Second
}

// waitForCatchUp returns once the member on nodeID has every entry that was
// committed one poll earlier. A member that keeps up under load satisfies that.
func waitForCatchUp(ctx context.Context, replica *replication.Replica, nodeID uint64, timeout time.Duration) error {
	startTime := time.Now()
	lastLiveTime := startTime
	requiredIndex := replica.GetStatus().CommitIndex
	for {
		status := replica.GetStatus()
		index := slices.IndexFunc(status.Members, func(member replication.MemberStatus) bool { return member.Replica.NodeId == nodeID })
		if index < 0 {
			return replication.ErrNotLeader
		}
		member := status.Members[index]
		if member.IsLive {
			lastLiveTime = time.Now()
		}
		switch {
		case member.IsLive && member.MatchIndex >= requiredIndex:
			return nil
		case time.Since(lastLiveTime) > unresponsiveLearnerTimeout:
			return fmt.Errorf("node %016x does not answer", nodeID)
		case time.Since(startTime) > timeout:
			return fmt.Errorf("node %016x has log index %d of %d after %v", nodeID, member.MatchIndex, status.CommitIndex, timeout)
		case !clock.Sleep(ctx, catchUpPollInterval):
			return ctx.Err()
		}
		requiredIndex = status.CommitIndex
	}
}
