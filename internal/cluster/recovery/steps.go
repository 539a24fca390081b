package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// interval is a run of groups that no known descriptor divides.
type interval struct {
	firstGroup, lastGroup uint64
	// newest is the descriptor with the highest generation, or nil.
	newest *wire.RangeDescriptor
	// best is the most current surviving replica, or nil.
	best        *wire.ReplicaPosition
	hasMajority bool
	// isIncomplete reports that each replica lacks rows, or is behind the log of a replica that does and so sends no snapshot.
	isIncomplete bool
}

// intervalList covers all groups, in order.
type intervalList []interval

func divideGroups(descriptors []*wire.RangeDescriptor) intervalList {
	firstGroups := []uint64{0, wire.FirstCodedGroup, wire.FirstMetadataGroup, wire.FirstDataGroup}
	for _, descriptor := range descriptors {
		// After the last range, the group wraps to 0.
		firstGroups = append(firstGroups, descriptor.FirstGroup, descriptor.LastGroup+1)
	}
	slices.Sort(firstGroups)
	var intervals intervalList
	for index, firstGroup := range slices.Compact(firstGroups) {
		if index > 0 {
			intervals[index-1].lastGroup = firstGroup - 1
		}
		intervals = append(intervals, interval{firstGroup: firstGroup, lastGroup: math.MaxUint64})
	}
	for _, descriptor := range descriptors {
		covered := intervals.findWithin(descriptor)
		for index := range covered {
			if covered[index].newest == nil || descriptor.Generation > covered[index].newest.Generation {
				covered[index].newest = descriptor
			}
		}
	}
	return intervals
}

func (l intervalList) findWithin(descriptor *wire.RangeDescriptor) intervalList {
	compareGroup := func(i interval, group uint64) int { return cmp.Compare(i.lastGroup, group) }
	firstIndex, _ := slices.BinarySearchFunc(l, descriptor.FirstGroup, compareGroup)
	lastIndex, _ := slices.BinarySearchFunc(l, descriptor.LastGroup, compareGroup)
	return l[firstIndex : lastIndex+1]
}

// isMoreCurrent compares two replicas that share a group. Within a range it prefers complete rows, and
// then follows the rule of a Raft election. Otherwise one range was split off the other, or recovered from it.
func isMoreCurrent(a, b *wire.ReplicaPosition) bool {
	if a.Range.RangeId != b.Range.RangeId {
		return a.Range.Generation > b.Range.Generation
	}
	if a.LacksRows != b.LacksRows {
		return b.LacksRows
	}
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(a.NodeId, b.NodeId)) > 0
}

// markIncomplete requires the best replica of each interval.
func (l intervalList) markIncomplete(replicas []*wire.ReplicaPosition) {
	for _, replica := range replicas {
		covered := l.findWithin(replica.Range)
		for index, i := range covered {
			if !replica.LacksRows || replica.Range.RangeId != i.best.Range.RangeId {
				continue
			}
			isBehindLog := cmp.Or(cmp.Compare(i.best.LastTerm, replica.TruncatedTerm), cmp.Compare(i.best.LastIndex, replica.TruncatedIndex)) < 0
			covered[index].isIncomplete = i.isIncomplete || i.best.LacksRows || isBehindLog
		}
	}
}

// selectLatestRows makes the replica with the latest rows the source of each incomplete interval
// of metadata, even if it lacks some. It takes the missing rows from the others. The keys of chunks are rebuilt from the stored parts instead.
func (l intervalList) selectLatestRows(replicas []*wire.ReplicaPosition) {
	for _, replica := range replicas {
		covered := l.findWithin(replica.Range)
		for index, i := range covered {
			if i.isIncomplete && !wire.GetSpace(i.firstGroup).HoldsPayloads() &&
				replica.Range.RangeId == i.best.Range.RangeId && replica.RowTimestamp > i.best.RowTimestamp {
				covered[index].best = replica
			}
		}
	}
}

// assignMergedReplicas gives each source that lacks metadata the replicas that still exist at its step.
// It orders the right half of a split first, because the source of the left half may have the rows of both.
func assignMergedReplicas(sourceSteps []*wire.RecoveryStep, replicas []*wire.ReplicaPosition) {
	slices.SortStableFunc(sourceSteps, func(a, b *wire.RecoveryStep) int { return cmp.Compare(b.Source.Generation, a.Source.Generation) })
	replicas = slices.Clone(replicas)
	for _, step := range sourceSteps {
		index := slices.IndexFunc(replicas, func(replica *wire.ReplicaPosition) bool {
			return replica.NodeId == step.NodeId && replica.Range == step.Source
		})
		lacksMetadata := replicas[index].LacksRows && !wire.GetSpace(step.Source.FirstGroup).HoldsPayloads()
		if replicas = slices.Delete(replicas, index, index+1); !lacksMetadata {
			continue
		}
		for _, replica := range replicas {
			// A replica from before a recovery may have rows that it has discarded.
			if replica.Range.GetRecoveryNumber() == step.Source.GetRecoveryNumber() && slices.ContainsFunc(step.Ranges, replica.Range.OverlapsRange) {
				step.MergedReplicas = append(step.MergedReplicas, replica)
			}
		}
	}
}

func listDescriptors(replicas []*wire.ReplicaPosition, routes []*wire.RangeDescriptor) []*wire.RangeDescriptor {
	descriptors := slices.Clone(routes)
	for _, replica := range replicas {
		descriptors = append(descriptors, replica.Range)
	}
	return descriptors
}

// planSteps returns the steps after which every group is in a range with a majority on
// survivorIDs. A prefix of them leaves a state from which it plans the remainder.
func planSteps(replicas []*wire.ReplicaPosition, routes []*wire.RangeDescriptor, survivorIDs []uint64) ([]*wire.RecoveryStep, error) {
	intervals := divideGroups(listDescriptors(replicas, routes))
	for _, replica := range replicas {
		covered := intervals.findWithin(replica.Range)
		for index := range covered {
			if covered[index].best == nil || isMoreCurrent(replica, covered[index].best) {
				covered[index].best = replica
			}
		}
	}
	intervals.markIncomplete(replicas)
	intervals.selectLatestRows(replicas)
	for index := range intervals {
		newest := intervals[index].newest
		intervals[index].hasMajority = newest != nil && !intervals[index].isIncomplete &&
			newest.HasNodeMajority(func(nodeID uint64) bool { return slices.Contains(survivorIDs, nodeID) })
	}

	rangesBySource := intervals.buildRanges()
	var sourceSteps, otherSteps []*wire.RecoveryStep
	for _, replica := range replicas {
		covered := intervals.findWithin(replica.Range)
		isSuperseded := func(i interval) bool {
			return !i.hasMajority || i.newest.GetRecoveryNumber() > replica.Range.GetRecoveryNumber()
		}
		if !slices.ContainsFunc(covered, isSuperseded) {
			continue
		}
		if own := covered[0]; own.hasMajority && own.newest.RangeId == replica.Range.RangeId && own.newest.FindReplica(replica.NodeId) != nil {
			return nil, fmt.Errorf("%w: the replica of range %016x on node %016x has yet to apply a split; repeat the command when it has caught up",
				lifecycle.ErrRefused, replica.Range.RangeId, replica.NodeId)
		}
		step := &wire.RecoveryStep{NodeId: replica.NodeId, Source: replica.Range, Ranges: rangesBySource[replica]}
		for _, i := range covered {
			if i.isIncomplete && !slices.Contains(step.IncompleteRanges, i.newest) {
				step.IncompleteRanges = append(step.IncompleteRanges, i.newest)
			}
		}
		if len(step.Ranges) > 0 {
			sourceSteps = append(sourceSteps, step)
		} else {
			step.RebuildsKeys = replica.LacksRows && wire.GetSpace(replica.Range.FirstGroup).HoldsPayloads() &&
				!slices.ContainsFunc(covered, func(i interval) bool { return !isSuperseded(i) })
			otherSteps = append(otherSteps, step)
		}
	}
	for _, empty := range rangesBySource[nil] {
		// The node depends only on the bounds, so that two concurrent commands create one range.
		nodeID := survivorIDs[empty.FirstGroup%uint64(len(survivorIDs))]
		otherSteps = append(otherSteps, &wire.RecoveryStep{NodeId: nodeID, Ranges: []*wire.RangeDescriptor{empty}})
	}
	assignMergedReplicas(sourceSteps, replicas)
	// The metadata comes last, because Plan.Execute ends the sessions in between. No other step shares a group with it.
	steps := slices.Concat(sourceSteps, otherSteps)
	metadataSteps := slices.DeleteFunc(slices.Clone(steps), func(step *wire.RecoveryStep) bool { return !isMetadataStep(step) })
	return append(slices.DeleteFunc(steps, isMetadataStep), metadataSteps...), nil
}

func isMetadataStep(step *wire.RecoveryStep) bool {
	descriptor := step.Source
	if descriptor == nil {
		descriptor = step.Ranges[0]
	}
	return wire.GetSpace(descriptor.FirstGroup) == wire.SpaceMetadata
}

// buildRanges returns the new ranges by their source. Ranges without a surviving replica have the key nil.
func (l intervalList) buildRanges() map[*wire.ReplicaPosition][]*wire.RangeDescriptor {
	var highestNumber uint64
	for _, i := range l {
		highestNumber = max(highestNumber, i.newest.GetRecoveryNumber())
	}
	rangesBySource := map[*wire.ReplicaPosition][]*wire.RangeDescriptor{}
	for index, i := range l {
		ranges, previousNumber := rangesBySource[i.best], i.newest.GetRecoveryNumber()
		switch {
		case i.hasMajority:
			continue
		case i.newest == nil:
			previousNumber = highestNumber
		case index > 0 && l[index-1].newest == i.newest && l[index-1].best == i.best:
			ranges[len(ranges)-1].LastGroup = i.lastGroup
			continue
		}
		rangesBySource[i.best] = append(ranges, &wire.RangeDescriptor{
			FirstGroup: i.firstGroup, LastGroup: i.lastGroup, Generation: (previousNumber + 1) << wire.RecoveryNumberShift,
		})
	}
	return rangesBySource
}
