package placement

import (
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// DefaultMergeDelay keeps the ranges of a job through the pauses between its bursts.
	DefaultMergeDelay = 10 * time.Minute
	// mergeSizeDivisor makes a merged range quadruple before it splits again.
	mergeSizeDivisor = 4
)

// MergePolicy decides which boundaries between ranges are removed.
type MergePolicy struct {
	// SplitBytes is the least size at which a range splits.
	SplitBytes int64
	// Delay is how long two neighbors must stay small and idle.
	Delay time.Duration
	// InitialRanges keep their boundaries, which spread the first writes over the nodes.
	InitialRanges []*wire.RangeDescriptor
}

// mergeCandidates tracks the boundaries whose ranges are small and idle. A boundary is the first group of the right range.
type mergeCandidates struct {
	policy            MergePolicy
	isInitialBoundary map[uint64]bool
	// startTimes holds when each boundary became a candidate.
	startTimes map[uint64]time.Time
}

func newMergeCandidates(policy MergePolicy) *mergeCandidates {
	c := &mergeCandidates{policy: policy, isInitialBoundary: map[uint64]bool{}}
	for _, descriptor := range policy.InitialRanges {
		c.isInitialBoundary[descriptor.FirstGroup] = true
	}
	return c
}

// selectBoundaries records the candidates of view, and returns the candidates that have lasted for the policy's delay.
func (c *mergeCandidates) selectBoundaries(view View, now time.Time) (isDue map[uint64]bool) {
	m, previousStartTimes := buildModel(view), c.startTimes
	isDue, c.startTimes = map[uint64]bool{}, map[uint64]time.Time{}
	for _, pair := range m.listMergeablePairs() {
		boundary := pair.getBoundary()
		isSmall := pair.getSizeBytes() < c.policy.SplitBytes/mergeSizeDivisor
		isBusy := pair.left.isBusy() || pair.right.isBusy()
		if !isSmall || isBusy || c.isInitialBoundary[boundary] || m.exceedsCodedWidth(pair) {
			continue
		}
		startTime, wasCandidate := previousStartTimes[boundary]
		if !wasCandidate {
			startTime = now
		}
		c.startTimes[boundary], isDue[boundary] = startTime, now.Sub(startTime) >= c.policy.Delay
	}
	return isDue
}

// isBusy is false while the load of r is unknown, so that neither a new leader nor a merge restarts the delay of its boundaries.
func (r *rangeModel) isBusy() bool { return r.isLoadCurrent() && !r.isIdle() }

// restartDelays follows a failed action on the range of descriptor. A step that keeps
// failing would otherwise keep the range from being balanced, or freeze it again and again.
func (c *mergeCandidates) restartDelays(descriptor *wire.RangeDescriptor) {
	delete(c.startTimes, descriptor.FirstGroup)
	delete(c.startTimes, descriptor.LastGroup+1)
}

// exceedsCodedWidth keeps the first boundaries of a coded space that was divided after the cluster's initialization.
func (m *model) exceedsCodedWidth(pair rangePair) bool {
	return pair.left.space == codedSpace && m.countCodedParts(pair.right.descriptor.LastGroup-pair.left.descriptor.FirstGroup+1) > 1
}
