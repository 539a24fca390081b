package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// connectTimeout bounds the wait for a handshake.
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
	chosen, barrier := c.runBarrier(ctx, attemptID, acquired)
	if barrier.err != nil {
		c.transferLeaderships(ctx, c.failures.recordFailure(barrier.failedAddresses, len(c.nodes.ListLiveAddresses())))
		return cut{}, fmt.Errorf("pause the commits: %w", barrier.err)
	}
	persisted, err := c.nodes.runStep(ctx, &wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_PERSIST, AttemptId: attemptID, Timestamp: chosen.timestamp})
	if err != nil {
		return cut{}, fmt.Errorf("persist the timestamp: %w", err)
	}
	return chosen, chosen.checkProposers(persisted.ProposerIds)
}

// runBarrier also returns the first failed request, or else the last.
func (c *creation) runBarrier(ctx context.Context, attemptID int64, acquired *stepResult) (cut, barrierResult) {
	addresses, timeout := acquired.leaderAddresses, c.failures.getBarrierTimeout()
	answerTimeout := timeout * 3 / 4
	// The first probe opens the connections. The second finds a slow node before any commit waits for it.
	probe := &wire.BarrierRequest{Action: wire.BarrierRequest_PROBE}
	c.nodes.controlBarrier(ctx, addresses, probe, connectTimeout)
	if probed := c.nodes.controlBarrier(ctx, addresses, probe, answerTimeout); probed.err != nil {
		return cut{}, probed
	}
	begin := &wire.BarrierRequest{Action: wire.BarrierRequest_BEGIN, AttemptId: attemptID, TimeoutNanoseconds: int64(timeout)}
	begun := c.nodes.controlBarrier(ctx, addresses, begin, answerTimeout)
	chosen := chooseCut(acquired.Timestamp, begun.responses)
	// After a failure, this only resumes the other nodes early.
	end := &wire.BarrierRequest{Action: wire.BarrierRequest_END, AttemptId: attemptID, Timestamp: chosen.timestamp, TimestampOffset: chosen.timestampOffset}
	ended := c.nodes.controlBarrier(ctx, addresses, end, 2*timeout)
	if begun.err != nil {
		return cut{}, begun
	}
	return chosen, ended
}

func (c *creation) transferLeaderships(ctx context.Context, slowAddresses []string) {
	if len(slowAddresses) > 0 {
		result := c.nodes.controlBarrier(ctx, slowAddresses, &wire.BarrierRequest{Action: wire.BarrierRequest_TRANSFER_LEADERSHIPS}, stepTimeout)
		c.logger.Info("asked the nodes that delay a snapshot to transfer their metadata ranges", "addresses", slowAddresses, "error", result.err)
	}
}
