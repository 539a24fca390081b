package kvserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

var errTimeUnknown = errors.New("node has not yet compared its clock with that of a peer")

// admitTimestamps raises the clock to the timestamp that the sender of request has observed.
// It refuses a request that would store a timestamp above the limit, and lowers that of any other.
func (s *Store) admitTimestamps(ctx context.Context, request *wire.RangeRequest) error {
	if timestamp, isStored := getStoredTimestamp(request); !isStored {
		request.ObservedTimestamp = min(request.ObservedTimestamp, s.clock.getRequestLimit())
	} else if timestamp > s.clock.getRequestLimit() {
		s.fetchClock(ctx)
		if limit := s.clock.getRequestLimit(); timestamp > limit {
			return fmt.Errorf("timestamp %d of the request is ahead of the cluster's, and the limit is %d", timestamp, limit)
		}
	}
	s.clock.observeTimestamp(request.ObservedTimestamp)
	return nil
}

// getStoredTimestamp returns the highest timestamp of request that can reach a clock or the
// state of a range. isStored is false for a request that makes no log entry of its own.
func getStoredTimestamp(request *wire.RangeRequest) (timestamp int64, isStored bool) {
	switch body := request.Body.(type) {
	case *wire.RangeRequest_Transaction:
		checkpoint, grant := wire.FindCheckpoint(body.Transaction.Operations), wire.FindGrant(body.Transaction.Operations)
		timestamp = max(body.Transaction.Id.GetTimestamp(), checkpoint.GetVersionTimestamp(), checkpoint.GetDelegationId().GetTimestamp(), grant.GetID().GetTimestamp())
	case *wire.RangeRequest_Settle:
		timestamp = body.Settle.Id.Timestamp
	case *wire.RangeRequest_Heartbeat:
		timestamp = body.Heartbeat.Id.Timestamp
	case *wire.RangeRequest_Hold:
		timestamp = body.Hold.ReadTimestamp
	case *wire.RangeRequest_Prepare:
		timestamp = max(body.Prepare.AttemptId.Timestamp, body.Prepare.RequestId.Timestamp)
	case *wire.RangeRequest_Resolve:
		timestamp = max(body.Resolve.AttemptId.Timestamp, body.Resolve.CommitTimestamp)
	case *wire.RangeRequest_LogKey:
		timestamp = body.LogKey.DelegationId.Timestamp
	default:
		return 0, false
	}
	return max(timestamp, request.ObservedTimestamp), true
}

// fetchClock raises the clock to the clock of a random node. A client may have its timestamp
// from a node that is ahead, and that shares no range with this one or with its peers.
func (s *Store) fetchClock(ctx context.Context) {
	// The node's own requests carry the timestamps of the records that it revokes, which an earlier version did not limit.
	s.clock.observeTimestamp(s.router.GetObservedTimestamp())
	done := s.clock.fetches.DoChan("", func() (any, error) {
		response, err := s.router.FetchClock(s.lifetime)
		s.clock.observeOffset(response.GetTimestampOffset())
		s.clock.observeTimestamp(response.GetTimestamp())
		return nil, err
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Load implements replication.StateMachine.
func (r *rangeServer) Load(descriptor *wire.RangeDescriptor, state []byte) error {
	defer r.observeState()
	r.applyTimeline.Reset()
	return r.Machine.Load(descriptor, state)
}

// Apply implements replication.StateMachine.
func (r *rangeServer) Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, command []byte) (any, error) {
	defer r.observeState()
	return r.Machine.Apply(batch, descriptor, command)
}

// observeState makes the next command's timestamp offset cover the range's timestamp, and the next ScanMarks
// read the range. It needs the replica's lock.
func (r *rangeServer) observeState() {
	r.markScans.changeCount.Add(1)
	r.store.clock.observeOffset(r.GetState().TimestampOffset)
	r.store.clock.observeTimestamp(r.GetState().Timestamp)
	r.applyTimeline.RecordApply(r.GetState().Timestamp, r.store.clock.source.ReadMonotonic())
}
