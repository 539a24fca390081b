package kv

import (
	"context"
	"errors"
	"fmt"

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
	for group := s.firstGroup; ; {
		body := &wire.RangeRequest_Checksum{Checksum: &wire.ChecksumRequest{Timestamp: s.Timestamp}}
		request := &wire.RangeRequest{Group: group, Body: body}
		expected, _, err := s.client.executeCall(ctx, rangeCall{request: request, acceptsFollower: true})
		if err != nil {
			return nil, err
		}
		rangeDifferences, err := s.compareRange(ctx, request, expected)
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

func (s *Snapshot) compareRange(ctx context.Context, request *wire.RangeRequest, expected *wire.RangeResponse) ([]ReplicaDifference, error) {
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
		if len(failures) == 0 || retry.attemptCount == replicaAttemptLimit {
			return append(differences, failures...), nil
		}
		retry.record(s.client.refreshRoute(ctx, request.Group))
	}
}
