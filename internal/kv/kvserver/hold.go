package kvserver

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// holdTimeout is the time without a renewal after which a leader releases a hold.
const holdTimeout = time.Minute

// changeHold applies request to the groups from firstGroup to lastGroup, which is the end of the range.
// The outcome of an acquisition gives the first timestamp at which they can be read.
func (r *rangeServer) changeHold(ctx context.Context, firstGroup uint64, request *wire.HoldRequest) (outcome *wire.Outcome, lastGroup uint64, err error) {
	result, err := r.proposeCommand(ctx, &wire.Command{Group: firstGroup, Body: &wire.Command_Hold{Hold: request}})
	if err != nil {
		return nil, 0, err
	}
	if request.Action == wire.HoldRequest_ACQUIRE {
		span := mvcc.Span{FirstGroup: firstGroup, LastGroup: min(request.LastGroup, result.LastGroup)}
		result.Outcome.Timestamp, err = r.waitForOlderLocks(ctx, span, result.Outcome.Timestamp)
	}
	return result.Outcome, result.LastGroup, err
}

func newReleaseCommand(group, holdID uint64) *wire.Command {
	return &wire.Command{Group: group, Body: &wire.Command_Hold{Hold: &wire.HoldRequest{Action: wire.HoldRequest_RELEASE, HoldId: holdID}}}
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
