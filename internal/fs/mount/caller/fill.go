package caller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// CanRepeatBuffer reports whether each request that is taken for a part of the read c can be served from its filled buffer.
// Overlapping segments keep only their last bytes. That suits c, but not a ring's read of the same bytes on its return path.
func (c *Call) CanRepeatBuffer() bool { return !c.hasOverlappingSegments() || !hasRing(c.threadID) }

// hasOverlappingSegments reports whether the buffer of c has one address at several positions.
func (c *Call) hasOverlappingSegments() bool {
	var endAddress uintptr
	for _, segment := range slices.SortedFunc(slices.Values(c.segments), func(a, b unix.RemoteIovec) int { return cmp.Compare(a.Base, b.Base) }) {
		if segment.Len > 0 && segment.Base < endAddress {
			return true
		}
		endAddress = max(endAddress, segment.Base+uintptr(segment.Len))
	}
	return false
}

// StoreAt copies data to position in the buffer of a read call, which must not return meanwhile.
// It can block as ReadAt does. After ErrBadAddress, any part of data may have been stored.
func (c *Call) StoreAt(data []byte, position int64) error {
	if len(data) == 0 {
		return nil
	}
	segments := sliceSegments(c.segments, position, len(data))
	isMapped, err := hasMappedSegment(c.threadID, segments)
	if err != nil {
		return classifyError("the mappings of a reader", err)
	}
	return runWithoutDescriptors(func() error {
		if isMapped {
			return storeSegments(c.threadID, segments, data)
		}
		local := []unix.Iovec{{Base: &data[0]}}
		local[0].SetLen(len(data))
		length, err := unix.ProcessVMWritev(int(c.threadID), local, segments, 0)
		if errors.Is(err, unix.EFAULT) || err == nil && length < len(data) {
			return ErrBadAddress
		} else if err != nil {
			return classifyError(fmt.Sprintf("memory of thread %d", c.threadID), err)
		}
		return nil
	})
}
