package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// connectTimeout bounds the wait for a handshake. The barrier then reports that node.
const connectTimeout = 2 * time.Second

// creation runs the attempts of one request.
type creation struct {
	nodes     Nodes
	logger    *slog.Logger
	requestID int64
	failures  barrierFailures
}

// runAttempt performs steps 2 to 6, and returns nil if the snapshot may become ready.
func (c *creation) runAttempt(ctx context.Context, attemptID int64, listing *wire.SnapshotListing) (cut, error) {
	acquired, err := c.nodes.runStep(ctx, &wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_ACQUIRE, AttemptId: attemptID, Listing: listing})
	if err != nil {
		return cut{}, fmt.Errorf("acquire the holds: %w", err)
	}
	chosen, err := c.runBarrier(ctx, attemptID, acquired)
	if err != nil {
		return cut{}, fmt.Errorf("pause the commits: %w", err)
	}
	persisted, err := c.nodes.runStep(ctx, &wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_PERSIST, AttemptId: attemptID, Timestamp: chosen.timestamp})
	if err != nil {
		return cut{}, fmt.Errorf("persist the timestamp: %w", err)
	}
	return chosen, chosen.checkProposers(persisted.ProposerIds)
}

func (c *creation) runBarrier(ctx context.Context, attemptID int64, acquired *stepResult) (cut, error) {
	timeout := c.failures.getBarrierTimeout()
	c.nodes.controlBarrier(ctx, acquired.leaderAddresses, &wire.BarrierRequest{Action: wire.BarrierRequest_CONNECT}, connectTimeout)
	begin := &wire.BarrierRequest{Action: wire.BarrierRequest_BEGIN, AttemptId: attemptID, TimeoutNanoseconds: int64(timeout)}
	result := c.nodes.controlBarrier(ctx, acquired.leaderAddresses, begin, timeout*3/4)
	chosen := chooseCut(acquired.Timestamp, result.responses)
	// After a failure, this only resumes the other nodes early.
	end := &wire.BarrierRequest{Action: wire.BarrierRequest_END, AttemptId: attemptID, Timestamp: chosen.timestamp, TimestampOffset: chosen.timestampOffset}
	if endResult := c.nodes.controlBarrier(ctx, acquired.leaderAddresses, end, 2*timeout); result.err == nil {
		result = endResult
	}
	if result.err != nil {
		c.transferLeaderships(ctx, c.failures.recordFailure(result.failedAddresses, len(c.nodes.ListLiveAddresses())))
	}
	return chosen, result.err
}

func (c *creation) transferLeaderships(ctx context.Context, slowAddresses []string) {
	if len(slowAddresses) > 0 {
		result := c.nodes.controlBarrier(ctx, slowAddresses, &wire.BarrierRequest{Action: wire.BarrierRequest_TRANSFER_LEADERSHIPS}, stepTimeout)
		c.logger.Info("asked the nodes that delay a snapshot to transfer their metadata ranges", "addresses", slowAddresses, "error", result.err)
	}
}
