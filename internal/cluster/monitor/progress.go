package monitor

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Progress describes background work on file bytes. It is zero while there is none.
type Progress struct {
	BytesPerSecond float64 `json:"bytes_per_second"`
	// RemainingBytes is 0 if it is unknown, and so is RemainingSeconds.
	RemainingBytes   int64   `json:"remaining_bytes"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}

func buildProgress(bytesPerSecond float64, remainingBytes int64) Progress {
	if bytesPerSecond <= 0 {
		return Progress{}
	}
	return Progress{bytesPerSecond, remainingBytes, float64(remainingBytes) / bytesPerSecond}
}

func buildScrubProgress(scrub *wire.ScrubProgress) Progress {
	return buildProgress(scrub.GetBytesPerSecond(), scrub.GetRemainingBytes())
}

// sumScrubs gives the remaining time of the slowest node, because no other can do its work.
func (s *Status) sumScrubs() (sum Progress) {
	for _, node := range s.Nodes {
		sum.BytesPerSecond += node.Scrub.BytesPerSecond
		sum.RemainingBytes += node.Scrub.RemainingBytes
		sum.RemainingSeconds = max(sum.RemainingSeconds, node.Scrub.RemainingSeconds)
	}
	return sum
}

// estimateCopyProgress counts a replica whole until it is complete, and cannot count the moves for balance that are not yet planned.
func (s *Status) estimateCopyProgress() Progress {
	var bytesPerSecond float64
	var remainingBytes int64
	nodes := s.indexNodes()
	for _, node := range s.Nodes {
		bytesPerSecond += node.BackfillBytesPerSecond
	}
	for _, r := range s.Ranges {
		if !wire.GetSpace(uint64(r.FirstGroup)).HoldsPayloads() {
			continue
		}
		leavingVoters := slices.DeleteFunc(slices.Clone(r.Voters), func(voter ID) bool {
			return nodes[voter].Mode != "decommissioned" && nodes[voter].Liveness != gossip.Lost.String()
		})
		remainingBytes += r.SizeBytes * int64(max(len(leavingVoters), len(r.Learners)))
	}
	return buildProgress(bytesPerSecond, remainingBytes)
}
