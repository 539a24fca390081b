package caller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// IsSameCall reports whether c and other, which are longer than their first requests, are one system call.
func (c *Call) IsSameCall(other *Call) bool {
	return c.threadID == other.threadID && c.isWrite == other.isWrite &&
		c.completedCallCount == other.completedCallCount && slices.Equal(c.segments, other.segments)
}

// HasOverlappingSegments reports whether the buffer of c has one address at several positions.
func (c *Call) HasOverlappingSegments() bool {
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
