package capacity

import (
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ComputeSpace returns the space of the live nodes. returningNodes are down, and expected to return. code may be nil.
func ComputeSpace(holders, nodes, returningNodes []*wire.NodeRecord, code *wire.ErasureCode) *wire.SpaceResponse {
	// A node that restarts keeps its part of the files, and must store its part of what is written meanwhile.
	space := &wire.SpaceResponse{Files: ComputeFileSpace(holders, slices.Concat(returningNodes, nodes), code), AvailableShares: computeAvailableShares(nodes)}
	space.LacksSpaceForCopies = computeCopyShortage(EstimateFileBytes(holders, code), slices.Concat(returningNodes, nodes), code) > 0
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		space.CapacityBytes += nodes[indexes[0]].CapacityBytes
		space.AvailableBytes += nodes[indexes[0]].AvailableBytes
		for _, index := range indexes {
			space.UsedBytes += nodes[index].UsedBytes
		}
	}
	return space
}

// ComputeShortage returns the disk space that remainingNodes lack for files, including a rewrite as copies if they cannot hold code.
func ComputeShortage(files FileBytes, remainingNodes []*wire.NodeRecord, code *wire.ErasureCode) uint64 {
	shortageBytes := computePlacementShortage(files, remainingNodes, code)
	if CanPlaceCode(remainingNodes, code) {
		return shortageBytes
	}
	return max(shortageBytes, computeCopyShortage(files, remainingNodes, code))
}
