package logclient

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// No call to a node starts while it has maxLogCallCount in flight, or maxLogFlightBytes
	// of data in them. Records that wait share the next call.
	maxLogCallCount   = 32
	maxLogFlightBytes = 4 << 20
	// maxLogCallBytes limits the data of a call.
	maxLogCallBytes = wire.MaxLogRecordBytes
	// Up to maxDirectCallBytes, the writing goroutine encrypts and sends the copies itself, in less time than another takes to wake.
	maxDirectCallBytes = 64 << 10
	// latencyWeight is the inverse of the share of one call in the average latency.
	latencyWeight = 16
)

// logTransport joins the records of all logs of a client into calls to their nodes.
type logTransport struct {
	client *Client
	// credits is separate from that of the client's payloads, so that a record does not queue behind them.
	credits *flowcontrol.Sender

	// mutex guards the remaining fields and every logNode, logMember and Writer. No data is copied under it.
	mutex sync.Mutex
	nodes map[uint64]*logNode
	// writersByGroup holds the writers that have not failed, by the group of their log.
	writersByGroup map[uint64][]*Writer
	shared         sharedGroup
	// refreshTime is when the routes of the candidates for a log were last requested.
	refreshTime time.Time
	// pendingBytes is the sum over the writers. It was last at least busyPendingBytes at busyTime.
	pendingBytes int
	busyTime     time.Time
}

// logNode is what a client knows of one node of its logs.
type logNode struct {
	id uint64
	// queue holds the members with unsent records. It holds no data, so a paused node costs only its calls.
	queue                  []*logMember
	callCount, flightBytes int
	coalescer              callCoalescer
	// keepalives holds the members for the next call without records, of which one at a time is in flight.
	keepalives       []*logMember
	hasKeepaliveCall bool
	// activeCount is the number of this client's logs of which the node is a member, but not the spare.
	activeCount int
	// progressTime is when a call last ended or began as the only one, or the queue for credits advanced.
	progressTime time.Time
	// latency is an average over the calls. It, logCount and avoidsLogs were current at reportTime.
	latency    time.Duration
	logCount   int
	avoidsLogs bool
	reportTime time.Time
	// peakLatency is the longest call of the last peakLifetime, which ended at peakTime.
	peakLatency time.Duration
	peakTime    time.Time
	// faultTime is when the node last refused a record, or was far slower than the others of a range.
	faultTime time.Time
}

// getLatency includes the age of the calls in flight. It returns 0 if nothing is known.
func (n *logNode) getLatency(now time.Time) time.Duration {
	if n.callCount > 0 {
		return max(n.latency, now.Sub(n.progressTime))
	}
	return n.latency
}

func (t *logTransport) getNodeLocked(nodeID uint64) *logNode {
	if t.nodes[nodeID] == nil {
		t.nodes[nodeID] = &logNode{id: nodeID}
	}
	return t.nodes[nodeID]
}

// logCall is one AppendLogsRequest. members is parallel to its appends.
type logCall struct {
	node      *logNode
	members   []*logMember
	request   wire.AppendLogsRequest
	response  wire.AppendLogsResponse
	data      [][]byte
	dataBytes int
	// hasOmittedRecord reports a record that did not fit. A larger call would need a buffer of twice the capacity.
	hasOmittedRecord bool
	startTime        time.Time
}

func (c *logCall) isFull() bool {
	return c.hasOmittedRecord || c.getChargedBytes() >= maxLogCallBytes
}

func (c *logCall) getChargedBytes() int {
	return c.dataBytes + len(c.data)*wire.LogRecordOverheadBytes
}

func (c *logCall) addRecords(member *logMember) {
	records := member.listUnsentRecords()
	if len(records) == 0 {
		return
	}
	request := &wire.LogAppend{Log: member.writer.log, TruncatedSequence: member.writer.truncatedSequence, PreviouslySentSequence: member.writer.sentSequence}
	for ; len(records) > 0 && !c.isFull(); records = records[1:] {
		record := records[0]
		if c.hasOmittedRecord = c.dataBytes+len(record.data) > maxLogCallBytes; c.hasOmittedRecord {
			break
		}
		request.Headers, request.DataLengths = append(request.Headers, record.header), append(request.DataLengths, uint32(len(record.data)))
		c.data, c.dataBytes, member.sentSequence = append(c.data, record.data), c.dataBytes+len(record.data), record.header.Sequence
	}
	member.writer.sentSequence = max(member.writer.sentSequence, member.sentSequence)
	member.writer.borrowedSpans = append(member.writer.borrowedSpans, getSequenceSpan(request))
	c.members, c.request.Appends = append(c.members, member), append(c.request.Appends, request)
}

// takeCall returns the next call to node, or nil if nothing is queued, no call is free, or the call is delayed.
func (t *logTransport) takeCall(node *logNode) *logCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(node.queue) == 0 || node.callCount >= maxLogCallCount || node.flightBytes >= maxLogFlightBytes || t.client.router.Lifetime.Err() != nil {
		return nil
	}
	now := time.Now()
	if t.delayCallLocked(node, now) {
		return nil
	}
	call := &logCall{node: node, request: wire.AppendLogsRequest{NodeId: node.id}, startTime: now}
	for len(node.queue) > 0 && !call.isFull() {
		member := node.queue[0]
		node.queue[0], node.queue, member.isQueued = nil, node.queue[1:], false
		call.addRecords(member)
		member.enqueueLocked()
	}
	if len(call.members) == 0 {
		return nil
	}
	node.flightBytes += call.dataBytes
	if node.callCount++; node.callCount == 1 {
		node.progressTime = call.startTime
	}
	return call
}

// sendQueued starts as many calls to node as it can. It does not wait for the network.
func (t *logTransport) sendQueued(node *logNode) {
	router := t.client.router
	for call := t.takeCall(node); call != nil; call = t.takeCall(node) {
		address, isKnown := router.GetAddress(node.id)
		if !isKnown {
			router.RefreshRouteInBackground(call.members[0].writer.log.Group)
		}
		if !router.IsReachable(node.id) {
			t.finishCall(call, rpc.ErrNotSent)
			continue
		}
		var transfer *flowcontrol.Transfer
		if call.dataBytes <= maxDirectCallBytes {
			transfer = t.credits.TryAcquire(address, call.getChargedBytes())
		}
		if transfer != nil {
			t.startCall(address, call, transfer)
			continue
		}
		router.StartBackground(func() {
			t.startCallAfterCredit(address, call)
			t.sendQueued(node)
		})
	}
}

// startCallAfterCredit waits until the node of call has granted a credit for it.
func (t *logTransport) startCallAfterCredit(address string, call *logCall) {
	transfer, err := t.credits.Acquire(t.client.router.Lifetime, flowcontrol.Request{
		Address: address, Class: rpc.ClassRecord, ByteCount: call.getChargedBytes(), MaxProgressInterval: stalledNodeTimeout / 2,
		OnProgress: func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			call.node.progressTime = time.Now()
		},
	})
	if err != nil {
		t.finishCall(call, err)
		return
	}
	t.startCall(address, call, transfer)
}

// startCall lets the reader of the connection finish call, so that only the reply that completes a quorum wakes a goroutine.
func (t *logTransport) startCall(address string, call *logCall, transfer *flowcontrol.Transfer) {
	attachment := buffer.Allocate(call.dataBytes)
	defer attachment.Release()
	content := attachment.Bytes()[:0]
	for _, data := range call.data {
		content = append(content, data...)
	}
	call.request.Claim = transfer.Claim
	finishTransfer := func(err error) {
		if err == nil {
			transfer.Finish(call.response.Receipt)
		} else {
			transfer.Finish(nil)
		}
		t.finishCall(call, err)
	}
	if err := t.client.router.RPC.StartCall(address, MethodAppendLogs, &call.request, &call.response, attachment, func(err error) {
		finishTransfer(err)
		t.sendQueued(call.node)
	}); err != nil {
		finishTransfer(err)
	}
}

func (t *logTransport) finishCall(call *logCall, err error) {
	node, response, now := call.node, &call.response, time.Now()
	isAnswered := err == nil && len(response.Replies) == len(call.members)
	if isAnswered {
		t.client.kv.ObserveTimestamp(response.Timestamp)
	} else if remote, isRemote := errors.AsType[*rpc.RemoteError](err); isRemote {
		t.client.router.Logger.Debug("a node refused log records", "error", remote)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node.callCount, node.flightBytes, node.progressTime = node.callCount-1, node.flightBytes-call.dataBytes, now
	if isAnswered {
		latency := now.Sub(call.startTime)
		if node.latency += (latency - node.latency) / latencyWeight; latency >= node.getPeakLatency(now) {
			node.peakLatency, node.peakTime = latency, now
		}
		node.logCount, node.avoidsLogs, node.reportTime = int(response.LogCount), response.AvoidsLogs, now
	}
	for index, member := range call.members {
		spanIndex := slices.Index(member.writer.borrowedSpans, getSequenceSpan(call.request.Appends[index]))
		member.writer.borrowedSpans = slices.Delete(member.writer.borrowedSpans, spanIndex, spanIndex+1)
		var reply *wire.LogReply
		if isAnswered {
			reply, member.hasRecentRecord = response.Replies[index], true
		}
		member.observeReplyLocked(reply)
	}
}
