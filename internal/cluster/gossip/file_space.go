package gossip

import (
	"math"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Redundancy describes how the bytes of files are stored.
type Redundancy struct {
	// NodeCount is the number of distinct nodes that each store an equal part of a chunk.
	NodeCount int
	// ExpansionFactor is the number of bytes on all disks for one byte of a file.
	ExpansionFactor float64
}

// Replication stores a whole copy on each voter.
var Replication = Redundancy{NodeCount: ReplicaCount, ExpansionFactor: ReplicaCount}

// diskID is equal for the nodes that share their space.
type diskID struct {
	host           string
	device, nodeID uint64
}

func getDiskID(record *wire.NodeRecord) diskID {
	if record.Device == 0 {
		return diskID{nodeID: record.NodeId}
	}
	return diskID{host: getHost(record), device: record.Device}
}

// ListCapacities returns the weights by which file bytes are spread over nodes. Those that share a disk get equal parts of it.
func ListCapacities(nodes []*wire.NodeRecord) []float64 {
	capacities := make([]float64, len(nodes))
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		for _, index := range indexes {
			capacities[index] = float64(max(nodes[index].CapacityBytes, 1)) / float64(len(indexes))
		}
	}
	return capacities
}

// ComputeFileSpace converts the space of nodes to bytes of files.
//
// A chunk's key decides its nodes, so a write cannot avoid a full one. The available
// bytes are therefore those after which the first disk is full, and not a sum.
func ComputeFileSpace(nodes []*wire.NodeRecord, redundancy Redundancy) *wire.FileSpace {
	if len(nodes) == 0 {
		return &wire.FileSpace{}
	}
	shares := ComputeShares(nodes, ListCapacities(nodes), float64(redundancy.NodeCount))
	capacityBytes, availableBytes := math.Inf(1), math.Inf(1)
	var usedDiskBytes, totalExpansion float64
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		// expansion is the number of bytes on this disk for one byte of a file.
		var expansion float64
		for _, index := range indexes {
			expansion += shares[index] * redundancy.ExpansionFactor / float64(redundancy.NodeCount)
			usedDiskBytes += float64(nodes[index].UsedBytes)
		}
		for _, index := range indexes {
			capacityBytes = min(capacityBytes, float64(nodes[index].CapacityBytes)/expansion)
			availableBytes = min(availableBytes, float64(nodes[index].AvailableBytes)/expansion)
		}
		totalExpansion += expansion
	}
	space := &wire.FileSpace{UsedBytes: uint64(math.Round(usedDiskBytes / totalExpansion)), AvailableBytes: uint64(math.Round(availableBytes))}
	space.CapacityBytes = max(uint64(math.Round(capacityBytes)), space.UsedBytes+space.AvailableBytes)
	return space
}
