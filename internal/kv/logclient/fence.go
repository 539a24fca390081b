package logclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// fenceGracePeriod is how long a fence waits for two intact nodes, before it accepts restarted ones and reads the key.
	fenceGracePeriod = 100 * time.Millisecond
	// stalledNodeTimeout is how long a node may stay connected without an answer, before it counts as down.
	stalledNodeTimeout = 5 * time.Second
)

// fenceEvent is the answer of the node nodeID, or if nodeID is 0, a read of the log's key.
type fenceEvent struct {
	nodeID uint64
	reply  *wire.LogReply
	// current is nil if the key is deleted.
	current *wire.LogDescriptor
	err     error
}

// FenceLog durably fences a quorum of the nodes of log, and returns the longest run of records from
// afterSequence+1 that they hold. That includes every record that a quorum has synced or ever will.
// A closed log has no records. It fails with ErrLogTruncated or ErrUnavailable.
func (c *Client) FenceLog(ctx context.Context, log *wire.LogDescriptor, afterSequence uint64) ([]*wire.LogRecord, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, c.kv.GetTimeout())
	defer cancel()
	ctx, responseProgress := rpc.WithProgress(ctx)
	defer clock.BeginQueueWait(ctx, responseProgress.GetLastTime)()
	events := make(chan fenceEvent)
	report := func(event fenceEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	for _, nodeID := range log.NodeIds {
		go func() {
			for failureCount := 0; ; failureCount++ {
				reply, err := c.fenceNode(ctx, nodeID, log, afterSequence)
				if report(fenceEvent{nodeID: nodeID, reply: reply, err: err}); err == nil || !clock.Sleep(ctx, retryBackoff.GetDelay(failureCount)) {
					return
				}
			}
		}()
	}
	go func() {
		for clock.Sleep(ctx, fenceGracePeriod) {
			current, err := c.FindLog(ctx, log)
			report(fenceEvent{current: current, err: err})
		}
	}()

	fence := fenceProgress{memberIDs: log.NodeIds, replies: map[uint64]*wire.LogReply{}, hasFailed: map[uint64]bool{}}
	var lastError error
	for gracePeriodEnd, stallEnd := time.After(fenceGracePeriod), time.After(stalledNodeTimeout); !fence.isComplete(); {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("fence the log of group %#x: %w: %w", log.AnchorGroup, kvclient.ErrUnavailable, errors.Join(ctx.Err(), lastError))
		case <-gracePeriodEnd:
			fence.isGracePeriodOver = true
		case <-stallEnd:
			for _, nodeID := range log.NodeIds {
				fence.hasFailed[nodeID] = true
			}
		case event := <-events:
			switch {
			case event.err != nil:
				lastError = event.err
				fence.hasFailed[event.nodeID] = true
			case event.nodeID == 0 && event.current == nil, event.reply.GetStatus() == wire.LogReply_CLOSED:
				return nil, nil
			case event.nodeID == 0:
				fence.memberIDs = event.current.NodeIds
			case event.reply.TruncatedSequence > afterSequence:
				return nil, fmt.Errorf("%w at record %d, above %d", ErrLogTruncated, event.reply.TruncatedSequence, afterSequence)
			default:
				fence.addReply(event.nodeID, event.reply)
			}
		}
	}
	return fence.records, nil
}

// fenceProgress collects the replies to one fence.
type fenceProgress struct {
	// memberIDs are the nodes of the log that are still members of its range.
	memberIDs         []uint64
	isGracePeriodOver bool
	replies           map[uint64]*wire.LogReply
	// hasFailed holds the nodes to which a call has failed, as it does when the failure detector gives up.
	hasFailed map[uint64]bool
	records   []*wire.LogRecord
}

func (f *fenceProgress) addReply(nodeID uint64, reply *wire.LogReply) {
	if f.replies[nodeID] = reply; len(reply.Records) > len(f.records) {
		f.records = reply.Records
	}
}

// isComplete requires a quorum of disks that have lost nothing, or else every disk that remains.
// Members are missing only after an administrator has recovered the range without them.
func (f *fenceProgress) isComplete() bool {
	// A restarted disk may have been rolled back unnoticed, so it stands in only for a node that is down, and not for a slow one.
	acceptedCount, acceptedIntegrity := 0, wire.LogIntegrity_INTACT
	if f.isGracePeriodOver && !slices.ContainsFunc(f.memberIDs, func(nodeID uint64) bool { return f.replies[nodeID] == nil && !f.hasFailed[nodeID] }) {
		acceptedIntegrity = wire.LogIntegrity_RESTARTED
	}
	for _, reply := range f.replies {
		if reply.Integrity <= acceptedIntegrity {
			acceptedCount++
		}
	}
	return acceptedCount >= wire.LogQuorum || !slices.ContainsFunc(f.memberIDs, func(nodeID uint64) bool { return f.replies[nodeID] == nil })
}

// fenceNode returns a reply that is CLOSED, or FENCED with verified records.
func (c *Client) fenceNode(ctx context.Context, nodeID uint64, log *wire.LogDescriptor, afterSequence uint64) (*wire.LogReply, error) {
	replies, err := c.readLogs(ctx, MethodFenceLog, &wire.ReadLogsRequest{NodeId: nodeID, Logs: []*wire.LogDescriptor{log}, AfterSequence: afterSequence})
	if err != nil {
		return nil, err
	}
	reply := replies[0]
	if reply.Status != wire.LogReply_FENCED && reply.Status != wire.LogReply_CLOSED {
		return nil, fmt.Errorf("node %016x has not applied the key of the log", nodeID)
	}
	for index, record := range reply.Records {
		if record.Sequence != max(afterSequence, reply.TruncatedSequence)+1+uint64(index) || wire.ComputeChecksum(record.Data) != record.Checksum {
			return nil, fmt.Errorf("record %d of node %016x is out of order or has a wrong checksum", record.Sequence, nodeID)
		}
	}
	return reply, nil
}

// readLogs calls the node of request once, and returns a reply for each of its logs.
func (c *Client) readLogs(ctx context.Context, method rpc.Method, request *wire.ReadLogsRequest) ([]*wire.LogReply, error) {
	if !c.router.IsReachable(request.NodeId) {
		if err := c.router.RefreshRoute(ctx, request.Logs[0].Group); err != nil {
			return nil, err
		}
	}
	address, isKnown := c.router.GetAddress(request.NodeId)
	if !isKnown {
		return nil, fmt.Errorf("the address of node %016x is unknown", request.NodeId)
	}
	response := &wire.ReadLogsResponse{}
	if _, err := c.router.RPC.Call(ctx, address, method, request, response, nil); err != nil {
		if ctx.Err() == nil {
			c.router.RefreshRouteInBackground(request.Logs[0].Group) // Another node may have taken the address.
		}
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	if len(response.Replies) != len(request.Logs) {
		return nil, fmt.Errorf("node %s sent %d replies for %d logs", address, len(response.Replies), len(request.Logs))
	}
	return response.Replies, nil
}
