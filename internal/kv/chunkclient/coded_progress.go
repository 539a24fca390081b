package chunkclient

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// probeDelay is how long after the majority has its fragments a write asks the other members whether their disks have stalled.
	probeDelay = 400 * time.Millisecond
	// minHedgeDelay is the least time after the majority at which a write may give up members that have not failed.
	minHedgeDelay = time.Second
	// leaderlessTimeout is how long a write waits for the key of a range without a known leader.
	leaderlessTimeout = time.Second
	// maxFailureDelay limits how long a write waits for a saturated member that seems to have failed.
	maxFailureDelay = 5 * time.Second
	// minRecoveryDuration separates two such periods.
	minRecoveryDuration = time.Second

	// pressureRefreshDelay precedes every timeout that depends on whether the saturation is widespread.
	pressureRefreshDelay = 600 * time.Millisecond

	// A hedge costs at most twice the bytes of a coded write, so one byte in hedgePeriod adds at most 4%.
	hedgePeriod = 50
	// maxHedgeBytes limits the hedges that a client saves up.
	maxHedgeBytes = 32 << 20
)

// hedgeBudget limits the bytes that a client writes again only because a member was late. It is safe for concurrent use.
// It begins empty, so the limit also holds for the sum over many short-lived clients.
type hedgeBudget struct {
	mutex     sync.Mutex
	byteCount int64
}

func (b *hedgeBudget) recordWrite(length int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.byteCount = min(b.byteCount+length/hedgePeriod, maxHedgeBytes)
}

func (b *hedgeBudget) takeBytes(length int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byteCount < length {
		return false
	}
	b.byteCount -= length
	return true
}

// codedProgress is the part of a payloadWrite that decides when a coded write gives up.
type codedProgress struct {
	// majorityTime is when more than half of the fragments were first stored, or zero.
	majorityTime time.Time
	// othersStoredTime is when all fragments but one were first stored, or zero.
	othersStoredTime time.Time
	// These bound the latest period in which some member has seemed to have failed.
	firstFailureTime, lastFailureTime time.Time
}

// checkCodedProgress returns the reason for which the payload should be stored elsewhere, or nil.
func (w *payloadWrite) checkCodedProgress(route *wire.Route) error {
	descriptor := route.Range
	if !descriptor.AcceptsPayload(w.operation.Group, w.reference) || !descriptor.HasWriteQuorum(func(*wire.ReplicaDescriptor) bool { return true }) {
		return fmt.Errorf("range %016x is sealed or lacks a member", descriptor.RangeId)
	}
	if err := w.checkLeader(route); err != nil {
		return err
	}
	var pendingMembers []*wire.ReplicaDescriptor
	storedCount := 0
	for _, member := range descriptor.Replicas {
		transfer := w.findTransfer(member)
		if transfer.isFinished() && transfer.isStaged {
			storedCount++
		}
		if member.IsRecipient() && (!transfer.hasStatus(wire.StorePayloadResponse_DURABLE) || transfer.response.Generation != descriptor.Generation) {
			pendingMembers = append(pendingMembers, member)
		}
	}
	if w.majorityTime.IsZero() && quorum.IsMajority(storedCount, len(w.parts)) {
		w.majorityTime = time.Now()
	}
	if time.Since(w.startTime) >= pressureRefreshDelay {
		w.client.refreshPressures()
	}
	if err := w.checkFailures(pendingMembers); err != nil {
		return err
	}
	if err := w.checkUnresponsiveMember(descriptor, pendingMembers); err != nil {
		return err
	}
	if w.majorityTime.IsZero() || time.Since(w.majorityTime) < probeDelay {
		return nil
	}
	if w.avoidsOutlier {
		if err := w.checkOutlier(descriptor); err != nil {
			return err
		}
	}
	return w.checkLateMembers(pendingMembers)
}

// checkLeader gives up a range without a leader. General overload causes elections, so hedgeBudget then applies for half of the call's timeout.
// If the leader has failed, checkFailures ends the wait earlier.
func (w *payloadWrite) checkLeader(route *wire.Route) error {
	isKeyPending, keyDuration := w.keyResult != nil && !w.isKeyCommitted, time.Since(w.keyTime)
	if w.client.leaderless.hasLeader(route) || !isKeyPending || keyDuration < leaderlessTimeout {
		return nil
	}
	if keyDuration < w.client.kv.GetTimeout()/2 && !w.admitRepetition() {
		return nil
	}
	return fmt.Errorf("range %016x has had no leader for %v", route.Range.RangeId, leaderlessTimeout)
}

// admitRepetition reports whether the payload may be sent again without proof of a failure. Under general overload, it charges hedgeBudget.
func (w *payloadWrite) admitRepetition() bool {
	return !w.client.router.Pressures.IsSaturationWidespread() || w.client.hedges.takeBytes(int64(w.reference.Length))
}

// checkFailures waits for a saturated member about as long as its queue takes, because overload makes a node seem down for moments.
func (w *payloadWrite) checkFailures(pendingMembers []*wire.ReplicaDescriptor) error {
	c, now := w.client, time.Now()
	for _, member := range pendingMembers {
		transfer, isOverloaded, isReachable := w.findTransfer(member), c.isPresumedOverloaded(member.NodeId), c.isReachable(member.NodeId)
		wasRefusedInSuspicion := transfer.hasFailed() && errors.Is(transfer.err, rpc.ErrNotSent) && errors.Is(transfer.err, rpc.ErrReceiveTimeout)
		if isReachable && (!transfer.hasFailed() || wasRefusedInSuspicion) {
			continue
		}
		if now.Sub(w.lastFailureTime) > minRecoveryDuration {
			w.firstFailureTime = now
		}
		switch w.lastFailureTime = now; {
		case transfer.hasFailed() && errors.Is(transfer.err, rpc.ErrNoListener): // Overload refuses no connection.
			return transfer.err
		case isOverloaded: // checkUnresponsiveMember gives the member up within hedgeBudget.
		case now.Sub(w.firstFailureTime) < min(c.kv.GetPressure(member.NodeId).GetQueueDelay(), maxFailureDelay):
		case !isReachable:
			return fmt.Errorf("node %016x is unreachable", member.NodeId)
		default:
			c.failingNodes.recordFault(member.NodeId)
			return transfer.err
		}
	}
	return nil
}

// checkLateMembers gives up a member whose disk has stalled, and hedges one that is late although it has no queue.
func (w *payloadWrite) checkLateMembers(pendingMembers []*wire.ReplicaDescriptor) error {
	c := w.client
	hedgeDelay := max(minHedgeDelay, 2*w.majorityTime.Sub(w.startTime))
	for _, member := range pendingMembers {
		transfer, pressure := w.findTransfer(member), c.kv.GetPressure(member.NodeId)
		switch {
		case transfer.isFinished():
		case pressure.GetIsStalled():
			return fmt.Errorf("the disk of node %016x has stalled", member.NodeId)
		case pressure.IsSaturated() && !transfer.hasCredit(): // The responses about its credit report on the node.
		case time.Since(w.majorityTime) >= hedgeDelay && !pressure.IsSaturated() && c.hedges.takeBytes(int64(w.reference.Length)):
			return fmt.Errorf("node %016x is more than %v late", member.NodeId, hedgeDelay)
		default:
			c.probePressure(member.NodeId)
		}
	}
	return nil
}
