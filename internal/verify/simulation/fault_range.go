package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	rangeChangeTimeout = 5 * time.Second
	// electionDelay usually covers the election after a split or a transfer.
	electionDelay = 40 * time.Millisecond
)

// rangeFaults are attempts, which other faults may interrupt at any step.
var rangeFaults = []faultKind{
	{"split", (*faultInjector).splitRange}, {"move", (*faultInjector).moveReplica}, {"transfer", (*faultInjector).transferLeadership},
	{"split-and-move", (*faultInjector).splitAndMove},
}

// drawInode prefers the inodes that the workloads created first and use throughout.
func (s *simulation) drawInode() uint64 {
	return drawElement(s.inodes[:drawElement(min(len(s.inodes), 6), len(s.inodes))]...)
}

// drawGroup prefers the groups that calls use.
func (s *simulation) drawGroup() uint64 {
	return drawElement(s.drawInode(), s.drawInode(), s.inodes[len(s.inodes)-1],
		schema.GetDataGroup(s.drawInode(), 0), schema.GetCodedGroup(s.drawInode(), 0), schema.GetCodedGroup(s.drawInode(), 0),
		schema.GetSessionGroup(rand.Uint64()))
}

func (f *faultInjector) splitRange() {
	f.splitAtGroup(f.simulation.drawGroup() + rand.Uint64N(2))
}

// splitAndMove takes an inode away from the node to which a client with the old route sends its reads.
func (f *faultInjector) splitAndMove() {
	s := f.simulation
	inode := s.drawInode()
	f.splitAtGroup(inode)
	left, _ := s.cluster.FindLeader(inode - 1)
	target := s.cluster.GetNode(rand.IntN(s.cluster.CountNodes()))
	if left == nil || target == nil {
		return
	}
	sourceNodeID := left.GetRoute().LeaderNodeId
	clock.Sleep(s.faultPhase, electionDelay)
	f.sendAction(inode, func(memberID uint64) *wire.PlacementAction {
		return &wire.PlacementAction{Kind: wire.PlacementAction_TRANSFER_LEADERSHIP, TargetNodeId: memberID}
	})
	clock.Sleep(s.faultPhase, electionDelay)
	f.sendAction(inode, func(uint64) *wire.PlacementAction {
		return &wire.PlacementAction{Kind: wire.PlacementAction_MOVE_REPLICA, SourceNodeId: sourceNodeID, TargetNodeId: target.GetID()}
	})
}

func (f *faultInjector) splitAtGroup(group uint64) {
	s := f.simulation
	if leader, _ := s.cluster.FindLeader(group); leader != nil {
		ctx, cancel := context.WithTimeout(s.faultPhase, rangeChangeTimeout)
		defer cancel()
		s.recordEvent("fault: split at group %#x: %v", group, leader.Split(ctx, group))
	}
}

func (f *faultInjector) moveReplica() {
	s := f.simulation
	if target := s.cluster.GetNode(rand.IntN(s.cluster.CountNodes())); target != nil {
		f.sendAction(s.drawGroup(), func(memberID uint64) *wire.PlacementAction {
			return &wire.PlacementAction{Kind: wire.PlacementAction_MOVE_REPLICA, SourceNodeId: memberID, TargetNodeId: target.GetID()}
		})
	}
}

func (f *faultInjector) transferLeadership() {
	f.sendAction(f.simulation.drawGroup(), func(memberID uint64) *wire.PlacementAction {
		return &wire.PlacementAction{Kind: wire.PlacementAction_TRANSFER_LEADERSHIP, TargetNodeId: memberID}
	})
}

// sendAction sends the leader of group the action that buildAction returns for one of its members.
func (f *faultInjector) sendAction(group uint64, buildAction func(memberID uint64) *wire.PlacementAction) {
	s := f.simulation
	leader, leaderIndex := s.cluster.FindLeader(group)
	if leader == nil {
		return
	}
	descriptor := leader.GetDescriptor()
	action := buildAction(drawElement(descriptor.Replicas...).NodeId)
	action.Range = descriptor
	ctx, cancel := context.WithTimeout(s.faultPhase, rangeChangeTimeout)
	defer cancel()
	_, err := placement.SendAction(ctx, s.cluster.Admin, s.cluster.GetNodeName(leaderIndex), action)
	s.recordEvent("fault: %s of range %x from %x to %x: %v", action.Kind, descriptor.RangeId, action.SourceNodeId, action.TargetNodeId, err)
}
