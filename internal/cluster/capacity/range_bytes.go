package capacity

import (
	"cmp"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// CountFileBytes counts each range in the size reports of the nodes once, however many copies a move has left of it.
// isComplete is false if a range is in no report.
func CountFileBytes(reports map[uint64]*wire.PeerReport) (files FileBytes, isComplete bool) {
	var replicas []*wire.PeerReport_Replica
	var engineBytes, reportedRowBytes int64
	// A node that has yet to free a removed replica has a higher ratio, so the lowest is the ratio of the padding alone.
	diskBytesPerPayloadByte := math.Inf(1)
	for _, report := range reports {
		var payloadBytes int64
		for _, replica := range report.Replicas {
			if replicas = append(replicas, replica); holdsPayloads(replica) {
				payloadBytes += replica.SizeBytes
			} else {
				reportedRowBytes += replica.SizeBytes
			}
		}
		if engineBytes += int64(report.EngineBytes); payloadBytes > 0 {
			diskBytesPerPayloadByte = min(diskBytesPerPayloadByte, max(1, float64(report.PayloadBytes)/float64(payloadBytes)))
		}
	}
	ranges, isComplete := selectNewestReplicas(replicas)
	for _, replica := range ranges {
		switch sizeBytes, code := float64(replica.SizeBytes), replica.Range.Code; {
		case sizeBytes == 0:
		case code != nil:
			files.coded += sizeBytes * diskBytesPerPayloadByte * float64(code.DataFragmentCount)
		case holdsPayloads(replica):
			files.replicated += sizeBytes * diskBytesPerPayloadByte
		default: // The size of rows is before compression, and omits their log.
			files.replicated += sizeBytes * float64(engineBytes) / float64(reportedRowBytes)
		}
	}
	return files, isComplete
}

func holdsPayloads(replica *wire.PeerReport_Replica) bool {
	return wire.GetSpace(replica.Range.FirstGroup).HoldsPayloads()
}

// selectNewestReplicas returns disjoint replicas, and whether they cover all groups.
func selectNewestReplicas(replicas []*wire.PeerReport_Replica) (selected []*wire.PeerReport_Replica, isComplete bool) {
	slices.SortFunc(replicas, func(a, b *wire.PeerReport_Replica) int {
		return cmp.Or(cmp.Compare(a.Range.FirstGroup, b.Range.FirstGroup), cmp.Compare(b.Range.Generation, a.Range.Generation), cmp.Compare(b.SizeBytes, a.SizeBytes))
	})
	var nextGroup uint64
	for _, replica := range replicas {
		if replica.Range.FirstGroup != nextGroup {
			continue
		}
		if selected = append(selected, replica); replica.Range.LastGroup == math.MaxUint64 {
			return selected, true
		}
		nextGroup = replica.Range.LastGroup + 1
	}
	return nil, false
}
