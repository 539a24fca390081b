package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// inFlightMargin exceeds the number of commands in flight, each of which raises a timestamp by 1.
	inFlightMargin = int64(time.Millisecond)
	// The timeout of a barrier doubles with each failed one after the first shortBarrierCount, for clusters in which all nodes are slow.
	minBarrierTimeout   = 250 * time.Millisecond
	shortBarrierCount   = 4
	maxBarrierDoublings = 4
	// A node gives up its metadata ranges once it has failed maxNodeFailureCount barriers of one creation.
	maxNodeFailureCount = 2
)

var errUnpausedProposer = errors.New("a node outside the barrier has become the leader of a metadata range")

// cut is the result of a barrier.
type cut struct {
	timestamp, timestampOffset int64
	// proposerIDs are the processes that have paused.
	proposerIDs []uint64
}

// chooseCut takes the highest timestamp of the acquisitions, and the responses to the beginning of the barrier.
func chooseCut(acquisitionTimestamp int64, responses []*wire.BarrierResponse) cut {
	chosen := cut{timestamp: acquisitionTimestamp}
	for _, response := range responses {
		chosen.timestamp, chosen.timestampOffset = max(chosen.timestamp, response.Timestamp), max(chosen.timestampOffset, response.TimestampOffset)
		chosen.proposerIDs = append(chosen.proposerIDs, response.ProposerId)
	}
	chosen.timestamp += inFlightMargin
	return chosen
}

// checkProposers takes the proposers of all ranges from their acquisition to their persistence.
func (c cut) checkProposers(proposerIDs []uint64) error {
	for _, proposerID := range proposerIDs {
		if !slices.Contains(c.proposerIDs, proposerID) {
			return errUnpausedProposer
		}
	}
	return nil
}

// barrierFailures counts the failed barriers of one creation.
type barrierFailures struct {
	totalCount      int
	countsByAddress map[string]int
}

func (f *barrierFailures) getBarrierTimeout() time.Duration {
	return minBarrierTimeout << min(max(f.totalCount+1-shortBarrierCount, 0), maxBarrierDoublings)
}

// recordFailure returns the nodes that must give up their metadata ranges. There are none if half of the liveNodeCount nodes are slow.
func (f *barrierFailures) recordFailure(failedAddresses []string, liveNodeCount int) (slowAddresses []string) {
	if f.totalCount++; 2*len(failedAddresses) >= liveNodeCount {
		return nil
	}
	if f.countsByAddress == nil {
		f.countsByAddress = map[string]int{}
	}
	for _, address := range failedAddresses {
		if f.countsByAddress[address]++; f.countsByAddress[address] >= maxNodeFailureCount {
			slowAddresses = append(slowAddresses, address)
		}
	}
	return slowAddresses
}
