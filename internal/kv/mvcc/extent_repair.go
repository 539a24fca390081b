package mvcc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// lostExtentTimestamp is in every snapshot, and below that of any extent that a repeated repair may find.
const lostExtentTimestamp = 1

// RepairExtentMap adds to batch what makes the extent map of headerKey valid, after any of its rows
// may have been lost, reverted or undeleted. It adds nothing if the header agrees with the extents.
//
// A gap cannot be told from a lost extent, so each becomes an extent with wire.LostSourceID.
func RepairExtentMap(source engine.Reader, batch *engine.Batch, group uint64, headerKey []byte) error {
	reader, prefix := NewReader(source, 0), wire.ExtentPrefix(headerKey)
	if reader.IsExtentMapIntact(group, headerKey) {
		return reader.Err()
	}
	header, extents := reader.Get(group, headerKey), reader.listStoredExtents(group, prefix)
	err := reader.Err()
	setValue := func(key []byte, value *wire.Value) {
		err = errors.Join(err, batch.SetEncoded(engine.EncodeKey(engine.TableLatest, group, key), value.SizeVT(), value.MarshalToSizedBufferVT))
	}

	repaired := copyValue(header)
	extendFields(repaired, wire.ExtentFieldCount)
	counted := &extentMap{fields: make([]int64, wire.ExtentFieldCount)}
	var gaps []*wire.Extent
	var endOffset int64
	addGap := func(gapEndOffset int64) {
		if endOffset < gapEndOffset {
			gaps = append(gaps, &wire.Extent{Offset: endOffset, Length: gapEndOffset - endOffset, SourceId: wire.LostSourceID, SourceOffset: endOffset})
		}
	}
	for index, isSuperseded := range findSupersededExtents(header, extents) {
		extent := extents[index]
		if isSuperseded {
			err = errors.Join(err, batch.Delete(engine.EncodeKey(engine.TableLatest, group, getExtentKey(prefix, extent.Extent))))
			continue
		}
		addGap(extent.Offset)
		counted.countExtent(extent.Extent, 1)
		endOffset, repaired.Timestamp = extent.GetEndOffset(), max(repaired.Timestamp, extent.value.Timestamp)
	}
	counted.fields[wire.ExtentFieldLength] = max(endOffset, header.GetField(wire.ExtentFieldLength))
	addGap(counted.fields[wire.ExtentFieldLength])

	// Nothing identifies an undeleted extent within a hole, so the header keeps the evidence for a check.
	hasSurplusExtent := repaired.Timestamp == header.GetTimestamp() && counted.fields[wire.ExtentFieldCoveredBytes] > header.GetField(wire.ExtentFieldCoveredBytes)
	for _, gap := range gaps {
		value := encodeExtent(gap, lostExtentTimestamp)
		value.Timestamp = lostExtentTimestamp
		setValue(getExtentKey(prefix, gap), value)
		counted.countExtent(gap, 1)
	}
	if header != nil && !hasSurplusExtent {
		copy(repaired.Fields, counted.fields)
		repaired.IsMarked = header.IsMarked
		setValue(headerKey, repaired)
	}
	return err
}

// IsExtentMapIntact reports whether the header at headerKey agrees with its extents.
func (r *Reader) IsExtentMapIntact(group uint64, headerKey []byte) bool {
	header, extents := r.Get(group, headerKey), r.listStoredExtents(group, wire.ExtentPrefix(headerKey))
	remaining := copyValue(header)
	extendFields(remaining, wire.ExtentFieldCount)
	uncounted := &extentMap{fields: remaining.Fields}
	for index, isSuperseded := range findSupersededExtents(header, extents) {
		// Every change of an extent also writes the header.
		if isSuperseded || extents[index].value.Timestamp > header.GetTimestamp() {
			return false
		}
		uncounted.countExtent(extents[index].Extent, -1)
	}
	return !slices.ContainsFunc(uncounted.fields[wire.ExtentFieldCoveredBytes:wire.ExtentFieldCount], func(count int64) bool { return count != 0 })
}

// listStoredExtents returns the extents under prefix without their data, in order of offset. They may overlap.
func (r *Reader) listStoredExtents(group uint64, prefix []byte) (extents []storedExtent) {
	for row := range r.Scan(NewSpan(group, prefix, wire.GetPrefixEnd(prefix))) {
		if len(row.Key) != len(prefix)+1+offsetLength {
			continue
		}
		if extent, isValid := decodeExtent(int64(binary.BigEndian.Uint64(row.Key[len(prefix)+1:])), row.Value); isValid {
			extent.Data, extent.value.Data = nil, nil
			extents = append(extents, extent)
		}
	}
	slices.SortFunc(extents, func(a, b storedExtent) int { return cmp.Compare(a.Offset, b.Offset) })
	return extents
}

// findSupersededExtents reports, for each of the sorted extents, whether a later row proves its deletion.
func findSupersededExtents(header *wire.Value, extents []storedExtent) []bool {
	isSuperseded := make([]bool, len(extents))
	for index, extent := range extents {
		if extent.value.Timestamp <= header.GetTimestamp() && extent.GetEndOffset() > header.GetField(wire.ExtentFieldLength) {
			isSuperseded[index] = true
		}
		for nextIndex := index + 1; nextIndex < len(extents) && extents[nextIndex].Offset < extent.GetEndOffset(); nextIndex++ {
			if extents[nextIndex].value.Timestamp > extent.value.Timestamp {
				isSuperseded[index] = true
			} else {
				isSuperseded[nextIndex] = true
			}
		}
	}
	return isSuperseded
}
