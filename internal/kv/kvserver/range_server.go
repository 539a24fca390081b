package kvserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// rangeServer is the state machine of one replica, with the state that is not replicated.
type rangeServer struct {
	*statemachine.Machine
	store   *Store
	replica *replication.Replica

	waiters       waiterSet
	appends       *appendBatcher
	registry      *readlease.Registry
	applyTimeline readlease.ApplyTimeline
	availability  availabilityTracker
	reservations  reservationTable
	fairQueue     fairQueue
	load          loadMeter
	maintenance   maintenanceState
	markScans     markScanState
	// pendingHoldCount counts the acquisitions of new shareable holds that are in progress.
	pendingHoldCount atomic.Int64
	// expiringHoldIDs has a key for each hold from the planning of its expiry until that has been applied.
	expiringHoldIDs sync.Map
	// inlineBytes is limited by maxRangeInlineBytes.
	inlineBytes atomic.Int64
	// continuations has one proposer for each continuation, so that other commands alternate with its steps.
	continuations singleflight.Group
	// readerQuotas maps a read-only credential to its *readerQuota.
	readerQuotas sync.Map
	// isRemovingRegistrations keeps the removals from overlapping.
	isRemovingRegistrations atomic.Bool
}

func getRangeServer(replica *replication.Replica) *rangeServer {
	return replica.GetStateMachine().(*rangeServer)
}

// proposeCommand applies command once, after it has revoked the delegations that conflict with it.
// A lock conflict is part of the result.
func (r *rangeServer) proposeCommand(ctx context.Context, command *wire.Command) (*statemachine.Result, error) {
	for {
		result, err := r.tryCommand(ctx, command)
		if err == nil {
			r.startContinuations(result.Continuations)
		}
		// The holder or the log settles a delegation. No other client wants the file then.
		if mayRepeat, err := r.revokeConflicts(ctx, err, command.GetAbort() == nil); !mayRepeat {
			return result, err
		}
	}
}

func (r *rangeServer) tryCommand(ctx context.Context, command *wire.Command) (*statemachine.Result, error) {
	if keys, writerID := listWrittenKeys(command); len(keys) > 0 {
		defer r.store.leases.EndWrite(keys)
		recall := slowlog.BeginStep()
		err := r.store.leases.BeginWrite(ctx, writerID, keys)
		if spans := listWrittenSpans(command); err == nil && len(spans) > 0 {
			defer r.store.leases.EndSpanWrite(spans)
			err = r.store.leases.BeginSpanWrite(ctx, spans)
		}
		recall.End(ctx, "recall read leases")
		if err != nil {
			return nil, err
		}
		// An abandoned proposal may still apply, and no lease may be granted until it has.
		ctx = context.WithoutCancel(ctx)
	}
	r.store.barriers.assignTimestamp(ctx, r.store.clock, command)
	command.ProposerId = r.store.attempts.senderID
	command.CostLimit = CostLimit
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	defer slowlog.BeginStep().End(ctx, "replicate")
	applied, err := r.replica.Propose(ctx, encoded, isUrgent(command))
	if err != nil {
		return nil, err
	}
	result := applied.(*statemachine.Result)
	return result, result.Err
}

// proposeForOutcome applies a command that meets no lock.
func (r *rangeServer) proposeForOutcome(ctx context.Context, command *wire.Command) (*wire.Outcome, error) {
	result, err := r.proposeCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	return result.Outcome, nil
}

// proposeUntilUnlocked applies command, and waits for each lock that it meets.
// lockHolderID is the request that holds locks elsewhere meanwhile, if any.
func (r *rangeServer) proposeUntilUnlocked(
	ctx context.Context, command *wire.Command, lockHolderID *wire.RequestID,
) (*statemachine.Result, error) {
	waiter := lockWaiter{server: r, lockHolderID: lockHolderID, prepare: command.GetPrepare()}
	defer waiter.finish()
	for {
		if command.GetPrepare() != nil {
			if err := r.waiters.yieldToWaiters(ctx, command.Group, lockHolderID); err != nil {
				return nil, err
			}
		}
		result, err := r.proposeCommand(ctx, command)
		if err != nil || result.Conflict == nil {
			return result, err
		}
		if err := waiter.waitForLock(ctx, result.Conflict); err != nil {
			return nil, err
		}
	}
}

// isUrgent reports whether the followers have requests that wait for command, or count a duration from its apply.
func isUrgent(command *wire.Command) bool {
	operations := command.GetCommit().GetOperations()
	return command.GetLogKey() != nil || len(operations) > 0 && (operations[0].GetPut().GetPayload() != nil || isSuspension(operations[0]))
}

// AddReference implements mvcc.ReferenceCounter.
func (r *rangeServer) AddReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	age := time.Duration(r.store.clock.getTimestamp() - r.GetState().Timestamp)
	return r.store.payloadServer.AddKey(batch, r.replica.GetDescriptor(), holder, reference, age)
}

// RemoveReference implements mvcc.ReferenceCounter.
func (r *rangeServer) RemoveReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	return r.store.payloadServer.RemoveKey(batch, r.replica.GetDescriptor(), holder, reference)
}
