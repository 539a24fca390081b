package capacity

import (
	"math"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ReplicaCount is the number of voters of a metadata or data range.
const ReplicaCount = 3

// redundancy describes how the bytes of files are stored.
type redundancy struct {
	// Each of nodeCount distinct nodes stores one part of a chunk, and requiredCount parts are as long as the chunk.
	nodeCount, requiredCount float64
}

// getRedundancy returns the redundancy of three copies if code is nil.
func getRedundancy(code *wire.ErasureCode) redundancy {
	if code == nil {
		return redundancy{ReplicaCount, 1}
	}
	return redundancy{float64(code.GetFragmentCount()), float64(code.DataFragmentCount)}
}

// GetMemberCount returns the number of nodes that store a chunk under code, which is nil for copies.
func GetMemberCount(code *wire.ErasureCode) int { return int(getRedundancy(code).nodeCount) }

// chooseRedundancy returns how nodes store large files.
func chooseRedundancy(nodes []*wire.NodeRecord, code *wire.ErasureCode) redundancy {
	if !CanPlaceCode(nodes, code) {
		code = nil
	}
	return getRedundancy(code)
}

// computeExpansions returns the bytes on each of nodes for one byte of a file.
func (r redundancy) computeExpansions(nodes []*wire.NodeRecord, weights []float64) []float64 {
	expansions := ComputeShares(nodes, weights, r.nodeCount)
	for index := range expansions {
		expansions[index] /= r.requiredCount
	}
	return expansions
}

// FileBytes is the bytes of files that are stored as fragments, and as copies.
type FileBytes struct{ coded, replicated float64 }

// EstimateFileBytes derives them from the used bytes of nodes. Unlike CountFileBytes, it counts a moving replica on both of its nodes.
func EstimateFileBytes(nodes []*wire.NodeRecord, code *wire.ErasureCode) FileBytes {
	var codedBytes, replicatedBytes float64
	for _, record := range nodes {
		fragmentBytes := min(record.CodedBytes, record.UsedBytes) // A new replica has its keys before its bytes.
		codedBytes += float64(fragmentBytes + record.LostCodedBytes)
		replicatedBytes += float64(record.UsedBytes - fragmentBytes + record.LostReplicatedBytes)
	}
	coded := getRedundancy(code)
	return FileBytes{codedBytes * coded.requiredCount / coded.nodeCount, replicatedBytes / ReplicaCount}
}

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

// ListCapacities returns the weights by which file bytes are spread over nodes. Nodes that share a disk get equal parts of it.
func ListCapacities(nodes []*wire.NodeRecord) []float64 {
	capacities := make([]float64, len(nodes))
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		for _, index := range indexes {
			capacities[index] = float64(max(nodes[index].CapacityBytes, 1)) / float64(len(indexes))
		}
	}
	return capacities
}

// ComputeFileSpace converts the used space of holders and the other space of nodes to bytes of files.
// New bytes count as coded if nodes can hold code, which may be nil.
//
// A chunk's key decides its nodes, so a write cannot avoid a full one. The available
// bytes are therefore those after which the first disk is full, and not a sum.
func ComputeFileSpace(holders, nodes []*wire.NodeRecord, code *wire.ErasureCode) *wire.FileSpace {
	if len(nodes) == 0 {
		return &wire.FileSpace{}
	}
	expansions := chooseRedundancy(nodes, code).computeExpansions(nodes, ListCapacities(nodes))
	capacityBytes, availableBytes := math.Inf(1), math.Inf(1)
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		// expansion is the number of bytes on this disk for one byte of a file.
		var expansion float64
		for _, index := range indexes {
			expansion += expansions[index]
		}
		for _, index := range indexes {
			capacityBytes = min(capacityBytes, float64(nodes[index].CapacityBytes)/expansion)
			availableBytes = min(availableBytes, float64(nodes[index].AvailableBytes)/expansion)
		}
	}
	files := EstimateFileBytes(holders, code)
	space := &wire.FileSpace{UsedBytes: uint64(math.Round(files.coded + files.replicated)), AvailableBytes: uint64(math.Round(availableBytes))}
	space.CapacityBytes = max(uint64(math.Round(capacityBytes)), space.UsedBytes+space.AvailableBytes)
	return space
}

// ListUsableBytes returns the used and the available bytes of each of nodes. Nodes that share a disk get equal parts of the latter.
func ListUsableBytes(nodes []*wire.NodeRecord) []float64 {
	usableBytes := make([]float64, len(nodes))
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		for _, index := range indexes {
			usableBytes[index] = max(1, float64(nodes[index].UsedBytes)+float64(nodes[index].AvailableBytes)/float64(len(indexes)))
		}
	}
	return usableBytes
}

// computeAvailableShares returns the value of wire.SpaceResponse.AvailableShares.
func computeAvailableShares(nodes []*wire.NodeRecord) map[uint64]uint32 {
	shares, minShare, maxShare := map[uint64]uint32{}, math.Inf(1), 0.0
	for _, record := range nodes {
		if record.CapacityBytes > 0 {
			share := max(1e6*float64(record.AvailableBytes)/float64(record.CapacityBytes), 1)
			shares[record.NodeId], minShare, maxShare = uint32(share), min(minShare, share), max(maxShare, share)
		}
	}
	if minShare >= wire.OverfillRatio*maxShare {
		return nil
	}
	return shares
}

// computePlacementShortage returns the bytes by which files exceed the disks of nodes, in the best placement.
func computePlacementShortage(files FileBytes, nodes []*wire.NodeRecord, code *wire.ErasureCode) uint64 {
	return computeExcessBytes(files, nodes, ListUsableBytes(nodes), code)
}

// computeExcessBytes is computePlacementShortage for nodes that may store usableBytes each.
func computeExcessBytes(files FileBytes, nodes []*wire.NodeRecord, usableBytes []float64, code *wire.ErasureCode) uint64 {
	if len(nodes) == 0 {
		return 0
	}
	codedExpansions := chooseRedundancy(nodes, code).computeExpansions(nodes, usableBytes)
	var shortageBytes float64
	for index, expansion := range getRedundancy(nil).computeExpansions(nodes, usableBytes) {
		shortageBytes += max(0, files.replicated*expansion+files.coded*codedExpansions[index]-usableBytes[index])
	}
	return uint64(math.Round(shortageBytes))
}
