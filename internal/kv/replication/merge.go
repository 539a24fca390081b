package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// freezeConfirmationTimeout bounds the time for which a slow member keeps the right range frozen.
	freezeConfirmationTimeout = 500 * time.Millisecond
	// mergePollInterval separates two attempts to resolve the merge of a frozen replica.
	mergePollInterval = 25 * time.Millisecond
)

var methodConfirmDescriptor = rpc.Method{ID: 27, Name: "replication.ConfirmDescriptor", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

// Merger performs the merges of one node. doc.go has the protocol and its invariants.
type Merger struct {
	host *Host
	// runningRangeIDs holds the right range of each call of MergeRanges.
	runningRangeIDs sync.Map
}

// GetMerger returns the merger of the node.
func (h *Host) GetMerger() *Merger {
	return &h.merger
}

// MergeRanges replaces the range that begins at boundary and its left neighbor with one new range.
// This node must lead both, and their members must be aligned. After an error, the merge is completed or aborted in the background.
func (m *Merger) MergeRanges(ctx context.Context, boundary uint64) error {
	leftReplica, rightReplica := m.host.FindReplica(boundary-1), m.host.FindReplica(boundary)
	if leftReplica == nil || rightReplica == nil {
		return ErrNotLeader
	}
	if _, isRunning := m.runningRangeIDs.LoadOrStore(rightReplica.rangeID, true); isRunning {
		return fmt.Errorf("range %x is already merging", rightReplica.rangeID)
	}
	defer m.runningRangeIDs.Delete(rightReplica.rangeID)
	left, leftErr := readMergeableDescriptor(ctx, leftReplica)
	right, rightErr := readMergeableDescriptor(ctx, rightReplica)
	if err := errors.Join(leftErr, rightErr); err != nil {
		return err
	}
	if !left.IsMergeableWith(right) || !left.IsAlignedWith(right) {
		return fmt.Errorf("a merge needs adjacent ranges of one kind on the same nodes, not {%v} and {%v}", left, right)
	}
	// Safety needs only the confirmation of the freeze. These find a member that would fail it, while both ranges still serve.
	if err := errors.Join(m.confirmDescriptor(ctx, left), m.confirmDescriptor(ctx, right)); err != nil {
		return err
	}
	frozen := cloneForChange(right)
	frozen.Merge = &wire.RangeMerge{LeftGeneration: left.Generation}
	if err := proposeDescriptor(ctx, rightReplica, frozen); err != nil {
		return err
	}
	if err := m.confirmDescriptor(ctx, frozen); err != nil {
		return err
	}
	final, successor := cloneForChange(left), left.CloneVT()
	successor.RangeId, successor.LastGroup, successor.Generation = randomid.GenerateSecure(idBitCount), right.LastGroup, max(final.Generation, frozen.Generation)+1
	final.Merge = &wire.RangeMerge{LeftGeneration: left.Generation, Successor: successor}
	if err := proposeDescriptor(ctx, leftReplica, final); err != nil {
		return err
	}
	m.host.logger.Debug("merged two ranges", "left_range_id", left.RangeId, "right_range_id", right.RangeId, "range_id", successor.RangeId)
	return nil
}

func readMergeableDescriptor(ctx context.Context, r *Replica) (current *wire.RangeDescriptor, err error) {
	err = r.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
		if current = descriptor; !descriptor.IsSettled() {
			return fmt.Errorf("%w: the members of range %x are changing", ErrDescriptorChanged, r.rangeID)
		}
		return r.stateMachine.CheckMerge()
	})
	return current, err
}

// proposeDescriptor commits next, which changes neither the bounds nor the members.
func proposeDescriptor(ctx context.Context, r *Replica, next *wire.RangeDescriptor) error {
	entry, err := raftlog.NewEntry(&wire.RaftEntryHeader{Range: next}, nil)
	if err == nil {
		_, err = r.propose(&proposal{ctx: ctx, entry: entry, descriptor: next})
	}
	return err
}

// confirmDescriptor returns nil once every member has durably applied descriptor, and has all its rows.
func (m *Merger) confirmDescriptor(ctx context.Context, descriptor *wire.RangeDescriptor) error {
	ctx, cancel := context.WithTimeout(ctx, freezeConfirmationTimeout)
	defer cancel()
	return errors.Join(concurrent.Map(descriptor.Replicas, len(descriptor.Replicas), func(member *wire.ReplicaDescriptor) error {
		request := &wire.ReplicaPosition{NodeId: member.NodeId, Range: descriptor}
		if err := m.host.callPeer(ctx, member.NodeId, methodConfirmDescriptor, request, nil); err != nil {
			return fmt.Errorf("node %x has not confirmed generation %d of range %x: %w", member.NodeId, descriptor.Generation, descriptor.RangeId, err)
		}
		return nil
	})...)
}

func (m *Merger) handleConfirmation(ctx context.Context, request *wire.ReplicaPosition, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	h, generation := m.host, request.Range.GetGeneration()
	if request.NodeId != h.config.NodeID || !h.isRunning() || !h.tasks.BeginTask() {
		return nil, nil, errHostNotRunning
	}
	defer h.tasks.EndTask()
	r, _ := h.replicas.find(request.Range.GetRangeId(), 0)
	if r == nil {
		return nil, nil, ErrReplicaRemoved
	}
	if err := r.lease.waitForLeadership(ctx, func(l *leadership) bool { return l.route.Range.GetGeneration() >= generation }); err != nil {
		return nil, nil, err
	}
	if r.LacksRows() || r.GetDescriptor().GetGeneration() != generation {
		return nil, nil, errors.New("the replica lacks rows, or has a later generation")
	}
	return nil, nil, h.SyncWrites()
}

// watchReplica works toward the end of the merge for as long as r has the descriptor frozen.
func (m *Merger) watchReplica(r *Replica, frozen *wire.RangeDescriptor) {
	h := m.host
	h.tasks.StartTask(func() {
		for clock.Sleep(h.ctx, mergePollInterval) && r.GetDescriptor() == frozen {
			switch _, isRemoved := h.replicas.find(r.rangeID, r.replicaID); {
			case isRemoved:
				return
			case !h.isRunning():
			case frozen.Merge.Successor != nil:
				r.scheduleRound() // Each round tries createSuccessor.
			default:
				if err := m.abortMerge(r, frozen); err != nil {
					h.logger.Debug("the abort of a merge will be retried", "range_id", r.rangeID, "error", err)
				}
			}
		}
	})
}

// abortMerge takes the steps of an abort for which this node has the leader. frozen is the descriptor of right.
func (m *Merger) abortMerge(right *Replica, frozen *wire.RangeDescriptor) error {
	h, leftGroup := m.host, frozen.FirstGroup-1
	isAborted := h.config.FindRoute != nil && provesAbort(h.config.FindRoute(leftGroup).GetRange(), frozen)
	if left := h.FindReplica(leftGroup); left != nil {
		_, isRunning := m.runningRangeIDs.Load(right.rangeID)
		if current := left.GetDescriptor(); left.IsLeader() && !isRunning && current.Generation == frozen.Merge.LeftGeneration {
			if err := proposeDescriptor(h.ctx, left, cloneForChange(current)); err != nil {
				return err
			}
		}
		isAborted = isAborted || provesAbort(left.GetDescriptor(), frozen)
	}
	if !isAborted || !right.IsLeader() {
		return nil
	}
	unfrozen := cloneForChange(frozen)
	unfrozen.Merge = nil
	if err := proposeDescriptor(h.ctx, right, unfrozen); err != nil {
		return err
	}
	h.logger.Debug("aborted a merge", "range_id", right.rangeID)
	return nil
}

// provesAbort reports whether left, which may be nil, shows that the group before frozen has passed the generation of the merge without it.
// A successor that has split again shows the same, but the right range then has no majority to unfreeze it (invariant 4).
func provesAbort(left, frozen *wire.RangeDescriptor) bool {
	return left.GetGeneration() > frozen.Merge.LeftGeneration && left.GetLastGroup() == frozen.FirstGroup-1 && left.GetMerge().GetSuccessor() == nil
}
