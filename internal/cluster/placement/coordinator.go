package placement

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// The coordinator polls the sizes and plans every baseInterval, plus
	// intervalPerRange for each range, which bounds its share of one core.
	baseInterval     = 2 * time.Second
	intervalPerRange = 100 * time.Microsecond
	// replanDivisor shortens that interval, without a poll, after an action has succeeded.
	replanDivisor = 20
	// retryDelay is how long a range gets no action after one has failed.
	retryDelay = 3 * time.Second
	// maxTransferBackoff bounds how long a node gets no leadership after transfers to it have kept failing.
	maxTransferBackoff = 2 * time.Minute
)

// CoordinatorConfig holds the dependencies of RunCoordinator.
type CoordinatorConfig struct {
	NodeID uint64
	Gossip *gossip.Cache
	Coding Coding
	Merges MergePolicy
	Client *rpc.Client
	Logger *slog.Logger
}

// coordinator is used by the goroutine of RunCoordinator alone. Its maps are indexed by range ID.
type coordinator struct {
	CoordinatorConfig
	sizeBytes       map[uint64]int64
	loads           loadTable
	runningActions  map[uint64]*wire.PlacementAction
	retryTimes      map[uint64]time.Time
	mergeCandidates *mergeCandidates
	interval        time.Duration
	nextPollTime    time.Time
	growthEndTime   time.Time
	results         chan actionResult
	tasks           sync.WaitGroup

	// transferBackoffs is indexed by target node ID. A plan counts each transfer as complete, so one that keeps
	// failing, as to a node with a skewed clock, would cause others that the next plan reverses.
	transferBackoffs map[uint64]transferBackoff

	// avoidsLeadership is indexed by node ID, and holds the answers to the last poll.
	avoidsLeadership map[uint64]bool

	// Every node keeps slowness and stragglers current, as of slownessTime, so that a new coordinator reverses no move.
	slowness     slownessTable
	stragglers   stragglerTable
	slownessTime time.Time
}

type transferBackoff struct {
	failureCount int
	endTime      time.Time
}

type actionResult struct {
	action *wire.PlacementAction
	err    error
}

// RunCoordinator plans and starts actions whenever this node is the live node
// with the lowest ID. It returns when ctx ends.
func RunCoordinator(ctx context.Context, config CoordinatorConfig) {
	c := &coordinator{
		CoordinatorConfig: config,
		mergeCandidates:   newMergeCandidates(config.Merges),
		sizeBytes:         map[uint64]int64{},
		loads:             loadTable{},
		avoidsLeadership:  map[uint64]bool{},
		runningActions:    map[uint64]*wire.PlacementAction{},
		retryTimes:        map[uint64]time.Time{},
		transferBackoffs:  map[uint64]transferBackoff{},
		slowness:          slownessTable{},
		stragglers:        stragglerTable{},
		slownessTime:      time.Now(),
		interval:          baseInterval,
		results:           make(chan actionResult),
	}
	defer c.tasks.Wait()
	// The first interval lets gossip fill its cache.
	planTime := time.Now().Add(c.interval)
	timer := time.NewTimer(c.interval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			c.runRound(ctx)
			planTime = time.Now().Add(c.interval)
			timer.Reset(c.interval)
		case result := <-c.results:
			c.recordResult(result)
			if replanTime := time.Now().Add(c.interval / replanDivisor); result.err == nil && replanTime.Before(planTime) {
				planTime = replanTime
				timer.Reset(c.interval / replanDivisor)
			}
		}
	}
}

func (c *coordinator) runRound(ctx context.Context) {
	clusterNodes := c.Gossip.ListNodes()
	c.slowness.recordPressure(clusterNodes, time.Since(c.slownessTime))
	c.stragglers.recordPressure(clusterNodes, time.Since(c.slownessTime))
	c.slownessTime = time.Now()
	firstLiveIndex := slices.IndexFunc(clusterNodes, func(clusterNode gossip.Node) bool { return clusterNode.Liveness == gossip.Live })
	if clusterNodes[firstLiveIndex].Record.NodeId != c.NodeID {
		return
	}
	if !time.Now().Before(c.nextPollTime) {
		c.forgetFormerRanges()
		c.pollLeaders(ctx, clusterNodes)
		c.nextPollTime = time.Now().Add(c.interval)
	}

	view := View{
		Nodes:             c.Gossip.ListNodes(),
		Routes:            c.Gossip.ListRoutes(),
		SizeBytes:         c.sizeBytes,
		Loads:             c.loads,
		Coding:            c.Coding,
		RunningActions:    c.runningActions,
		IsDeferred:        map[uint64]bool{},
		RefusesLeadership: maps.Clone(c.avoidsLeadership),
		StragglerIDs:      c.stragglers.listStragglers(),
		ShareReductions:   c.slowness.getShareReductions(),
	}
	if hasUnderfilledNode(view) {
		c.growthEndTime = time.Now().Add(growthDuration)
	}
	view.LacksSpaceForCopies = c.Gossip.GetSpace().LacksSpaceForCopies
	view.ToleratesNoise = time.Now().After(c.growthEndTime)
	maps.DeleteFunc(c.transferBackoffs, func(_ uint64, b transferBackoff) bool { return time.Since(b.endTime) > maxTransferBackoff })
	for nodeID, b := range c.transferBackoffs {
		view.RefusesLeadership[nodeID] = c.avoidsLeadership[nodeID] || time.Now().Before(b.endTime)
	}
	maps.DeleteFunc(c.retryTimes, func(_ uint64, retryTime time.Time) bool { return time.Now().After(retryTime) })
	for rangeID := range c.retryTimes {
		view.IsDeferred[rangeID] = true
	}
	c.interval = baseInterval + time.Duration(len(view.Routes))*intervalPerRange
	view.MergeBoundaries = c.mergeCandidates.selectBoundaries(view, time.Now())
	for _, assignment := range Plan(view) {
		rangeID := assignment.Action.Range.RangeId
		c.runningActions[rangeID] = assignment.Action
		timeout := getCatchUpTimeout(c.sizeBytes[rangeID]) + 2*stepTimeout
		c.tasks.Go(func() { c.runAction(ctx, assignment, timeout) })
	}
}

// pollLeaders keeps the last size and load of a range that no node reports, as after a change of its leader.
func (c *coordinator) pollLeaders(ctx context.Context, clusterNodes []gossip.Node) {
	for index, report := range fetchRangeReports(ctx, c.Client, clusterNodes) {
		maps.Copy(c.sizeBytes, report.GetSizeBytes())
		for rangeID, load := range report.GetLoads() {
			c.loads.recordLoad(rangeID, load)
		}
		c.avoidsLeadership[clusterNodes[index].Record.NodeId] = report.GetAvoidsLeadership()
	}
}

// forgetFormerRanges drops the reports of the ranges that a merge or a recovery has replaced.
func (c *coordinator) forgetFormerRanges() {
	hasRoute := map[uint64]bool{}
	for _, route := range c.Gossip.ListRoutes() {
		hasRoute[route.Range.RangeId] = true
	}
	maps.DeleteFunc(c.sizeBytes, func(rangeID uint64, _ int64) bool { return !hasRoute[rangeID] })
	maps.DeleteFunc(c.loads, func(rangeID uint64, _ *wire.RangeLoad) bool { return !hasRoute[rangeID] })
}

func (c *coordinator) runAction(ctx context.Context, assignment Assignment, timeout time.Duration) {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	address, _ := c.Gossip.ResolveAddress(assignment.LeaderNodeID)
	route, err := SendAction(callContext, c.Client, address, assignment.Action)
	if err == nil {
		// The next round must not plan from the old route, and gossip may be slower.
		c.Gossip.InsertRoute(route)
	}
	select {
	case c.results <- actionResult{action: assignment.Action, err: err}:
	case <-ctx.Done():
	}
}

func (c *coordinator) recordResult(result actionResult) {
	action := result.action
	delete(c.runningActions, action.Range.RangeId)
	logger := c.Logger.With("kind", action.Kind.String(), "range", fmt.Sprintf("%016x", action.Range.RangeId),
		"source", fmt.Sprintf("%016x", action.SourceNodeId), "target", fmt.Sprintf("%016x", action.TargetNodeId))
	if action.Kind == wire.PlacementAction_TRANSFER_LEADERSHIP {
		c.updateTransferBackoff(action.TargetNodeId, result.err)
	}
	if result.err != nil {
		c.mergeCandidates.restartDelays(action.Range)
		c.retryTimes[action.Range.RangeId] = time.Now().Add(retryDelay)
		logger.Info("placement action failed", "error", result.err)
		return
	}
	logger.Info("placement action succeeded")
}

// updateTransferBackoff doubles the backoff of nodeID once for all the transfers that fail together.
func (c *coordinator) updateTransferBackoff(nodeID uint64, transferError error) {
	if previous := c.transferBackoffs[nodeID]; transferError == nil {
		delete(c.transferBackoffs, nodeID)
	} else if time.Now().After(previous.endTime) {
		duration := backoff.Exponential{Initial: retryDelay, Max: maxTransferBackoff}.GetDelay(previous.failureCount)
		c.transferBackoffs[nodeID] = transferBackoff{previous.failureCount + 1, time.Now().Add(duration)}
	}
}
