package wire

import (
	"encoding/binary"
	"math"
	"slices"
)

// The fields of an extent map's header that the store maintains. The owner of
// the header may use the indexes from ExtentFieldCount upward.
const (
	// ExtentFieldLength is the offset at which APPEND writes. WriteExtent raises it.
	ExtentFieldLength = iota
	// ExtentFieldCoveredBytes is the total length of the extents.
	ExtentFieldCoveredBytes
	// ExtentFieldInlineBytes is the total length of the inline extents.
	ExtentFieldInlineBytes
	// ExtentFieldInlineCount is the number of inline extents.
	ExtentFieldInlineCount
	// ExtentFieldCount is the number of fields that the store maintains.
	ExtentFieldCount
)

// LostSourceID is the source of an extent whose bytes a recovery could not locate. It has no intents, so a read fails.
const LostSourceID uint64 = math.MaxUint64

// ExtentPrefix returns the prefix of the keys that hold the extents of headerKey.
func ExtentPrefix(headerKey []byte) []byte {
	return slices.Concat(headerKey, []byte{'e'})
}

// ReleasedExtentPrefix returns the prefix of the keys that hold the displaced
// source extents of headerKey, in order of displacement.
func ReleasedExtentPrefix(headerKey []byte) []byte {
	return slices.Concat(headerKey, []byte{'r'})
}

// AppendOffset returns a new key of prefix and the non-negative offset. Such keys sort by offset.
func AppendOffset(prefix []byte, offset int64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(offset))
}

// GetPrefixEnd returns the first key above every key that begins with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index, last := range slices.Backward(prefix) {
		if last != 0xff {
			return append(slices.Clone(prefix[:index]), last+1)
		}
	}
	return nil
}

// GetEndOffset returns the offset after the last byte of the extent.
func (e *Extent) GetEndOffset() int64 {
	return e.Offset + e.Length
}

// GetSourceEndOffset returns the source offset after the last byte of the extent.
func (e *Extent) GetSourceEndOffset() int64 {
	return e.SourceOffset + e.Length
}

// IsInline reports whether the extent holds its bytes itself.
func (e *Extent) IsInline() bool {
	return e.SourceId == 0
}

// IsLost reports whether the extent has LostSourceID. Such an extent can be as long as any hole.
func (e *Extent) IsLost() bool {
	return e.SourceId == LostSourceID
}

// ContainsSource reports whether the source interval of the extent contains that of inner, which has the same source.
func (e *Extent) ContainsSource(inner *Extent) bool {
	return e.SourceOffset <= inner.SourceOffset && inner.GetSourceEndOffset() <= e.GetSourceEndOffset()
}

// IsContinuedBy reports whether next follows the source extent in the file and in its source, in the same space.
func (e *Extent) IsContinuedBy(next *Extent) bool {
	return e.SourceId == next.SourceId && e.IsCoded == next.IsCoded && e.GetSourceEndOffset() == next.SourceOffset && e.GetEndOffset() == next.Offset
}

// HasSameLocation compares two extents apart from their data.
func (e *Extent) HasSameLocation(other *Extent) bool {
	return e.Offset == other.Offset && e.Length == other.Length && e.SourceId == other.SourceId && e.SourceOffset == other.SourceOffset
}

// Slice returns the part of the extent within [offset, endOffset), which must
// overlap it. The result shares Data, unless a scan has omitted Data.
func (e *Extent) Slice(offset, endOffset int64) *Extent {
	offset, endOffset = max(offset, e.Offset), min(endOffset, e.GetEndOffset())
	part := &Extent{Offset: offset, Length: endOffset - offset, SourceId: e.SourceId, IsCoded: e.IsCoded}
	if !e.IsInline() {
		part.SourceOffset = e.SourceOffset + offset - e.Offset
	} else if len(e.Data) > 0 {
		part.Data = e.Data[offset-e.Offset : endOffset-e.Offset]
	}
	return part
}

// GetField returns the field at index, or 0 if the value or the field is absent.
func (v *Value) GetField(index uint32) int64 {
	if int(index) >= len(v.GetFields()) {
		return 0
	}
	return v.Fields[index]
}
