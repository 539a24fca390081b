package simulation

import (
	"fmt"
	"iter"
	"slices"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/delegation"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// rangeMachine is the part of a range's state machine that the checks read.
type rangeMachine interface {
	GetState() *wire.RangeState
	ListLogs() iter.Seq[*wire.LockRow]
	ListDelegations() iter.Seq[*wire.LockRow]
}

// visitRangeMachines calls visit for each readable replica of the running nodes, under its read lock.
func (s *simulation) visitRangeMachines(visit func(*wire.RangeDescriptor, rangeMachine)) {
	for index := range s.cluster.CountNodes() {
		nodeStore := s.cluster.GetStore(index)
		if nodeStore == nil {
			continue
		}
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
				visit(descriptor, replica.GetStateMachine().(rangeMachine))
				return nil
			})
		}
	}
}

// monitorDelegations requires during the fault phase that the nodes of each open log are members of its range.
// A fence does not wait for a node that has left, but a history would show that only after two more faults.
// It also runs checkSnapshotHolds.
func (s *simulation) monitorDelegations() {
	for clock.Sleep(s.faultPhase, retryInterval) && !s.t.Failed() {
		s.visitRangeMachines(func(descriptor *wire.RangeDescriptor, table rangeMachine) {
			s.checkSnapshotHolds(descriptor, table)
			for row := range table.ListLogs() {
				if slices.ContainsFunc(row.Log.NodeIds, func(nodeID uint64) bool { return descriptor.FindReplica(nodeID) == nil }) {
					s.reportViolation("log membership", "range %x has the members %v, and an open log on the nodes %d", descriptor.RangeId, descriptor.Replicas, row.Log.NodeIds)
				}
			}
		})
	}
}

// checkSnapshotHolds requires that no delegation was granted since the acquisition for a pending snapshot.
// A history would show that only if the barrier fell between a record and its checkpoint.
func (s *simulation) checkSnapshotHolds(descriptor *wire.RangeDescriptor, table rangeMachine) {
	for _, hold := range table.GetState().Holds {
		for row := range table.ListDelegations() {
			// Until the first checkpoint, VersionTimestamp is the timestamp of the grant.
			if hold.AttemptId != 0 && row.Delegation.CheckpointSequence == 0 && row.Delegation.VersionTimestamp > hold.SinceTimestamp {
				s.reportViolation("snapshots", "range %x granted a delegation of inode %#x after the acquisition of attempt %d", descriptor.RangeId, row.Group, hold.AttemptId)
			}
		}
	}
}

// checkDelegationsEnd requires that no delegation and no log outlasts the writes, even if its holder has crashed.
func (s *simulation) checkDelegationsEnd() {
	s.retryUntilSuccess("bounded logs", livenessTimeout, func() (err error) {
		for index := range s.cluster.CountNodes() {
			if nodeStore := s.cluster.GetStore(index); nodeStore != nil && nodeStore.CountLogs() > 0 {
				return fmt.Errorf("node%d still has %d logs", index, nodeStore.CountLogs())
			}
		}
		s.visitRangeMachines(func(_ *wire.RangeDescriptor, table rangeMachine) {
			for row := range table.ListDelegations() {
				err = fmt.Errorf("inode %#x still has a delegation", row.Group)
			}
		})
		return err
	})
}

// formatDelegationCounts sums over all clients, the clients that have crashed included.
func (s *simulation) formatDelegationCounts() string {
	var total delegation.Counts
	for _, fileSystem := range s.fileSystems {
		counts := fileSystem.GetDelegationCounts()
		total.Grants += counts.Grants
		total.Records += counts.Records
		total.Checkpoints += counts.Checkpoints
		total.Returns += counts.Returns
		total.Revocations += counts.Revocations
		total.LogChanges += counts.LogChanges
	}
	return fmt.Sprintf("grants=%d records=%d checkpoints=%d returns=%d revocations=%d logchanges=%d",
		total.Grants, total.Records, total.Checkpoints, total.Returns, total.Revocations, total.LogChanges)
}
