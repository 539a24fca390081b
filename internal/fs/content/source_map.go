package content

import (
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxMappedIntervalCount limits the intervals of a sourceMap, so that the commit of its staging fits in
// one log entry. Further bytes are replicated in their original groups, and recoded later.
const maxMappedIntervalCount = 4096

// sourceMap records where a staging has stored the bytes of its original sources. Bytes that it
// lacks are replicated at their original source offsets. It is safe for concurrent use.
type sourceMap struct {
	intervalCount atomic.Int64

	mutex sync.Mutex
	// bySource holds sorted, disjoint extents for each original source ID. Their offsets are original source offsets.
	bySource map[uint64][]*wire.Extent
}

// mappedInterval is an element of sourceMap.bySource.
type mappedInterval struct {
	originalSourceID uint64
	stored           *wire.Extent
}

// setInterval replaces what the map says about the bytes of interval.
func (m *sourceMap) setInterval(interval mappedInterval) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored, extents := interval.stored, m.bySource[interval.originalSourceID]
	// These indexes include the neighbors that only touch stored.
	firstIndex := sort.Search(len(extents), func(index int) bool { return extents[index].GetEndOffset() >= stored.Offset })
	endIndex := sort.Search(len(extents), func(index int) bool { return extents[index].Offset > stored.GetEndOffset() })
	var parts []*wire.Extent
	if firstIndex < endIndex && extents[firstIndex].Offset < stored.Offset {
		parts = appendJoined(parts, extents[firstIndex].Slice(0, stored.Offset))
	}
	if stored.IsCoded || stored.SourceId != interval.originalSourceID {
		parts = appendJoined(parts, stored.CloneVT())
	}
	if firstIndex < endIndex && extents[endIndex-1].GetEndOffset() > stored.GetEndOffset() {
		parts = appendJoined(parts, extents[endIndex-1].Slice(stored.GetEndOffset(), math.MaxInt64))
	}
	if m.bySource == nil {
		m.bySource = map[uint64][]*wire.Extent{}
	}
	m.bySource[interval.originalSourceID] = slices.Replace(extents, firstIndex, endIndex, parts...)
	m.intervalCount.Add(int64(len(parts) - (endIndex - firstIndex)))
}

// appendJoined extends the last of extents if next continues it.
func appendJoined(extents []*wire.Extent, next *wire.Extent) []*wire.Extent {
	if lastIndex := len(extents) - 1; lastIndex >= 0 && extents[lastIndex].IsContinuedBy(next) {
		extents[lastIndex].Length += next.Length
		return extents
	}
	return append(extents, next)
}

// locateExtent divides an extent of an original source into the consecutive extents that name its stored bytes.
func (m *sourceMap) locateExtent(extent *wire.Extent) (parts []*wire.Extent) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	offset := extent.Offset
	for _, stored := range FindOverlapping(m.bySource[extent.SourceId], extent.SourceOffset, extent.GetSourceEndOffset()) {
		part := stored.Slice(extent.SourceOffset, extent.GetSourceEndOffset())
		if part.Offset += extent.Offset - extent.SourceOffset; offset < part.Offset {
			parts = append(parts, extent.Slice(offset, part.Offset))
		}
		parts, offset = append(parts, part), part.GetEndOffset()
	}
	if offset < extent.GetEndOffset() {
		parts = append(parts, extent.Slice(offset, extent.GetEndOffset()))
	}
	return parts
}

// listCodedChunks returns the coded part of each chunk, which consists of whole intents.
func (m *sourceMap) listCodedChunks() (chunks []mappedInterval) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, sourceID := range slices.Sorted(maps.Keys(m.bySource)) {
		for _, stored := range m.bySource[sourceID] {
			if !stored.IsCoded {
				continue
			}
			for chunk := range SplitSource(stored, schema.ChunkSize) {
				chunks = append(chunks, mappedInterval{sourceID, chunk})
			}
		}
	}
	return chunks
}
