package kvserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// loadLogs precedes the start of the host, whose retention must know of the records.
func (s *Store) loadLogs(config *replication.Config, isFirstStart bool) (err error) {
	s.logs, err = recordlog.Open(recordlog.Config{
		Engine:            s.engine,
		IsCopy:            config.RequiresAllPeers,
		IsFirstStart:      isFirstStart,
		PrepareSync:       func() func() error { return s.host.PrepareSync() },
		GetAvailableBytes: func() int64 { return int64(s.payloads.GetUsage().GetRowBytes()) },
	})
	config.MoveOldRecords = s.logs.MoveOldRecords
	return err
}

func (s *Store) serveLogs(server *rpc.Server) {
	rpc.HandleBatches(server, logclient.MethodAppendLogs, s.handleAppendLogs)
	rpc.Handle(server, logclient.MethodReadLogTails, s.handleReadLogTails)
	rpc.Handle(server, logclient.MethodFenceLog, s.handleFenceLog)
	rpc.Handle(server, kvclient.MethodDescribeReplicas, s.handleDescribeReplicas)
	s.startTask(s.catchUpLogs)
	s.startTask(s.runLogSweeps)
}

func validateLogKeyRequest(group uint64, request *wire.LogKeyRequest) error {
	if group < wire.FirstDataGroup || request.AnchorGroup >= wire.FirstDataGroup {
		return fmt.Errorf("the group %#x of a log must be a data group, and its anchor_group %#x must not", group, request.AnchorGroup)
	}
	return validateID(request.DelegationId)
}

func (r *rangeServer) serveLogKey(ctx context.Context, group uint64, request *wire.LogKeyRequest) (log *wire.LogDescriptor, err error) {
	if request.Action != wire.LogKeyRequest_FIND {
		result, err := r.proposeCommand(ctx, &wire.Command{Group: group, Body: &wire.Command_LogKey{LogKey: request}})
		if err != nil {
			return nil, err
		}
		return result.Log, nil
	}
	err = r.replica.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
		if !descriptor.ContainsGroup(group) {
			return statemachine.ErrOutOfBounds
		}
		if log = r.FindLog(wire.LogKey{Group: group, DelegationID: request.DelegationId.GetKey()}).GetLog().CloneVT(); log != nil {
			log.NodeIds = slices.DeleteFunc(log.NodeIds, func(nodeID uint64) bool { return descriptor.FindReplica(nodeID) == nil })
		}
		return nil
	})
	return log, err
}

// beginMemberRequest begins a request that this node answers without a leader. It must be followed by s.tasks.EndTask unless it fails.
func (s *Store) beginMemberRequest(nodeID uint64) error {
	if nodeID != s.nodeID {
		return fmt.Errorf("the request for node %016x reached node %016x", nodeID, s.nodeID)
	}
	select {
	case <-s.host.DiskConfirmed():
	default:
		return fmt.Errorf("the peers of node %016x have not confirmed its disk yet", nodeID)
	}
	if !s.tasks.BeginTask() {
		return errClosed
	}
	return nil
}

// localLogKey is what the local replica of a log's group, which may be stale, knows of its key.
type localLogKey struct {
	isOpen, isClosed, isMoving bool
}

// admitLog gives log a row in s.logs if its key is applied here.
func (s *Store) admitLog(log *wire.LogDescriptor) (key localLogKey) {
	replica := s.host.FindReplica(log.GetGroup())
	if replica == nil {
		return key
	}
	r := getRangeServer(replica)
	// A replica that cannot be read knows nothing.
	_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
		if !descriptor.ContainsGroup(log.GetGroup()) {
			return nil
		}
		if row := r.FindLog(log.GetKey()); row != nil {
			key.isOpen, key.isMoving = true, !descriptor.AcceptsLogs()
			s.admitLogRow(row)
			return nil
		}
		outcome, err := r.GetOutcome(log.GetGroup(), cmp.Or(log.GetDelegationId(), &wire.RequestID{}))
		key.isClosed = err == nil && outcome.Status != wire.Outcome_IN_PROGRESS
		return err
	})
	return key
}

// admitLogRow requires the read lock of the replica that has row.
func (s *Store) admitLogRow(row *wire.LockRow) {
	if slices.Contains(row.Log.NodeIds, s.nodeID) {
		s.clock.observeTimestamp(row.Timestamp)
		s.logs.AdmitLog(row.Log)
	}
}

func (k localLogKey) completeReply(reply *wire.LogReply) {
	if reply.IsReturnRequested = k.isMoving; k.isClosed {
		reply.Status = wire.LogReply_CLOSED
	}
}

func (s *Store) handleReadLogTails(_ context.Context, request *wire.ReadLogsRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := s.beginMemberRequest(request.NodeId); err != nil {
		return nil, nil, err
	}
	defer s.tasks.EndTask()
	keys := make([]localLogKey, len(request.Logs))
	for index, log := range request.Logs {
		keys[index] = s.admitLog(log)
	}
	replies, err := s.logs.ReadTails(request.Logs)
	for index, reply := range replies {
		keys[index].completeReply(reply)
	}
	return &wire.ReadLogsResponse{Replies: replies}, nil, err
}

func (s *Store) handleFenceLog(_ context.Context, request *wire.ReadLogsRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if len(request.Logs) != 1 {
		return nil, nil, fmt.Errorf("%w: a fence names %d logs, expected 1", errInvalidRequest, len(request.Logs))
	}
	if err := s.beginMemberRequest(request.NodeId); err != nil {
		return nil, nil, err
	}
	defer s.tasks.EndTask()
	key := s.admitLog(request.Logs[0])
	reply, err := s.logs.FenceLog(request.Logs[0].GetKey(), request.AfterSequence)
	if err != nil {
		return nil, nil, err
	}
	key.completeReply(reply)
	return &wire.ReadLogsResponse{Replies: []*wire.LogReply{reply}}, nil, nil
}
