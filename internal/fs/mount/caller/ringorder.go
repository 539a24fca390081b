package caller

import (
	"encoding/binary"
	"os"

	"github.com/prometheus/procfs"
)

// maxRingFieldStride is the largest distance between the heads and tails that begin struct io_rings.
// Older kernels give each a cache line. The two masks and the two entry counts follow them.
const maxRingFieldStride = 256

// ringOrder orders the submission entries of a ring, which programs fill circularly. With a mask of 0, none is later than another.
type ringOrder struct {
	inode      uint64
	tail, mask uint32
}

// readRingOrder reads struct io_rings, because fdinfo would need a search of all descriptors.
func readRingOrder(threadID uint32, mappings []*procfs.ProcMap, inode uint64) ringOrder {
	header := make([]byte, 4*maxRingFieldStride+12)
	for _, mapping := range mappings {
		if mapping.Pathname == ringPathname && mapping.Inode == inode && mapping.Offset == 0 && readMemory(threadID, uint64(mapping.StartAddr), header) == nil {
			return decodeRingOrder(header, inode)
		}
	}
	return ringOrder{inode: inode}
}

func decodeRingOrder(header []byte, inode uint64) ringOrder {
	order := binary.NativeEndian
	for _, stride := range []int{4, 64, 128, maxRingFieldStride} {
		if mask, entryCount := order.Uint32(header[4*stride:]), order.Uint32(header[4*stride+8:]); entryCount != 0 && entryCount == mask+1 {
			return ringOrder{inode, order.Uint32(header[stride:]), mask}
		}
	}
	return ringOrder{inode: inode}
}

// countLaterEntries takes the offset of an entry in its mapping of mappedLength bytes.
func (r ringOrder) countLaterEntries(offset, mappedLength int) uint32 {
	index := offset / entryLength
	if mappedLength > os.Getpagesize() && mappedLength > int(r.mask+1)*entryLength {
		index /= 2 // IORING_SETUP_SQE128
	}
	return (r.tail - 1 - uint32(index)) & r.mask
}
