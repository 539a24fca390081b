package kvserver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxParallelSnapshotSteps limits the ranges of one request that have a step in progress. Their entries share syncs.
const maxParallelSnapshotSteps = 256

// ReadLedCatalog returns the snapshot catalog, which may be stale, if it exists and this node leads its range. It sends no request.
func (s *Store) ReadLedCatalog() (*wire.SnapshotCatalog, error) {
	if replica := s.host.FindReplica(wire.SnapshotCatalogGroup); replica == nil || !replica.IsLeader() || !s.tasks.BeginTask() {
		return nil, nil
	}
	defer s.tasks.EndTask()
	reader := mvcc.NewReader(s.engine, 0)
	value := reader.Get(wire.SnapshotCatalogGroup, wire.SnapshotCatalogKey())
	if value == nil {
		return nil, reader.Err()
	}
	catalog, err := wire.DecodeSnapshotCatalog(value)
	return catalog, errors.Join(reader.Err(), err)
}

func (s *Store) listLedMetadataRanges() (ranges []*rangeServer) {
	for _, replica := range s.host.ListReplicas() {
		if replica.IsLeader() && wire.GetSpace(replica.GetDescriptor().FirstGroup) == wire.SpaceMetadata {
			ranges = append(ranges, getRangeServer(replica))
		}
	}
	return ranges
}

func (s *Store) handleSnapshotStep(ctx context.Context, request *wire.SnapshotStepRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if !s.tasks.BeginTask() {
		return nil, nil, errClosed
	}
	defer s.tasks.EndTask()
	if err := errors.Join(s.checkServing(), wire.CheckKnown(request)); err != nil {
		return nil, nil, err
	}
	if request.Command == nil || request.Command.Action == wire.NamedSnapshotCommand_RECOVER {
		return nil, nil, fmt.Errorf("%w: the step has the command {%v}", errInvalidRequest, request.Command)
	}
	ranges := slices.DeleteFunc(s.listLedMetadataRanges(), func(r *rangeServer) bool { return !overlapsIntervals(r.replica.GetDescriptor(), request.Intervals) })
	merged := &wire.SnapshotStepResponse{}
	for _, response := range concurrent.Map(ranges, maxParallelSnapshotSteps, func(r *rangeServer) *wire.SnapshotStepResponse { return r.runSnapshotStep(ctx, request.Command) }) {
		merged.MergeResponse(response)
	}
	return merged, nil, nil
}

func overlapsIntervals(descriptor *wire.RangeDescriptor, intervals []*wire.GroupInterval) bool {
	index := sort.Search(len(intervals), func(index int) bool { return intervals[index].LastGroup >= descriptor.FirstGroup })
	return index < len(intervals) && intervals[index].FirstGroup <= descriptor.LastGroup
}

func (r *rangeServer) runSnapshotStep(ctx context.Context, command *wire.NamedSnapshotCommand) *wire.SnapshotStepResponse {
	runStep := r.reconcileSnapshots
	switch command.Action {
	case wire.NamedSnapshotCommand_ACQUIRE:
		runStep = r.acquireAttemptHold
	case wire.NamedSnapshotCommand_PERSIST:
		runStep = r.persistSnapshot
	}
	response, err := runStep(ctx, command)
	if err != nil {
		failure := fmt.Sprintf("range %016x: %v", r.replica.GetDescriptor().RangeId, err)
		return &wire.SnapshotStepResponse{Failure: failure, IsRefused: errors.Is(err, statemachine.ErrSnapshotStepRefused)}
	}
	return response
}

// proposeSnapshotCommand also returns the groups of the range that has applied command.
func (r *rangeServer) proposeSnapshotCommand(ctx context.Context, command *wire.NamedSnapshotCommand) (*statemachine.Result, *wire.GroupInterval, error) {
	firstGroup := r.replica.GetDescriptor().FirstGroup
	result, err := r.proposeCommand(ctx, &wire.Command{Group: firstGroup, Body: &wire.Command_NamedSnapshot{NamedSnapshot: command}})
	if err != nil {
		return nil, nil, err
	}
	return result, &wire.GroupInterval{FirstGroup: firstGroup, LastGroup: result.LastGroup}, nil
}

func (r *rangeServer) acquireAttemptHold(ctx context.Context, command *wire.NamedSnapshotCommand) (*wire.SnapshotStepResponse, error) {
	command = &wire.NamedSnapshotCommand{Action: command.Action, Listing: command.Listing, AttemptId: command.AttemptId, HoldId: rand.Uint64()}
	result, interval, err := r.proposeSnapshotCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	span := mvcc.Span{FirstGroup: interval.FirstGroup, LastGroup: interval.LastGroup}
	if err := r.revokeWithoutContention(ctx, span); err != nil {
		return nil, err
	}
	timestamp, err := r.waitForOlderLocks(ctx, span, result.Outcome.Timestamp)
	return &wire.SnapshotStepResponse{Intervals: []*wire.GroupInterval{interval}, Timestamp: timestamp}, err
}

// revokeWithoutContention ends the delegations of span. No other client wants their files, so regrantDelay does not apply.
func (r *rangeServer) revokeWithoutContention(ctx context.Context, span mvcc.Span) error {
	for {
		cause := r.replica.View(func(*wire.RangeDescriptor) error {
			return r.checkDelegations(readSnapshotRequest{spans: []mvcc.Span{span}})
		})
		if mayRepeat, err := r.revokeConflicts(ctx, cause, false); !mayRepeat {
			return err
		}
	}
}

func (r *rangeServer) persistSnapshot(ctx context.Context, command *wire.NamedSnapshotCommand) (*wire.SnapshotStepResponse, error) {
	result, interval, err := r.proposeSnapshotCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	return &wire.SnapshotStepResponse{Intervals: []*wire.GroupInterval{interval}, ProposerIds: result.ProposerIDs}, nil
}

// reconcileSnapshots proposes command only if it changes the range.
func (r *rangeServer) reconcileSnapshots(ctx context.Context, command *wire.NamedSnapshotCommand) (*wire.SnapshotStepResponse, error) {
	for {
		var state *wire.RangeState
		var descriptor *wire.RangeDescriptor
		var needsProposal bool
		if err := r.replica.Read(ctx, func(current *wire.RangeDescriptor) error {
			descriptor, state, needsProposal = current, r.GetState().CloneVT(), r.NeedsReconciliation(command.Listing)
			return nil
		}); err != nil {
			return nil, err
		}
		if !needsProposal {
			return r.describeSnapshots(descriptor, state)
		}
		if _, _, err := r.proposeSnapshotCommand(ctx, command); err != nil {
			return nil, err
		}
	}
}

func (r *rangeServer) describeSnapshots(descriptor *wire.RangeDescriptor, state *wire.RangeState) (response *wire.SnapshotStepResponse, err error) {
	response = &wire.SnapshotStepResponse{Intervals: []*wire.GroupInterval{{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}}}
	if len(state.NamedSnapshots.GetSnapshots()) == 0 {
		return response, nil
	}
	for _, snapshot := range state.NamedSnapshots.Snapshots {
		if snapshot.IsDamaged {
			response.DamagedTimestamps = append(response.DamagedTimestamps, snapshot.Timestamp)
		}
	}
	response.HistoryBytes = max(state.HistoryBytes, 0)
	response.RetainedBytes, err = r.maintenance.retainedSizes.measureIndex(r.store.engine, descriptor, state.NamedSnapshots.IndexTimestamp)
	return response, err
}

// addSnapshotTimestamps completes the results of each wire.NamedSnapshotScan, from a state that is at least as new as the other results.
func (r *rangeServer) addSnapshotTimestamps(reads []*wire.Read, results []*wire.ReadResult) error {
	for index, read := range reads {
		if read.GetNamedSnapshotScan() == nil {
			continue
		}
		if err := r.replica.View(func(descriptor *wire.RangeDescriptor) error {
			if !descriptor.ContainsGroup(read.Group) {
				return statemachine.ErrOutOfBounds
			}
			results[index].NamedSnapshots = r.ListSnapshotTimestamps()
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
