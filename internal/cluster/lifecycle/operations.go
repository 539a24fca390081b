package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/dustin/go-humanize/english"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrRefused reports an operation that would cost a range its majority or its third replica.
var ErrRefused = errors.New("refused")

// Drain returns once node can stop without delaying a call. After a failure, the node has its previous mode.
func (o *Operator) Drain(ctx context.Context, node *wire.NodeRecord) error {
	assessment, err := o.assessNode(ctx, node)
	if err != nil {
		return err
	}
	return o.drainAssessedNode(ctx, assessment)
}

func (o *Operator) drainAssessedNode(ctx context.Context, initial *wire.NodeAssessment) error {
	previousMode := initial.Node.Mode.GetValue()
	switch {
	case initial.StartId == 0:
		return errors.New("the node does not answer; start it, or decommission it if it is lost for good")
	case previousMode == wire.NodeMode_DECOMMISSIONED:
		return errors.New("the node is decommissioned; resume it first")
	}
	if err := checkMajorities(initial); err != nil {
		return err
	}
	err := o.setMode(ctx, initial, wire.NodeMode_DRAINED)
	if err == nil {
		err = o.waitForNode(ctx, initial.Node, getDrainProgress)
	}
	if err != nil {
		return errors.Join(err, o.setMode(context.WithoutCancel(ctx), initial, previousMode))
	}
	return nil
}

func checkMajorities(assessment *wire.NodeAssessment) error {
	if assessment.EndangeredRangeCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d ranges would have no majority; first start or resume %s",
		ErrRefused, assessment.EndangeredRangeCount, strings.Join(assessment.AbsentAddresses, ", "))
}

func getDrainProgress(assessment *wire.NodeAssessment) (progress string, err error) {
	switch {
	case assessment.LeaderCount > 0:
		progress = fmt.Sprintf("transferring the leadership of %s", english.Plural(int(assessment.LeaderCount), "range", ""))
	case assessment.LearnerCount > 0: // A move that has already seen the node serve may yet make it a voter.
		progress = fmt.Sprintf("waiting for the copies of %s to the node to end", english.Plural(int(assessment.LearnerCount), "range", ""))
	case assessment.UnsettledRangeCount > 0:
		progress = fmt.Sprintf("waiting for the other replicas of %s to catch up", english.Plural(int(assessment.UnsettledRangeCount), "range", ""))
	}
	return progress, checkMajorities(assessment)
}

// Resume ends a drain or cancels a decommission. It returns once node answers and has caught up.
func (o *Operator) Resume(ctx context.Context, node *wire.NodeRecord) error {
	assessment, err := o.assessNode(ctx, node)
	if err != nil {
		return err
	}
	if err := o.setMode(ctx, assessment, wire.NodeMode_SERVING); err != nil {
		return err
	}
	return o.waitForNode(ctx, node, getResumeProgress)
}

func getResumeProgress(assessment *wire.NodeAssessment) (progress string, err error) {
	switch {
	case assessment.StartId == 0:
		progress = "waiting for the node to answer"
	case !assessment.IsVoting:
		progress = "waiting for the node's peers to confirm that its data directory is current"
	case assessment.LeaderlessRangeCount > 0:
		progress = fmt.Sprintf("waiting for a leader in %d of %d ranges", assessment.LeaderlessRangeCount, assessment.ReplicaCount)
	case assessment.LaggingRangeCount > 0:
		progress = fmt.Sprintf("waiting for the node to catch up in %d of %d ranges", assessment.LaggingRangeCount, assessment.ReplicaCount)
	}
	return progress, nil
}

// Restart drains node, restarts it and resumes it. A node that does not return stays drained.
func (o *Operator) Restart(ctx context.Context, node *wire.NodeRecord) error {
	initial, err := o.assessNode(ctx, node)
	if err != nil {
		return err
	}
	if err := o.drainAssessedNode(ctx, initial); err != nil {
		return err
	}
	err = o.waitForNode(ctx, node, func(assessment *wire.NodeAssessment) (string, error) {
		switch assessment.StartId {
		case initial.StartId:
			// The node may stop before it responds. The next assessment shows whether the request arrived.
			_ = o.CallWithTimeout(ctx, assessment.Node.Address, methodRestart, &wire.RestartNodeRequest{StartId: initial.StartId}, nil)
		case 0:
		default:
			return "", nil
		}
		return "waiting for the node to restart", nil
	})
	if err != nil {
		return fmt.Errorf("%w; the node stays drained: read its log, start it and resume it", err)
	}
	return o.Resume(ctx, node)
}

// Decommission returns once node, which may be down, has no replica. The cluster continues the work if ctx ends.
func (o *Operator) Decommission(ctx context.Context, node *wire.NodeRecord) error {
	var initial *wire.NodeAssessment
	err := o.waitForNode(ctx, node, func(assessment *wire.NodeAssessment) (string, error) {
		initial = assessment
		return o.getConfirmationProgress(assessment), nil
	})
	if err != nil {
		return err
	}
	if initial.Node.Mode.GetValue() != wire.NodeMode_DECOMMISSIONED {
		if err := o.beginDecommission(ctx, initial); err != nil {
			return err
		}
	}
	var successor *wire.NodeRecord
	var stall stallDetector
	err = o.waitForNode(ctx, node, func(assessment *wire.NodeAssessment) (string, error) {
		if successor = assessment.Successor; assessment.ReplicaCount == 0 {
			return o.getConfirmationProgress(assessment), nil
		}
		return fmt.Sprintf("moving replicas: %d of %d remain", assessment.ReplicaCount, max(assessment.ReplicaCount, initial.ReplicaCount)), stall.checkProgress(assessment)
	})
	switch {
	case err != nil || successor == nil:
		return err
	case successor.Mode.GetValue() == wire.NodeMode_DECOMMISSIONED: // The node has given up its store meanwhile.
		return o.Decommission(ctx, successor)
	case initial.Successor == nil:
		return fmt.Errorf("node %016x holds no replica, but node %016x now serves at its address: decommission that one too before you remove the machine",
			node.NodeId, successor.NodeId)
	}
	return nil
}

// beginDecommission checks again after it has set the mode, so that at least one of two concurrent calls sees the other.
func (o *Operator) beginDecommission(ctx context.Context, initial *wire.NodeAssessment) error {
	if err := checkDecommission(initial); err != nil {
		return err
	}
	if err := o.setMode(ctx, initial, wire.NodeMode_DECOMMISSIONED); err != nil {
		return err
	}
	assessment, err := o.assessNode(context.WithoutCancel(ctx), initial.Node)
	if err != nil {
		return err
	}
	if err := checkDecommission(assessment); err != nil {
		return errors.Join(err, o.setMode(context.WithoutCancel(ctx), initial, initial.Node.Mode.GetValue()))
	}
	return nil
}

// getConfirmationProgress also selects another node for the next assessment, because this one may be isolated.
func (o *Operator) getConfirmationProgress(assessment *wire.NodeAssessment) string {
	if !assessment.IsAbsenceUnconfirmed {
		return ""
	}
	o.addresses = append(o.addresses[1:], o.addresses[0])
	return "waiting for the leader of every range to confirm that the node has no replica"
}

func checkDecommission(assessment *wire.NodeAssessment) error {
	switch {
	case assessment.UnavailableRangeCount > 0:
		return fmt.Errorf("%w: %d ranges have no majority, so their replicas cannot move; first start this node or %s",
			ErrRefused, assessment.UnavailableRangeCount, strings.Join(assessment.AbsentAddresses, ", "))
	case assessment.ServingNodeCount < capacity.ReplicaCount:
		return fmt.Errorf("%w: %d serving nodes would remain, and each range needs %d; first add, start or resume a node",
			ErrRefused, assessment.ServingNodeCount, capacity.ReplicaCount)
	case assessment.BlockingSnapshotCount > 0:
		return fmt.Errorf("%w: %s; first add a node or delete the snapshots", ErrRefused, describeBlockingSnapshots(assessment))
	case assessment.ShortageBytes > 0:
		return fmt.Errorf("%w: the node holds %s, and the other nodes would need %s more to store all files; first add a node or delete files",
			ErrRefused, humanize.IBytes(assessment.Node.UsedBytes), humanize.IBytes(assessment.ShortageBytes))
	}
	return nil
}
