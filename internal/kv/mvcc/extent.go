package mvcc

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// An extent is an ordinary key: wire.ExtentPrefix, a kind and the extent's end
// offset, so that one seek finds the first extent of a kind that ends after an
// offset. Value.data holds inline bytes, and the fields are these.
const (
	extentFieldLength = iota
	extentFieldSourceID
	extentFieldSourceOffset
	// extentFieldWriteTimestamp is when the newest byte was written. Clipping keeps it.
	extentFieldWriteTimestamp
	// extentFieldIsCoded is 1 or absent.
	extentFieldIsCoded
)

// The two kinds have separate keys, because a source extent that replaces many
// inline ones covers their tombstones. With shared keys, each seek into it
// would step over them until the engine has compacted them away.
const (
	inlineKind = 'i'
	sourceKind = 's'
)

const offsetLength = 8

func encodeExtentKey(prefix []byte, kind byte, endOffset int64) []byte {
	return wire.AppendOffset(append(slices.Clip(prefix), kind), endOffset)
}

func getExtentKey(prefix []byte, extent *wire.Extent) []byte {
	if extent.SourceId == 0 {
		return encodeExtentKey(prefix, inlineKind, extent.GetEndOffset())
	}
	return encodeExtentKey(prefix, sourceKind, extent.GetEndOffset())
}

// storedExtent is an extent with the value that holds it.
type storedExtent struct {
	*wire.Extent
	value *wire.Value
}

// decodeExtent fails for a key under the prefix that WriteExtent did not write.
func decodeExtent(endOffset int64, value *wire.Value) (storedExtent, bool) {
	extent := &wire.Extent{
		Length:       value.GetField(extentFieldLength),
		Data:         value.GetData(),
		SourceId:     uint64(value.GetField(extentFieldSourceID)),
		SourceOffset: value.GetField(extentFieldSourceOffset),
		IsCoded:      value.GetField(extentFieldIsCoded) != 0,
	}
	extent.Offset = endOffset - extent.Length
	return storedExtent{extent, value}, validateExtent(extent) == nil
}

// scanExtents yields the extents that overlap [offset, endOffset), unclipped. It
// looks for inline extents only in the gaps between source extents. In a Writer, the
// data of an extent is valid only until the next, so a compaction copies nothing that it replaces.
func (r *Reader) scanExtents(group uint64, prefix []byte, offset, endOffset int64) iter.Seq[storedExtent] {
	return func(yield func(storedExtent) bool) {
		gapOffset := offset
		yieldGap := func(gapEndOffset, maxEndOffset int64) bool {
			for extent := range r.scanKind(group, prefix, inlineKind, gapOffset, gapEndOffset, maxEndOffset) {
				if !yield(extent) {
					return false
				}
			}
			return true
		}
		for extent := range r.scanKind(group, prefix, sourceKind, offset, endOffset, math.MaxInt64) {
			if !yieldGap(extent.Offset, extent.Offset) || !yield(extent) {
				return
			}
			gapOffset = extent.GetEndOffset()
		}
		yieldGap(endOffset, min(endOffset, math.MaxInt64-wire.MaxDataSize)+wire.MaxDataSize)
	}
}

// scanKind yields the extents of kind that overlap [offset, endOffset) and end at or before maxEndOffset.
func (r *Reader) scanKind(group uint64, prefix []byte, kind byte, offset, endOffset, maxEndOffset int64) iter.Seq[storedExtent] {
	return func(yield func(storedExtent) bool) {
		if offset >= endOffset {
			return
		}
		firstKey := encodeExtentKey(prefix, kind, offset+1)
		for row := range r.scanWithoutCopies(NewSpan(group, firstKey, append(encodeExtentKey(prefix, kind, maxEndOffset), 0))) {
			if len(row.Key) != len(firstKey) {
				continue
			}
			extent, isValid := decodeExtent(int64(binary.BigEndian.Uint64(row.Key[len(row.Key)-offsetLength:])), row.Value)
			// Stopping at the last extent spares a walk over the tombstones after it.
			if isValid && (extent.Offset >= endOffset || !yield(extent) || extent.GetEndOffset() >= endOffset) {
				return
			}
		}
	}
}

// ScanExtents yields the extents of headerKey, clipped to [offset, endOffset).
func (r *Reader) ScanExtents(group uint64, headerKey []byte, offset, endOffset int64) iter.Seq[*wire.Extent] {
	return func(yield func(*wire.Extent) bool) {
		for extent := range r.scanExtents(group, wire.ExtentPrefix(headerKey), offset, endOffset) {
			if !yield(extent.Slice(offset, endOffset)) {
				return
			}
		}
	}
}

// extentMap changes the extents of one header. No extent ends after the header's length.
//
// Its mutations return nil once they are complete. At Writer.CostLimit they instead return
// their progress, with which a later Writer calls them again. The first call passes nil.
type extentMap struct {
	writer    *Writer
	group     uint64
	headerKey []byte
	prefix    []byte
	// fields are the fields of the header's new version, which the caller writes.
	fields []int64
}

func (w *Writer) openExtentMap(group uint64, headerKey []byte, header *wire.Value) *extentMap {
	extendFields(header, wire.ExtentFieldCount)
	return &extentMap{writer: w, group: group, headerKey: headerKey, prefix: wire.ExtentPrefix(headerKey), fields: header.Fields}
}

func (m *extentMap) write(write *wire.WriteExtent, progress *wire.Continuation) *wire.Continuation {
	extent := write.Extent.Slice(0, math.MaxInt64)
	switch write.Mode {
	case wire.WriteExtent_REPLACE:
		if progress != nil {
			return m.replace(extent.Slice(progress.Offset, math.MaxInt64), write.ReadTimestamp, progress.FillsHoles)
		}
		fillsHoles := write.CoveredBytes > 0 && m.countUnchangedBytes(extent, write.ReadTimestamp) == write.CoveredBytes
		return m.replace(extent, write.ReadTimestamp, fillsHoles)
	case wire.WriteExtent_RELEASE:
		m.release(extent)
		return nil
	case wire.WriteExtent_APPEND:
		// A writer excludes this with a condition on the length.
		if extent.Offset = m.fields[wire.ExtentFieldLength]; validateExtent(extent) != nil {
			m.release(write.Extent)
			return nil
		}
	case wire.WriteExtent_AT_OFFSET:
		if next := m.clip(extent.Offset, min(extent.GetEndOffset(), m.fields[wire.ExtentFieldLength]), progress); next != nil {
			return next
		}
	}
	m.insert(extent)
	m.fields[wire.ExtentFieldLength] = max(m.fields[wire.ExtentFieldLength], extent.GetEndOffset())
	return nil
}

func (m *extentMap) clip(offset, endOffset int64, progress *wire.Continuation) *wire.Continuation {
	offset = max(offset, progress.GetOffset())
	for extent := range m.writer.scanExtents(m.group, m.prefix, offset, endOffset) {
		if m.writer.isAtCostLimit() {
			return &wire.Continuation{Offset: extent.Offset}
		}
		m.removePart(extent, offset, endOffset)
	}
	return nil
}

// countUnchangedBytes returns the length of the extents within span that were written by readTimestamp.
// It can only fall. While it has not, every hole in span was also a hole at readTimestamp.
func (m *extentMap) countUnchangedBytes(span *wire.Extent, readTimestamp int64) (byteCount int64) {
	for extent := range m.writer.scanExtents(m.group, m.prefix, span.Offset, span.GetEndOffset()) {
		m.writer.cost += visitCost
		if extent.value.GetField(extentFieldWriteTimestamp) <= readTimestamp {
			byteCount += extent.Slice(span.Offset, span.GetEndOffset()).Length
		}
	}
	return byteCount
}

// replace puts the parts of replacement over the extents that were written by
// readTimestamp, and with fillsHoles, over each hole between two of them.
func (m *extentMap) replace(replacement *wire.Extent, readTimestamp int64, fillsHoles bool) (progress *wire.Continuation) {
	offset, endOffset := replacement.Offset, replacement.GetEndOffset()
	// Each run is a maximal interval that was removed.
	type run struct{ offset, endOffset int64 }
	var runs []run
	continuesRun := false
	for extent := range m.writer.scanExtents(m.group, m.prefix, offset, endOffset) {
		if extent.value.GetField(extentFieldWriteTimestamp) > readTimestamp {
			m.writer.cost += visitCost
			continuesRun = false
			continue
		}
		// The extents that a step passes count toward its limit, so it could otherwise end without progress.
		if len(runs) > 0 && m.writer.isAtCostLimit() {
			endOffset = max(runs[len(runs)-1].endOffset, extent.Offset)
			if progress = (&wire.Continuation{Offset: endOffset, FillsHoles: fillsHoles}); continuesRun {
				runs[len(runs)-1].endOffset = endOffset
			}
			break
		}
		removed := m.removePart(extent, offset, endOffset)
		if last := len(runs) - 1; continuesRun || last >= 0 && runs[last].endOffset == removed.Offset {
			runs[last].endOffset = removed.GetEndOffset()
		} else {
			runs = append(runs, run{removed.Offset, removed.GetEndOffset()})
		}
		continuesRun = fillsHoles
	}
	for _, run := range runs {
		if offset < run.offset {
			m.release(replacement.Slice(offset, run.offset))
		}
		m.insert(replacement.Slice(run.offset, run.endOffset))
		offset = run.endOffset
	}
	if offset < endOffset {
		m.release(replacement.Slice(offset, endOffset))
	}
	return progress
}

// removePart removes and releases the part of extent within [offset, endOffset), and returns it.
func (m *extentMap) removePart(extent storedExtent, offset, endOffset int64) *wire.Extent {
	writeTimestamp := extent.value.GetField(extentFieldWriteTimestamp)
	isPartial := extent.Offset < offset || endOffset < extent.GetEndOffset()
	if isPartial && extent.IsInline() && m.writer.buffer.findValue(engine.EncodeKey(engine.TableLatest, m.group, getExtentKey(m.prefix, extent.Extent))) == nil {
		// The buffer keeps the remaining parts beyond the scan that owns the data.
		extent.Data = slices.Clone(extent.Data)
		m.writer.cost += extent.Length
	}
	m.deleteExtent(extent)
	if extent.Offset < offset {
		m.putExtent(extent.Slice(extent.Offset, offset), writeTimestamp)
	}
	if endOffset < extent.GetEndOffset() {
		m.putExtent(extent.Slice(endOffset, extent.GetEndOffset()), writeTimestamp)
	}
	removed := extent.Slice(offset, endOffset)
	m.release(removed)
	return removed
}

// insert adds extent, which overlaps no other, and joins it to its predecessor if it continues it.
func (m *extentMap) insert(extent *wire.Extent) {
	if extent.SourceId != 0 {
		predecessor, isValid := decodeExtent(extent.Offset, m.writer.Get(m.group, encodeExtentKey(m.prefix, sourceKind, extent.Offset)))
		if isValid && predecessor.IsContinuedBy(extent) {
			m.deleteExtent(predecessor)
			predecessor.Length += extent.Length
			extent = predecessor.Extent
		}
	}
	m.putExtent(extent, m.writer.Timestamp)
}

func encodeExtent(extent *wire.Extent, writeTimestamp int64) *wire.Value {
	value := &wire.Value{Data: extent.Data, Fields: []int64{
		extentFieldLength:         extent.Length,
		extentFieldSourceID:       int64(extent.SourceId),
		extentFieldSourceOffset:   extent.SourceOffset,
		extentFieldWriteTimestamp: writeTimestamp,
	}}
	if extent.IsCoded {
		value.Fields = append(value.Fields, 1)
	}
	return value
}

func (m *extentMap) putExtent(extent *wire.Extent, writeTimestamp int64) {
	m.writer.writeVersion(m.group, getExtentKey(m.prefix, extent), nil, encodeExtent(extent, writeTimestamp))
	m.countExtent(extent, 1)
}

func (m *extentMap) deleteExtent(extent storedExtent) {
	m.writer.writeVersion(m.group, getExtentKey(m.prefix, extent.Extent), extent.value, nil)
	m.countExtent(extent.Extent, -1)
}

func (m *extentMap) countExtent(extent *wire.Extent, sign int64) {
	m.fields[wire.ExtentFieldCoveredBytes] += sign * extent.Length
	if extent.SourceId == 0 {
		m.fields[wire.ExtentFieldInlineBytes] += sign * extent.Length
		m.fields[wire.ExtentFieldInlineCount] += sign
	}
}

// release records that the map no longer refers to the source bytes of extent.
func (m *extentMap) release(extent *wire.Extent) {
	if extent.SourceId == 0 || extent.IsLost() {
		return
	}
	data, err := extent.MarshalVT()
	m.writer.recordError(err)
	m.writer.releaseCount++
	key := wire.AppendOffset(wire.ReleasedExtentPrefix(m.headerKey), m.writer.Timestamp)
	key = binary.BigEndian.AppendUint32(slices.Clip(key), m.writer.releaseCount)
	m.writer.writeVersion(m.group, key, nil, &wire.Value{Data: data, IsMarked: true})
}
