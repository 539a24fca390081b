package kvserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// errReplicaBehind reports a read at a timestamp that the replica's log has not reached.
var errReplicaBehind = errors.New("replica has not reached the timestamp")

// readSnapshotRequest describes the state that a read needs.
type readSnapshotRequest struct {
	// spans are trimmed in place to the range and to the hold.
	spans []mvcc.Span
	// timestamp is 0 for the latest state.
	timestamp int64
	// isNamed requires a named snapshot at timestamp, instead of a hold.
	isNamed bool
	// acceptsStale lets any replica answer without confirming leadership.
	acceptsStale bool
	// delegated is nil if every delegation of a header in spans must be revoked.
	delegated *delegatedReads
	// reads, if not empty, is all that the caller reads. Its function may then run twice, under the replica's read lock.
	reads []*wire.Read
}

// readSnapshot calls read on a state in which no transaction on the spans is
// prepared and unresolved, and returns the timestamp of that state.
func (r *rangeServer) readSnapshot(ctx context.Context, request readSnapshotRequest, read func(*mvcc.Reader)) (int64, error) {
	return r.retryReadUntilUnlocked(ctx, func() (int64, *statemachine.Lock, error) { return r.tryReadSnapshot(ctx, request, read) })
}

// retryReadUntilUnlocked waits for each lock that tryRead meets, and returns the timestamp of the call that meets none.
func (r *rangeServer) retryReadUntilUnlocked(ctx context.Context, tryRead func() (timestamp int64, conflict *statemachine.Lock, err error)) (int64, error) {
	waiter := lockWaiter{server: r}
	defer waiter.finish()
	for {
		timestamp, conflict, err := tryRead()
		mayRepeat, err := r.revokeConflicts(ctx, err, true)
		if mayRepeat {
			continue
		}
		if err != nil || conflict == nil {
			return timestamp, err
		}
		waiter.leaveOtherQueues(conflict.Group) // A scan must not delay the prepares of every group that it has passed.
		if err := waiter.waitForLock(ctx, conflict); err != nil {
			return 0, err
		}
	}
}

func (r *rangeServer) tryReadSnapshot(ctx context.Context, request readSnapshotRequest, read func(*mvcc.Reader)) (timestamp int64, conflict *statemachine.Lock, err error) {
	defer slowlog.BeginStep().End(ctx, "confirm leadership and read keys")
	var snapshot *engine.Snapshot
	closeSnapshot := func() {
		if snapshot != nil {
			// Closing a snapshot cannot fail.
			_ = snapshot.Close()
			snapshot = nil
		}
	}
	defer closeSnapshot()
	var reader *mvcc.Reader
	view := func(descriptor *wire.RangeDescriptor) (err error) {
		closeSnapshot()
		timestamp = cmp.Or(request.timestamp, r.GetState().Timestamp)
		switch conflict, err = r.checkSpans(descriptor, request); {
		case conflict != nil || err != nil:
		case request.timestamp != 0 || request.acceptsStale:
			snapshot = r.store.engine.NewSnapshot()
			reader = mvcc.NewReader(snapshot, request.timestamp)
		case r.hasCachedResults(request.reads):
			reader = r.GetCache().NewReader(r.store.engine)
			read(reader)
		default:
			snapshot = r.store.engine.NewSnapshot()
			reader = r.GetCache().NewReader(snapshot)
		}
		return err
	}
	if request.acceptsStale {
		err = r.replica.View(view)
	} else {
		err = r.replica.Read(ctx, view)
	}
	if err != nil || conflict != nil {
		return 0, conflict, err
	}
	if snapshot != nil {
		read(reader)
	}
	r.store.requestMetrics.readKeyCount.Add(uint64(reader.GetKeyCount()))
	return timestamp, nil, reader.Err()
}

// hasCachedResults reports whether reads take less time than a snapshot, which locks the engine and plans its compactions.
func (r *rangeServer) hasCachedResults(reads []*wire.Read) bool {
	const maxReadCount = 32
	needsEngine := func(read *wire.Read) bool {
		if scan := read.GetKeyHashScan(); scan != nil {
			return scan.KeyLimit > 0
		}
		registrationKey := read.GetSubscribe().GetRegistrationKey()
		return read.Selection != nil && read.GetSubscribe() == nil || !r.GetCache().HasValue(read.Group, read.Key) ||
			len(registrationKey) > 0 && !r.GetCache().HasValue(read.Group, registrationKey)
	}
	return 0 < len(reads) && len(reads) <= maxReadCount && !slices.ContainsFunc(reads, needsEngine)
}

// checkSpans runs under the replica's read lock.
func (r *rangeServer) checkSpans(descriptor *wire.RangeDescriptor, request readSnapshotRequest) (*statemachine.Lock, error) {
	if request.timestamp > r.GetState().Timestamp && !request.isNamed {
		return nil, errReplicaBehind
	}
	for index := range request.spans {
		span := &request.spans[index]
		if !descriptor.ContainsGroup(span.FirstGroup) {
			return nil, statemachine.ErrOutOfBounds
		}
		span.LastGroup = min(span.LastGroup, descriptor.LastGroup)
		if request.isNamed {
			if err := r.CheckNamedSnapshot(request.timestamp); err != nil {
				return nil, fmt.Errorf("group %#x: %w", span.FirstGroup, err)
			}
		} else if request.timestamp != 0 {
			lastGroup, isHeld := r.FindHeldGroups(span.FirstGroup, request.timestamp)
			if !isHeld {
				return nil, fmt.Errorf("group %#x at timestamp %d: %w", span.FirstGroup, request.timestamp, statemachine.ErrNotHeld)
			}
			span.LastGroup = min(span.LastGroup, lastGroup)
		}
		if lock := r.FindReadConflict(*span, cmp.Or(request.timestamp, math.MaxInt64)); lock != nil {
			return lock, nil
		}
	}
	return nil, r.checkDelegations(request)
}
