package caller

import (
	"bytes"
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
	// hasLongEntries reports IORING_SETUP_SQE128.
	hasLongEntries bool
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
			return ringOrder{inode: inode, tail: order.Uint32(header[stride:]), mask: mask}
		}
	}
	return ringOrder{inode: inode}
}

// detectEntryLength takes the mapping of the entries. One page can hold a small ring of either length. Long entries
// then reach beyond the short ones once half are used, and before that the second half of the first is unused.
func (r *ringOrder) detectEntryLength(entries []byte) {
	usedLength := len(entries)
	if usedLength <= os.Getpagesize() {
		usedLength = len(bytes.TrimRight(entries, "\x00"))
		r.hasLongEntries = usedLength > 2*entryLength && r.tail <= (r.mask+1)/2 && [entryLength]byte(entries[entryLength:]) == [entryLength]byte{}
	}
	r.hasLongEntries = r.hasLongEntries || usedLength > int(r.mask+1)*entryLength
}

// countLaterEntries takes the offset of an entry in its mapping.
func (r *ringOrder) countLaterEntries(offset int) uint32 {
	index := offset / entryLength
	if r.hasLongEntries {
		index /= 2
	}
	return (r.tail - 1 - uint32(index)) & r.mask
}
