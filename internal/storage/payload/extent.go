package payload

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// extent is an interval of a segment. Both fields are multiples of buffer.Alignment.
type extent struct {
	offset, length int64
}

func alignUp(length, alignment int64) int64 {
	return (length + alignment - 1) / alignment * alignment
}

func getExtent(location *wire.PayloadLocation) extent {
	return extent{offset: location.Offset, length: alignUp(int64(location.Reference.Length), buffer.Alignment)}
}

// freeList holds disjoint extents in offset order.
type freeList []extent

// buildFreeList returns the parts of [0, size) outside allocated, whose extents
// may overlap. It sorts allocated.
func buildFreeList(allocated []extent, size int64) freeList {
	slices.SortFunc(allocated, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	var list freeList
	var offset int64
	for _, next := range append(allocated, extent{offset: size}) {
		if end := min(next.offset, size); end > offset {
			list = append(list, extent{offset: offset, length: end - offset})
		}
		offset = max(offset, next.offset+next.length)
	}
	return list
}

// takeFirstFit removes length bytes from the first extent that has them.
func (l *freeList) takeFirstFit(length int64) (taken extent, isFound bool) {
	index := slices.IndexFunc(*l, func(free extent) bool { return free.length >= length })
	if index < 0 {
		return extent{}, false
	}
	free := &(*l)[index]
	taken = extent{offset: free.offset, length: length}
	free.offset += length
	free.length -= length
	if free.length == 0 {
		*l = slices.Delete(*l, index, index+1)
	}
	return taken, true
}

func (l *freeList) getMaxLength() (maxLength int64) {
	for _, free := range *l {
		maxLength = max(maxLength, free.length)
	}
	return maxLength
}
