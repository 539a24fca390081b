package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxMeasuredPartCount keeps a retention report within callTimeout.
const maxMeasuredPartCount = 20_000

// ErrPartsRetained reports a node without replicas whose disk may have the last intact copy or fragment of a chunk.
var ErrPartsRetained = errors.New("do not erase the node")

// DecommissionWithoutLoss is Decommission, but returns nil only once no chunk needs the disk of node.
// A move completes without a part that cannot be restored just then, and the former member retains that part.
func (o *Operator) DecommissionWithoutLoss(ctx context.Context, node *wire.NodeRecord) error {
	if err := o.Decommission(ctx, node); err != nil {
		return err
	}
	return o.waitForRetentions(ctx, node)
}

func (o *Operator) waitForRetentions(ctx context.Context, node *wire.NodeRecord) error {
	var last *wire.NodeAssessment
	minRetainedBytes, minUsedBytes, progressTime := uint64(math.MaxUint64), uint64(math.MaxUint64), time.Now()
	err := o.waitForNode(ctx, node, func(assessment *wire.NodeAssessment) (string, error) {
		if last = assessment; assessment.StartId == 0 {
			return "", nil
		}
		retainedBytes, err := o.fetchRetainedBytes(ctx, assessment.Node)
		var progress string
		switch {
		case err != nil:
			progress = fmt.Sprintf("waiting for the node to report its copies and fragments (%v)", err)
		case retainedBytes == 0:
			return "", nil
		default:
			progress = fmt.Sprintf("waiting for other nodes to store at least %s of copies and fragments", humanize.IBytes(retainedBytes))
			// Above maxMeasuredPartCount, only the used bytes show the progress.
			if usedBytes := assessment.Node.UsedBytes; retainedBytes < minRetainedBytes || usedBytes+minProgressBytes <= minUsedBytes {
				minRetainedBytes, minUsedBytes, progressTime = min(minRetainedBytes, retainedBytes), min(minUsedBytes, usedBytes), time.Now()
			}
		}
		if time.Since(progressTime) >= stallTimeout {
			return "", fmt.Errorf("%w: no progress for %v while %s; keep it running, solve the problems that 'nereid status' reports, and repeat the command",
				ErrPartsRetained, stallTimeout, progress)
		}
		return progress, nil
	})
	switch {
	case err != nil || last.StartId != 0:
		return err
	case last.Successor.GetMode().GetValue() == wire.NodeMode_DECOMMISSIONED: // The node has given up its store.
		return o.waitForRetentions(ctx, last.Successor)
	case last.Successor != nil || gossip.IsDeclaredLost(last.Node): // The node cannot start again.
		return nil
	}
	if err := o.checkChunksReadable(ctx); err != nil {
		// Neither fsck nor FindNode considers a stopped node that is decommissioned.
		return errors.Join(err, o.setMode(context.WithoutCancel(ctx), last, wire.NodeMode_SERVING))
	}
	return nil
}

// fetchRetainedBytes returns a lower bound, which is 0 only if node retains nothing.
func (o *Operator) fetchRetainedBytes(ctx context.Context, node *wire.NodeRecord) (uint64, error) {
	report := &wire.PeerReport{}
	err := o.CallWithTimeout(ctx, node.Address, methodGetRetentionReport, &wire.NodeRequest{NodeId: node.NodeId}, report)
	return report.PayloadBytes, err
}

// checkChunksReadable replaces the report of a node that does not answer, and that may thus retain a part of any chunk.
func (o *Operator) checkChunksReadable(ctx context.Context) error {
	observation, err := monitor.Observe(ctx, o.Client, o.addresses)
	if err != nil {
		return fmt.Errorf("count the unreadable chunks: %w", err)
	}
	if chunks := observation.Chunks; chunks.UnreadableCount > 0 || chunks.UncountedRangeCount > 0 {
		return fmt.Errorf("%w: it does not answer, and its disk may be needed for %s; the decommission is canceled: start the node, and repeat the command",
			ErrPartsRetained, monitor.DescribeChunks(chunks))
	}
	return nil
}

// handleGetRetentionReport also counts the parts that have a key, because the deletion of a replica may not have ended.
// The node itself ends each retention once a voter stores the part, or its key is deleted.
func (s *service) handleGetRetentionReport(_ context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if request.NodeId != s.NodeID {
		return nil, nil, fmt.Errorf("a request for node %016x reached node %016x", request.NodeId, s.NodeID)
	}
	heldBytes, err := s.MeasureHeldBytes(maxMeasuredPartCount)
	return &wire.PeerReport{NodeId: s.NodeID, PayloadBytes: heldBytes}, nil, err
}
