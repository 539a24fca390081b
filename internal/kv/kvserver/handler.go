package kvserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

var (
	errClosed         = errors.New("node is stopping")
	errNoReplica      = errors.New("node has no replica of the range")
	errInvalidRequest = errors.New("request is malformed")
	errBytesMissing   = errors.New("no payload holds the requested bytes")
)

// errorCodes maps each cause to its code. Any other error is UNAVAILABLE.
var errorCodes = []struct {
	cause error
	code  wire.RangeError_Code
}{
	{errNoReplica, wire.RangeError_MISROUTED},
	{replication.ErrNotLeader, wire.RangeError_MISROUTED},
	{statemachine.ErrOutOfBounds, wire.RangeError_MISROUTED},
	{errInvalidRequest, wire.RangeError_INVALID_REQUEST},
	{statemachine.ErrPayloadRefused, wire.RangeError_INVALID_REQUEST},
	{statemachine.ErrNotHeld, wire.RangeError_SNAPSHOT_EXPIRED},
	{statemachine.ErrNamedSnapshotDeleted, wire.RangeError_NAMED_SNAPSHOT_DELETED},
	{statemachine.ErrNamedSnapshotDamaged, wire.RangeError_NAMED_SNAPSHOT_DAMAGED},
	{errStateLost, wire.RangeError_STATE_LOST},
	{errBytesMissing, wire.RangeError_BYTES_MISSING},
	{payload.ErrNoSpace, wire.RangeError_NO_SPACE},
}

func (s *Store) handleRequest(ctx context.Context, request *wire.RangeRequest) (rpc.Message, *buffer.Buffer, error) {
	if !s.tasks.BeginTask() {
		return nil, nil, errClosed
	}
	defer s.tasks.EndTask()
	trace := &slowlog.Trace{}
	trace.Begin(ctx)
	ctx = trace
	labelReaderRequest(ctx, request)
	response := &wire.RangeResponse{}
	responseAttachment, err := s.serveRequest(ctx, request, response)
	if request.UnreachableNodeId != 0 && errors.Is(err, replication.ErrNotLeader) {
		response, responseAttachment, err = s.forwardRequest(ctx, request)
	}
	if trace.IsSlow() && request.GetWatch() == nil {
		s.slowLog.Write(trace, "kind", request.GetKindName(), "group", fmt.Sprintf("%#x", request.Group), "error", err)
	}
	if err != nil {
		response = &wire.RangeResponse{Error: s.encodeError(request.Group, err)}
	}
	timestamp, offset := s.clock.readTimestamp()
	response.Timestamp, response.TimestampOffset = max(response.Timestamp, timestamp), max(response.TimestampOffset, offset)
	return response, responseAttachment, nil
}

func (s *Store) serveRequest(ctx context.Context, request *wire.RangeRequest, response *wire.RangeResponse) (*buffer.Buffer, error) {
	if err := cmp.Or(validateRequest(request), wire.CheckKnown(request)); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	if request.Body == nil {
		if !s.clock.wall.IsKnown() {
			return nil, errTimeUnknown
		}
		return nil, nil
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	if read := request.GetRead(); read.GetProxyHop() == wire.ReadRequest_TO_PROXY {
		return nil, s.serveAsProxy(ctx, read, response)
	}
	group := request.Group
	replica := s.host.FindReplica(group)
	if replica == nil {
		return nil, errNoReplica
	}
	if err := s.admitTimestamps(ctx, request); err != nil {
		return nil, err
	}
	r := getRangeServer(replica)
	if err := r.checkObservedCommand(ctx, request); err != nil {
		return nil, err
	}
	if err := r.admitReaderKeys(request); err != nil {
		return nil, err
	}
	defer func() { response.LastCommand = r.describeLastCommand() }()
	defer r.load.recordRequest(request, response)
	response.IsLocalityBusy = s.busyLocalities.containsGroup(group)
	var err error
	switch body := request.Body.(type) {
	case *wire.RangeRequest_Transaction:
		response.Outcome, err = r.serveTransaction(ctx, body.Transaction)
		if response.Outcome.GetStatus() == wire.Outcome_COMMITTED {
			r.reservations.releaseAfterCommit(body.Transaction)
			s.busyLocalities.observeCommit(body.Transaction)
			response.ReadResults = r.leaseAfterCommit(ctx, body.Transaction.Id, request.LeasedReads)
			response.PendingChanges = r.publishChanges(ctx, body.Transaction, response.Outcome)
		}
	case *wire.RangeRequest_Read:
		if body.Read.ProxyHop == wire.ReadRequest_FROM_PROXY {
			response.ReadResults, err = r.readForProxy(ctx, body.Read)
		} else if response.ReadResults, err = r.readKeys(ctx, body.Read); err == nil {
			s.labelHotKeys(body.Read, response.ReadResults)
			r.followReference(ctx, body.Read, response.ReadResults)
		}
	case *wire.RangeRequest_ReadBytes:
		return r.readBytes(ctx, group, body.ReadBytes, response)
	case *wire.RangeRequest_Watch:
		err = r.watchKey(ctx, group, body.Watch)
	case *wire.RangeRequest_Settle:
		if response.Outcome, err = r.settleRequest(ctx, group, body.Settle); err == nil {
			response.Outcome, err = r.completeOutcome(ctx, group, body.Settle.Id, response.Outcome)
		}
	case *wire.RangeRequest_Heartbeat:
		response.Outcome, err = r.proposeForOutcome(ctx, &wire.Command{Group: group, Body: &wire.Command_Heartbeat{Heartbeat: body.Heartbeat.Id}})
	case *wire.RangeRequest_Reserve:
		err = r.changeReservation(ctx, group, body.Reserve)
	case *wire.RangeRequest_Hold:
		response.Outcome, response.LastGroup, err = r.changeHold(ctx, group, body.Hold)
	case *wire.RangeRequest_Prepare:
		response.Outcome, err = r.prepareGroup(ctx, group, body.Prepare)
	case *wire.RangeRequest_Resolve:
		response.Outcome, err = r.resolveLock(ctx, group, body.Resolve)
	case *wire.RangeRequest_LogKey:
		response.Log, err = r.serveLogKey(ctx, group, body.LogKey)
	case *wire.RangeRequest_Usage:
		response.Usage, err = r.reportUsage(ctx, group, body.Usage)
	case *wire.RangeRequest_Checksum:
		response.Checksum, response.LastGroup, err = r.computeChecksum(ctx, group, body.Checksum)
	}
	return nil, err
}

func (s *Store) encodeError(group uint64, err error) *wire.RangeError {
	encoded := &wire.RangeError{Message: err.Error()}
	for _, mapping := range errorCodes {
		if errors.Is(err, mapping.cause) {
			encoded.Code = mapping.code
			break
		}
	}
	if replica := s.host.FindReplica(group); replica != nil {
		encoded.Route = replica.GetRoute()
	}
	return encoded
}
