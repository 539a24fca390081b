package replication

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// logFloorTimeout lets the peer with the longest log win an election. Afterwards
	// it is ignored, because it may be unable to reach a majority.
	logFloorTimeout = 3 * time.Second
	// logFloorPollInterval separates two requests to one peer, and two comparisons with the floors.
	logFloorPollInterval = 100 * time.Millisecond
)

var methodListPositions = rpc.Method{ID: 31, Name: "replication.ListPositions", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

// logFloors holds, by range ID, the end of the most current log that another voter had when this node started.
//
// Write counters miss two kinds of lost entry: a leader acknowledges a commit before
// its followers learn its counter, and a peer that crashes forgets the counters of
// its last counterWriteInterval. Another voter has such an entry, though. Until its
// own log reaches the floor, a replica therefore votes as if it had that voter's log.
type logFloors map[uint64]*wire.ReplicaPosition

func isBelowPosition(term, index uint64, position *wire.ReplicaPosition) bool {
	return cmp.Or(cmp.Compare(term, position.GetLastTerm()), cmp.Compare(index, position.GetLastIndex())) < 0
}

// logFloorTracker holds the logFloors of a node from its start until its logs have reached them.
type logFloorTracker struct {
	host *Host
	// floors is replaced as the peers answer. It is nil while no floor applies.
	floors atomic.Pointer[logFloors]
	// caughtUp is the channel of Host.LogsCaughtUp.
	caughtUp chan struct{}
}

func (t *logFloorTracker) raiseFloors(positions []*wire.ReplicaPosition) {
	// A merge has deleted the peer's logs of the former ranges. Their replicas wait for its snapshot instead.
	for _, position := range slices.Clone(positions) {
		for _, r := range t.host.replicas.listOverlapping(position.Range) {
			if former := r.GetDescriptor(); position.Range.ProvesMergeOf(former) && !position.LacksRows {
				positions = append(positions, &wire.ReplicaPosition{NodeId: position.NodeId, Range: former, LastTerm: math.MaxUint64})
			}
		}
	}
	for {
		previous, floors := t.floors.Load(), logFloors{}
		if previous != nil {
			maps.Copy(floors, *previous)
		}
		for _, position := range positions {
			if floor := floors[position.Range.GetRangeId()]; isBelowPosition(floor.GetLastTerm(), floor.GetLastIndex(), position) {
				floors[position.Range.GetRangeId()] = position
			}
		}
		if t.floors.CompareAndSwap(previous, &floors) {
			return
		}
	}
}

// handleListPositions lists the local voters of the ranges that have a member on the requested node.
// It answers while the replicas are stopped, because the peer's may be stopped too.
func (h *Host) handleListPositions(_ context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if !h.tasks.BeginTask() {
		return nil, nil, errHostNotRunning
	}
	defer h.tasks.EndTask()
	inventory := &wire.Inventory{NodeId: h.config.NodeID}
	for _, replica := range h.ListReplicas() {
		if descriptor := replica.GetDescriptor(); descriptor.FindReplica(request.NodeId) != nil && isVoter(descriptor.FindReplica(h.config.NodeID)) {
			inventory.Replicas = append(inventory.Replicas, replica.GetPosition())
		}
	}
	// A crash must not leave every log below a floor.
	return inventory, nil, h.config.Engine.Sync()
}

// FetchSharedPositions returns the voters on the node nodeID whose descriptors have a member on this node.
func (h *Host) FetchSharedPositions(ctx context.Context, nodeID uint64) ([]*wire.ReplicaPosition, error) {
	address, isKnown := h.config.ResolveAddress(nodeID)
	if !isKnown {
		return nil, fmt.Errorf("the address of node %016x is unknown", nodeID)
	}
	inventory := &wire.Inventory{}
	if _, err := h.config.Client.Call(ctx, address, methodListPositions, &wire.NodeRequest{NodeId: h.config.NodeID}, inventory, nil); err != nil {
		return nil, err
	}
	if inventory.NodeId != nodeID {
		return nil, fmt.Errorf("the node at %s is %016x, not %016x", address, inventory.NodeId, nodeID)
	}
	return inventory.Replicas, nil
}

// fetchPositions returns once p has reported its logs, or ctx has ended.
func (h *Host) fetchPositions(ctx context.Context, p *peer) {
	for !p.hasConfirmedDisk.Load() {
		if !clock.Sleep(ctx, confirmationPollInterval) {
			return
		}
	}
	for {
		if positions, err := h.FetchSharedPositions(ctx, p.nodeID); err == nil {
			h.logFloors.raiseFloors(positions)
			p.hasReportedPositions.Store(true)
			return
		}
		if !clock.Sleep(ctx, logFloorPollInterval) {
			return
		}
	}
}

// trackFloors collects the floors. It drops them once every replica has reached
// its own, or after logFloorTimeout unless Config.RequiresAllPeers.
func (t *logFloorTracker) trackFloors() {
	h := t.host
	ctx, cancel := context.WithTimeout(h.ctx, logFloorTimeout)
	defer cancel()
	if h.config.RequiresAllPeers {
		ctx = h.ctx
		select {
		case <-h.diskVerifier.confirmed: // waitForPeerConfirmation has collected them.
		case <-ctx.Done():
		}
	} else {
		var fetches sync.WaitGroup
		for _, p := range h.listPeers() {
			if p.sharesRanges() {
				fetches.Go(func() { h.fetchPositions(ctx, p) })
			}
		}
		fetches.Wait()
	}
	unreached := logFloors{}
	if floors := t.floors.Load(); floors != nil {
		maps.Copy(unreached, *floors)
	}
	isBelowFloor := func(r *Replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.isShutDown && r.findUnreachedFloor() != nil {
			return true
		}
		delete(unreached, r.rangeID)
		return false
	}
	for slices.ContainsFunc(h.ListReplicas(), isBelowFloor) {
		if !clock.Sleep(ctx, logFloorPollInterval) {
			break
		}
	}
	if h.ctx.Err() != nil {
		return
	}
	if h.config.RequiresAllPeers && len(unreached) > 0 {
		// The copy predates these replicas. They may never be created again, so nothing waits for them.
		t.floors.Store(&unreached)
	} else {
		t.floors.Store(nil)
	}
	close(t.caughtUp)
}

// LogsCaughtUp returns a channel that is closed once the initialized replicas vote by their own logs.
// With Config.RequiresAllPeers, these then have every entry that the node can have acknowledged before this start.
func (h *Host) LogsCaughtUp() <-chan struct{} {
	return h.logFloors.caughtUp
}

// findUnreachedFloor returns nil if the replica may vote by its own log. On an
// original disk, a floor binds only while the heartbeats of its node arrive.
func (r *Replica) findUnreachedFloor() *wire.ReplicaPosition {
	floors := r.host.logFloors.floors.Load()
	if floors == nil {
		return nil
	}
	floor, lastIndex := (*floors)[r.rangeID], r.log.GetLastIndex()
	lastTerm, _ := r.log.Term(lastIndex) // The last index always has a term.
	if !isBelowPosition(lastTerm, lastIndex, floor) || !r.host.config.RequiresAllPeers && r.host.getPeer(floor.NodeId).state.Load().IssuedGrantID == 0 {
		return nil
	}
	return floor
}

// isExcludedByFloor reports whether the log of the floor would make the replica refuse message.
func (r *Replica) isExcludedByFloor(message *wire.RaftMessage) bool {
	floor := r.findUnreachedFloor()
	switch getMessageType(message) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return isBelowPosition(message.LogTerm, message.Index, floor)
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow:
		return message.Term < floor.GetLastTerm()
	default:
		return false
	}
}
