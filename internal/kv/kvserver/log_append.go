package kvserver

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type appendCall = rpc.BatchedCall[wire.AppendLogsRequest]

// admittedAppends is an appendCall whose records are verified. keys is parallel to appends.
type admittedAppends struct {
	call     *appendCall
	appends  []recordlog.Append
	keys     []localLogKey
	response *wire.AppendLogsResponse
	// delivery is valid if the request has a claim.
	delivery flowcontrol.Delivery
}

// handleAppendLogs stores the records of all calls with one engine batch. The next sync covers them, whoever starts it.
func (s *Store) handleAppendLogs(calls []*appendCall) rpc.BatchCompletion {
	admittedCalls := make([]admittedAppends, 0, len(calls))
	appends := make([]recordlog.Append, 0, len(calls))
	for _, call := range calls {
		var admitted admittedAppends
		if admitted, call.Err = s.admitAppends(call); call.Err == nil {
			admittedCalls, appends = append(admittedCalls, admitted), append(appends, admitted.appends...)
		}
	}
	if len(admittedCalls) == 0 {
		return rpc.BatchCompletion{}
	}
	pending := s.logs.AppendRecords(appends, s.clock.getRequestLimit())
	return rpc.BatchCompletion{IsReady: pending.IsDurable, Complete: func() {
		replies, err := pending.WaitForReplies()
		for _, admitted := range admittedCalls {
			if admitted.call.Err = err; err == nil {
				admitted.response.Replies, replies = replies[:len(admitted.appends)], replies[len(admitted.appends):]
			}
			s.finishAppends(admitted)
		}
	}}
}

// admitAppends must be followed by finishAppends unless it fails.
func (s *Store) admitAppends(call *appendCall) (admittedAppends, error) {
	appends, err := recordlog.VerifyAppends(call.Request.Appends, call.Attachment.Bytes())
	if err != nil {
		return admittedAppends{}, fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	if err := s.checkServing(); err != nil {
		return admittedAppends{}, err
	}
	if err := s.beginMemberRequest(call.Request.NodeId); err != nil {
		return admittedAppends{}, err
	}
	admitted := admittedAppends{call: call, appends: appends, keys: make([]localLogKey, len(appends))}
	for index, logAppend := range appends {
		admitted.keys[index] = s.admitLog(logAppend.Log)
	}
	admitted.response = &wire.AppendLogsResponse{Timestamp: s.clock.getTimestamp(), LogCount: uint32(s.logs.CountLogs()), AvoidsLogs: s.host.AvoidsLeadership()}
	if call.Request.Claim != nil {
		admitted.delivery = s.GetPayloadServer().GetReceiver().BeginDelivery(call.Request.Claim)
	}
	return admitted, nil
}

func (s *Store) finishAppends(admitted admittedAppends) {
	defer s.tasks.EndTask()
	call := admitted.call
	if call.Request.Claim != nil {
		admitted.response.Receipt = admitted.delivery.Finish()
	}
	for index, reply := range admitted.response.Replies {
		admitted.keys[index].completeReply(reply)
		s.requestMetrics.recordAppend(call.ArrivalTime, call.Request.Appends[index], reply)
	}
	call.Response = admitted.response
}
