package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/rpc"
	"github.com/nereidfs/nereid/internal/wire"
)

// ReplicaDifference describes a replica that does not agree with the first replica that answered.
type ReplicaDifference struct {
	RangeID uint64
	NodeID  uint64
	// Err is the reason why the replica gave no checksum. It is nil if the checksums differ.
	Err error
}

// CompareReplicas compares the rows of every voter of every range in the snapshot.
func (s *Snapshot) CompareReplicas(ctx context.Context) ([]ReplicaDifference, error) {
	var differences []ReplicaDifference
	unreachableNodes := map[uint64]bool{}
	for group := s.firstGroup; ; {
		body := &wire.RangeRequest_Checksum{Checksum: &wire.ChecksumRequest{Timestamp: s.Timestamp}}
		request := &wire.RangeRequest{Group: group, Body: body}
		expected, _, err := s.client.executeCall(ctx, rangeCall{request: request, acceptsFollower: true})
		if err != nil {
			return nil, err
		}
		rangeDifferences, err := s.compareRange(ctx, request, expected, unreachableNodes)
		if errors.Is(err, errRangeSplit) {
			continue
		} else if err != nil {
			return nil, err
		}
		differences = append(differences, rangeDifferences...)
		if expected.LastGroup >= s.lastGroup {
			return differences, nil
		}
		group = expected.LastGroup + 1
	}
}

// replicaAttemptLimit gives a replica about two seconds to apply what its leader has.
const replicaAttemptLimit = 60

// compareRange adds the nodes that stay unreachable to unreachableNodes, and does not retry for
// those that are already in it. A dead node would otherwise delay every range.
func (s *Snapshot) compareRange(
	ctx context.Context, request *wire.RangeRequest, expected *wire.RangeResponse, unreachableNodes map[uint64]bool,
) ([]ReplicaDifference, error) {
	var differences []ReplicaDifference
	checkedNodes := map[uint64]bool{}
	for retry := (retryState{}); ; {
		if err := retry.wait(ctx); err != nil {
			return nil, err
		}
		route, err := s.client.findRoute(ctx, request.Group)
		if err != nil {
			return nil, err
		}
		var failures []ReplicaDifference
		for _, replica := range route.Range.Replicas {
			if checkedNodes[replica.NodeId] || replica.Role == wire.ReplicaDescriptor_LEARNER {
				continue
			}
			difference := ReplicaDifference{RangeID: route.Range.RangeId, NodeID: replica.NodeId}
			response, _, err := s.client.sendAttempt(ctx, replica.NodeId, request, nil)
			if err == nil && response.LastGroup < expected.LastGroup {
				return nil, errRangeSplit
			} else if err == nil && response.LastGroup > expected.LastGroup {
				err = fmt.Errorf("node %016x has not applied a split", replica.NodeId)
			}
			if difference.Err = err; err != nil {
				failures = append(failures, difference)
				continue
			}
			checkedNodes[replica.NodeId] = true
			if response.Checksum != expected.Checksum {
				differences = append(differences, difference)
			}
		}
		hasNewFailure := slices.ContainsFunc(failures, func(failure ReplicaDifference) bool { return !unreachableNodes[failure.NodeID] })
		if !hasNewFailure || retry.attemptCount == replicaAttemptLimit {
			for _, failure := range failures {
				unreachableNodes[failure.NodeID] = errors.Is(failure.Err, rpc.ErrNotSent)
			}
			return append(differences, failures...), nil
		}
		retry.record(s.client.refreshRoute(ctx, request.Group))
	}
}
