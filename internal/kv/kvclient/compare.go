package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ReplicaDifference describes a replica that does not agree with the first replica that answered.
type ReplicaDifference struct {
	RangeID uint64
	NodeID  uint64
	// Err is the reason why the replica gave no checksum. It is nil if the checksums differ.
	Err error
}

// CompareReplicas compares the rows of every voter of every range in the snapshot, for up to concurrency ranges at once.
func (s *ReadSnapshot) CompareReplicas(ctx context.Context, concurrency int) (differences []ReplicaDifference, err error) {
	var mutex sync.Mutex
	var unreachableNodes sync.Map
	err = s.client.VisitRanges(ctx, s.firstGroup, s.lastGroup, concurrency, func(ctx context.Context, firstGroup, lastGroup uint64) error {
		found, err := s.compareRanges(ctx, firstGroup, lastGroup, &unreachableNodes)
		mutex.Lock()
		defer mutex.Unlock()
		differences = append(differences, found...)
		return err
	})
	return differences, err
}

func (s *ReadSnapshot) compareRanges(ctx context.Context, firstGroup, lastGroup uint64, unreachableNodes *sync.Map) ([]ReplicaDifference, error) {
	var differences []ReplicaDifference
	for group := firstGroup; ; {
		expected, err := s.fetchChecksum(ctx, s.buildChecksumRequest(group, lastGroup))
		if err != nil {
			return nil, err
		}
		rangeDifferences, err := s.compareRange(ctx, s.buildChecksumRequest(group, expected.LastGroup), expected, unreachableNodes)
		if errors.Is(err, errRangeSplit) {
			continue
		} else if err != nil {
			return nil, err
		}
		differences = append(differences, rangeDifferences...)
		if expected.LastGroup >= lastGroup {
			return differences, nil
		}
		group = expected.LastGroup + 1
	}
}

func (s *ReadSnapshot) buildChecksumRequest(firstGroup, lastGroup uint64) *wire.RangeRequest {
	return &wire.RangeRequest{Group: firstGroup, Body: &wire.RangeRequest_Checksum{Checksum: &wire.ChecksumRequest{Timestamp: s.Timestamp, LastGroup: lastGroup}}}
}

// fetchChecksum limits the retries to the client's timeout. An attempt reads a whole range, and has no limit.
func (s *ReadSnapshot) fetchChecksum(ctx context.Context, request *wire.RangeRequest) (*wire.RangeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(s.client.timeout, cancel)
	defer timer.Stop()
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(s.client.timeout) })
	response, _, err := s.client.executeCall(ctx, rangeCall{
		request:         request,
		acceptsFollower: true,
		beforeAttempt:   func(*wire.Route, uint64) { timer.Stop() },
		afterFailure:    func(*wire.RangeError, error) { timer.Reset(time.Until(getDeadline())) },
	})
	return response, err
}

// replicaAttemptLimit gives a replica about two seconds to apply what its leader has.
const replicaAttemptLimit = 60

// compareRange adds to unreachableNodes the nodes on which no attempt reaches a replica, and does not retry that
// failure for those that are already in it. A dead node or a replaced disk would otherwise delay every range.
func (s *ReadSnapshot) compareRange(
	ctx context.Context, request *wire.RangeRequest, expected *wire.RangeResponse, unreachableNodes *sync.Map,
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
		var unreachedNodeIDs []uint64
		for _, replica := range route.Range.Replicas {
			if checkedNodes[replica.NodeId] || replica.Role == wire.ReplicaDescriptor_LEARNER {
				continue
			}
			difference := ReplicaDifference{RangeID: route.Range.RangeId, NodeID: replica.NodeId}
			response, _, err := s.client.sendAttempt(ctx, replica.NodeId, request)
			if err == nil && response.LastGroup < expected.LastGroup {
				return nil, errRangeSplit
			}
			if difference.Err = err; err != nil {
				failures = append(failures, difference)
				if isReplicaUnreachable(response.GetError(), err) {
					unreachedNodeIDs = append(unreachedNodeIDs, replica.NodeId)
				}
				continue
			}
			checkedNodes[replica.NodeId] = true
			if response.Checksum != expected.Checksum {
				differences = append(differences, difference)
			}
		}
		hasNewFailure := slices.ContainsFunc(failures, func(failure ReplicaDifference) bool {
			_, wasUnreachable := unreachableNodes.Load(failure.NodeID)
			return !wasUnreachable || !slices.Contains(unreachedNodeIDs, failure.NodeID)
		})
		if !hasNewFailure || retry.attemptCount == replicaAttemptLimit {
			for _, nodeID := range unreachedNodeIDs {
				unreachableNodes.Store(nodeID, true)
			}
			return append(differences, failures...), nil
		}
		retry.record(s.client.refreshRoute(ctx, request.Group))
	}
}

// isReplicaUnreachable reports whether a failed attempt was not sent, or its node has no replica of the range.
func isReplicaUnreachable(refusal *wire.RangeError, err error) bool {
	return errors.Is(err, rpc.ErrNotSent) || refusal.GetCode() == wire.RangeError_MISROUTED && refusal.GetRoute() == nil
}
