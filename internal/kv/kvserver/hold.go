package kvserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// holdTimeout is the time without a renewal after which a leader releases a hold.
	holdTimeout = time.Minute
	// From crowdedHoldCount holds on, a range gives shareable requests a common hold, which only ends by its timeout.
	// That is half of the limit for one read-only credential.
	crowdedHoldCount = 512
)

// errHoldExpiring makes the client repeat its request.
var errHoldExpiring = errors.New("the common hold of the group is expiring")

// changeHold applies request to the groups from firstGroup to lastGroup, which is the end of the range.
// The outcome of an acquisition gives the first timestamp at which they can be read.
func (r *rangeServer) changeHold(ctx context.Context, firstGroup uint64, request *wire.HoldRequest) (outcome *wire.Outcome, lastGroup uint64, err error) {
	result, err := r.proposeHoldChange(ctx, firstGroup, request)
	if err != nil {
		return nil, 0, err
	}
	if request.Action == wire.HoldRequest_ACQUIRE {
		span := mvcc.Span{FirstGroup: firstGroup, LastGroup: min(request.LastGroup, result.LastGroup)}
		result.Outcome.Timestamp, err = r.waitForOlderLocks(ctx, span, result.Outcome.Timestamp)
	}
	return result.Outcome, result.LastGroup, err
}

// proposeHoldChange applies request to its own hold, to the common hold that may replace it, or to both.
func (r *rangeServer) proposeHoldChange(ctx context.Context, group uint64, request *wire.HoldRequest) (*statemachine.Result, error) {
	commonID, isShareable := request.FindCommonHoldID(group)
	if !isShareable || request.Action == wire.HoldRequest_RELEASE {
		return r.proposeCommand(ctx, newHoldCommand(group, request))
	}
	holdIDs, err := r.listHoldIDs(ctx)
	if err != nil {
		return nil, err
	}
	switch hasOwnHold := slices.Contains(holdIDs, request.HoldId); {
	case slices.Contains(holdIDs, commonID):
		// Concurrent acquisitions with one ID can have got different holds, so a renewal needs both.
		if result, err := r.changeCommonHold(ctx, group, commonID, request); err != nil || !hasOwnHold {
			return result, err
		}
	case !hasOwnHold && request.Action == wire.HoldRequest_ACQUIRE:
		pendingCount := r.pendingHoldCount.Add(1)
		defer r.pendingHoldCount.Add(-1)
		if len(holdIDs)+int(pendingCount) > crowdedHoldCount {
			return r.changeCommonHold(ctx, group, commonID, request)
		}
	}
	return r.proposeCommand(ctx, newHoldCommand(group, request))
}

func (r *rangeServer) listHoldIDs(ctx context.Context) (holdIDs []uint64, err error) {
	err = r.replica.Read(ctx, func(*wire.RangeDescriptor) error {
		holdIDs = nil
		for _, hold := range r.GetState().Holds {
			holdIDs = append(holdIDs, hold.HoldId)
		}
		return nil
	})
	return holdIDs, err
}

// changeCommonHold applies request to the hold commonID. It fails with errHoldExpiring if a sweep had already found that hold abandoned.
func (r *rangeServer) changeCommonHold(ctx context.Context, group, commonID uint64, request *wire.HoldRequest) (*statemachine.Result, error) {
	request = request.CloneVT()
	request.HoldId = commonID
	result, err := r.proposeCommand(ctx, newHoldCommand(group, request))
	if errors.Is(err, statemachine.ErrNotHeld) {
		return nil, errHoldExpiring
	} else if err != nil {
		return nil, err
	}
	// The key outlasts the expiry, so one of the two tests in this order finds it.
	_, isExpiring := r.expiringHoldIDs.Load(commonID)
	holdIDs, err := r.listHoldIDs(ctx)
	if err == nil && (isExpiring || !slices.Contains(holdIDs, commonID)) {
		err = errHoldExpiring
	}
	return result, err
}

// planHoldExpiry runs under the replica's read lock, and returns the task that releases an abandoned hold.
func (r *rangeServer) planHoldExpiry(group, holdID uint64) sweepTask {
	r.expiringHoldIDs.Store(holdID, nil)
	return func(ctx context.Context) error {
		defer r.expiringHoldIDs.Delete(holdID)
		_, err := r.proposeCommand(ctx, newReleaseCommand(group, holdID))
		return err
	}
}

func newHoldCommand(group uint64, request *wire.HoldRequest) *wire.Command {
	return &wire.Command{Group: group, Body: &wire.Command_Hold{Hold: request}}
}

func newReleaseCommand(group, holdID uint64) *wire.Command {
	return newHoldCommand(group, &wire.HoldRequest{Action: wire.HoldRequest_RELEASE, HoldId: holdID})
}

// waitForOlderLocks returns the range's timestamp once the locks from before a hold are resolved,
// and its delegations revoked. It covers every write that was acknowledged before the hold, and every
// increment that was applied out of timestamp order.
func (r *rangeServer) waitForOlderLocks(ctx context.Context, span mvcc.Span, holdTimestamp int64) (int64, error) {
	return r.retryReadUntilUnlocked(ctx, func() (timestamp int64, conflict *statemachine.Lock, err error) {
		err = r.replica.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
			if !descriptor.ContainsGroup(span.LastGroup) {
				return statemachine.ErrOutOfBounds
			}
			timestamp, conflict = r.GetState().Timestamp, r.FindReadConflict(span, holdTimestamp)
			return r.checkDelegations(readSnapshotRequest{spans: []mvcc.Span{span}})
		})
		return timestamp, conflict, err
	})
}

// computeChecksum digests this replica's rows from firstGroup to lastGroup, as
// of request.Timestamp. Marks are not versioned, so it omits them.
func (r *rangeServer) computeChecksum(ctx context.Context, firstGroup uint64, request *wire.ChecksumRequest) (checksum uint32, lastGroup uint64, err error) {
	spans := []mvcc.Span{{FirstGroup: firstGroup, LastGroup: max(firstGroup, request.LastGroup)}}
	_, err = r.readSnapshot(ctx, readSnapshotRequest{spans: spans, timestamp: request.Timestamp, acceptsStale: true}, func(reader *mvcc.Reader) {
		for row := range reader.Scan(spans[0]) {
			row.Value.IsMarked = false
			// Generated marshaling cannot fail.
			encoded, _ := row.MarshalVT()
			checksum = wire.UpdateChecksum(checksum, encoded)
		}
	})
	return checksum, spans[0].LastGroup, err
}
