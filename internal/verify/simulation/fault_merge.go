package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// mergeDelay lets placement align and merge what the faults have split and moved.
const mergeDelay = 2 * time.Second

// injectMerges splits and merges ranges throughout the fault phase, so that the other faults meet every step of a merge.
func (f *faultInjector) injectMerges() {
	s := f.simulation
	for s.waitForBurst(6 * s.getCommitLatency()) {
		group := s.drawGroup()
		if leader, _ := s.cluster.FindLeader(group); leader != nil && drawBool(0.3) {
			f.mergeAtBoundary(drawElement(leader.GetDescriptor().FirstGroup, leader.GetDescriptor().LastGroup+1))
			continue
		}
		boundary := group + rand.Uint64N(2)
		if f.splitAtGroup(boundary); clock.Sleep(s.faultPhase, electionDelay+drawElement(0, drawDuration(time.Second))) && drawBool(0.9) {
			f.mergeAtBoundary(boundary)
		}
	}
}

func (f *faultInjector) mergeAtBoundary(boundary uint64) {
	s := f.simulation
	left, leftIndex := s.cluster.FindLeader(boundary - 1)
	right, rightIndex := s.cluster.FindLeader(boundary)
	if left == nil || right == nil || !left.GetDescriptor().IsMergeableWith(right.GetDescriptor()) {
		return
	}
	if leftIndex != rightIndex {
		f.sendAction(boundary, func(uint64) *wire.PlacementAction {
			return &wire.PlacementAction{Kind: wire.PlacementAction_TRANSFER_LEADERSHIP, TargetNodeId: left.GetRoute().LeaderNodeId}
		})
		clock.Sleep(s.faultPhase, electionDelay)
	}
	s.mergingReplica, _ = s.cluster.FindLeader(boundary)
	f.sendAction(boundary, func(uint64) *wire.PlacementAction { return &wire.PlacementAction{Kind: wire.PlacementAction_MERGE} })
	s.mergingReplica = nil
}

// waitForMerge delays most faults until shortly after the freeze of a range, if one comes soon. It returns false if the fault phase is over.
func (f *faultInjector) waitForMerge() bool {
	s := f.simulation
	if !s.scenario.MergesRanges || drawBool(0.25) {
		return true
	}
	ctx, cancel := context.WithTimeout(s.faultPhase, 3*time.Second)
	defer cancel()
	for clock.Sleep(ctx, s.getCommitLatency()) {
		if replica := s.mergingReplica; replica != nil && replica.GetDescriptor().IsFrozen() {
			break
		}
	}
	return clock.Sleep(s.faultPhase, rand.N(2*s.getCommitLatency()))
}

// checkMergesEnd requires that no replica stays frozen, and that none outlasts the merge of its range.
func (s *simulation) checkMergesEnd() {
	if !s.scenario.MergesRanges {
		return
	}
	s.retryUntilSuccess("liveness", repairTimeout, func() error {
		for index := range s.cluster.CountNodes() {
			running := s.findReadableNode(index)
			if running == nil {
				continue
			}
			for _, replica := range running.GetStore().GetHost().ListReplicas() {
				local := replica.GetDescriptor()
				if local.IsFrozen() || running.GetGossipCache().FindRoute(local.FirstGroup).GetRange().ProvesMergeOf(local) {
					return fmt.Errorf("node%d still has the frozen or merged replica {%v}", index, local)
				}
			}
		}
		return nil
	})
}

// mergeCounts counts the events that the nodes log.
type mergeCounts struct{ mergeCount, abortCount, missedCount int }

func (c *mergeCounts) observeLogLine(line []byte) {
	c.mergeCount += bytes.Count(line, []byte(`msg="merged two ranges"`))
	c.abortCount += bytes.Count(line, []byte(`msg="aborted a merge"`))
	c.missedCount += bytes.Count(line, []byte(`msg="a snapshot replaces replicas that have missed a merge"`))
}

func (c mergeCounts) String() string {
	return fmt.Sprintf("merges=%d abortedmerges=%d missedmerges=%d", c.mergeCount, c.abortCount, c.missedCount)
}
