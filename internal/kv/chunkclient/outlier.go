package chunkclient

import (
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// An outlier is a node that is far slower than the other members of a range, while the other members have spare capacity.
// The bytes that avoid an outlier load only unsaturated nodes, so hedgeBudget does not limit them.
const (
	// A member is an outlier if its fragment follows all others by minOutlierDelay, and by outlierFactor times their duration.
	minOutlierDelay = 2 * time.Second
	outlierFactor   = 8
	// outlierPeriod is how long the coded ranges of an outlier count as incomplete.
	outlierPeriod = 10 * time.Second
)

// isOutlier is false under general overload, in which no other node could take the bytes of member.
func (c *Client) isOutlier(member *wire.ReplicaDescriptor) bool {
	detectionTime, wasDetected := c.outlierTimes.Load(member.NodeId)
	return wasDetected && time.Since(detectionTime.(time.Time)) < outlierPeriod && !c.router.Pressures.IsSaturationWidespread()
}

// checkOutlier returns an error if only one member of descriptor lacks its fragment, and that member is an outlier.
func (w *payloadWrite) checkOutlier(descriptor *wire.RangeDescriptor) error {
	c, lastMember := w.client, w.findLastMember(descriptor)
	if lastMember == nil {
		return nil
	}
	if w.othersStoredTime.IsZero() {
		w.othersStoredTime = time.Now()
	}
	isFarSlower := time.Since(w.othersStoredTime) >= max(minOutlierDelay, outlierFactor*w.othersStoredTime.Sub(w.startTime))
	isOtherSaturated := slices.ContainsFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool {
		return member != lastMember && c.kv.GetPressure(member.NodeId).IsSaturated()
	})
	if isFarSlower && !isOtherSaturated {
		c.outlierTimes.Store(lastMember.NodeId, time.Now())
	}
	if c.isOutlier(lastMember) {
		return fmt.Errorf("node %016x is far slower than the other members", lastMember.NodeId)
	}
	return nil
}

// findLastMember returns nil unless exactly one recipient of descriptor lacks its fragment.
func (w *payloadWrite) findLastMember(descriptor *wire.RangeDescriptor) (lastMember *wire.ReplicaDescriptor) {
	for _, member := range descriptor.Replicas {
		if transfer := w.findTransfer(member); !member.IsRecipient() || transfer.isFinished() && transfer.isStaged {
			continue
		}
		if lastMember != nil {
			return nil
		}
		lastMember = member
	}
	return lastMember
}
