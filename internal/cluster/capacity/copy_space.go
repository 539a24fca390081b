package capacity

import (
	"github.com/nereidfs/nereid/internal/net/wire"
)

// stripeBytes is what a node rewrites at a time.
const stripeBytes = 16 << 20

// GetCopyMarginBytes returns the available space below which a node with capacityBytes receives no copy of a coded chunk.
// Unless the disk is tiny, that is at least one stripe for the rewrite and one for users.
func GetCopyMarginBytes(capacityBytes uint64) uint64 {
	reserveBytes := uint64(wire.GetReserveBytes(int64(capacityBytes)))
	return max(stripeBytes, min(reserveBytes, 2*stripeBytes), reserveBytes/2)
}

// duplicateFloorPercent is the available share of a node below which it receives no second copy of bytes that a snapshot retains.
// It is twice the share below which no snapshot is created, so a schedule keeps rotating, which frees the first copies.
const duplicateFloorPercent = 20

// HasRewriteSpace reports whether a node may receive the bytes of a background rewrite. isRetained means that
// a snapshot keeps the former bytes, so the rewrite frees nothing.
func HasRewriteSpace(capacityBytes, usedBytes, availableBytes uint64, isRetained bool) bool {
	return availableBytes >= GetCopyMarginBytes(capacityBytes) && (!isRetained || HasDuplicateSpace(usedBytes, availableBytes))
}

// HasDuplicateSpace compares the space of a node or a cluster with duplicateFloorPercent. It omits the space of other programs.
func HasDuplicateSpace(usedBytes, availableBytes uint64) bool {
	return availableBytes >= (usedBytes+availableBytes)/100*duplicateFloorPercent
}

// computeCopyShortage returns the bytes that nodes lack for three copies of files, and
// for GetCopyMarginBytes on each disk. It is 0 if files have no fragment to rewrite.
func computeCopyShortage(files FileBytes, nodes []*wire.NodeRecord, code *wire.ErasureCode) uint64 {
	if files.coded == 0 {
		return 0
	}
	usableBytes := ListUsableBytes(nodes)
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		for _, index := range indexes {
			usableBytes[index] = max(1, usableBytes[index]-float64(GetCopyMarginBytes(nodes[index].CapacityBytes))/float64(len(indexes)))
		}
	}
	return computeExcessBytes(files, nodes, usableBytes, code)
}
