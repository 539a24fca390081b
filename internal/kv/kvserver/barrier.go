package kvserver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// barrier is one pause in which a node assigns no timestamp to a metadata command.
type barrier struct {
	attemptID int64
	// isEnded spares a proposal the lock of the channel ended.
	isEnded atomic.Bool
	ended   chan struct{}
}

// end reports whether the barrier has lasted until this call.
func (b *barrier) end() (wasActive bool) {
	if wasActive = b.isEnded.CompareAndSwap(false, true); wasActive {
		close(b.ended)
	}
	return wasActive
}

// barrierGate orders the timestamps of a node's metadata commands around that of a named snapshot.
type barrierGate struct {
	// last stays set after its end, so that a proposal detects a whole barrier between two loads.
	last atomic.Pointer[barrier]
}

// assignTimestamp sets the timestamp of command. For a metadata group, it waits for the end of a barrier.
func (g *barrierGate) assignTimestamp(ctx context.Context, clock *nodeClock, command *wire.Command) {
	isMetadata := wire.GetSpace(command.Group) == wire.SpaceMetadata
	for {
		last := g.last.Load()
		if isMetadata && last != nil && !last.isEnded.Load() {
			wait := slowlog.BeginStep()
			<-last.ended
			wait.End(ctx, "wait for the barrier of a snapshot")
		}
		timestamp, offset := clock.readTimestamp()
		command.Timestamp, command.TimestampOffset = timestamp+1, offset
		if !isMetadata {
			return
		}
		// The next barrier must cover this command even if the wall clock steps back.
		clock.observeTimestamp(max(timestamp, command.GetResolve().GetCommitTimestamp()))
		if g.last.Load() == last {
			return
		}
	}
}

func (g *barrierGate) beginBarrier(attemptID int64, timeout time.Duration) error {
	last, next := g.last.Load(), &barrier{attemptID: attemptID, ended: make(chan struct{})}
	if last != nil && last.attemptID >= attemptID || !g.last.CompareAndSwap(last, next) {
		return fmt.Errorf("the barrier of attempt %d or of a later one has already begun", attemptID)
	}
	time.AfterFunc(timeout, func() { next.end() })
	return nil
}

func (g *barrierGate) endBarrier(attemptID int64) error {
	if last := g.last.Load(); last == nil || last.attemptID != attemptID || !last.end() {
		return errors.New("the node had resumed before the end of the barrier")
	}
	return nil
}

func (s *Store) handleBarrier(ctx context.Context, request *wire.BarrierRequest, _ *buffer.Buffer) (_ rpc.Message, _ *buffer.Buffer, err error) {
	switch request.Action {
	case wire.BarrierRequest_PROBE:
	case wire.BarrierRequest_BEGIN:
		err = s.barriers.beginBarrier(request.AttemptId, time.Duration(request.TimeoutNanoseconds))
	case wire.BarrierRequest_END:
		s.clock.observeOffset(request.TimestampOffset)
		s.clock.observeTimestamp(request.Timestamp)
		err = s.barriers.endBarrier(request.AttemptId)
	case wire.BarrierRequest_TRANSFER_LEADERSHIPS:
		err = errors.Join(concurrent.Map(s.listLedMetadataRanges(), maxParallelSnapshotSteps, func(r *rangeServer) error { return r.transferToAnyVoter(ctx) })...)
	default:
		err = fmt.Errorf("%w: barrier action %d is unknown", errInvalidRequest, request.Action)
	}
	if err != nil {
		return nil, nil, err
	}
	timestamp, offset := s.clock.readTimestamp()
	return &wire.BarrierResponse{ProposerId: s.attempts.senderID, Timestamp: timestamp + 1, TimestampOffset: offset}, nil, nil
}

func (r *rangeServer) transferToAnyVoter(ctx context.Context) (err error) {
	replicas := r.replica.GetDescriptor().Replicas
	for _, index := range rand.Perm(len(replicas)) {
		if nodeID := replicas[index].NodeId; nodeID != r.store.nodeID && r.replica.IsLeader() {
			err = r.replica.TransferLeadership(ctx, nodeID)
		}
	}
	return err
}
