package content

import (
	"hash/maphash"

	"github.com/nereidfs/nereid/internal/net/wire"
)

var fingerprintSeed = maphash.MakeSeed()

// GetFingerprint identifies the bytes [offset, endOffset) of the span without reading their sources, and is never 0.
// Within one process, equal fingerprints of an interval mean equal bytes and an equal end of the file within it,
// because a source byte never changes. Like GetHeader, it is best called after the first ReadAt.
func (v *View) GetFingerprint(offset, endOffset int64) uint64 {
	v.mutex.Lock()
	state := v.snapshot
	v.isDelivered = true
	v.mutex.Unlock()

	var hash maphash.Hash
	hash.SetSeed(fingerprintSeed)
	endOffset = max(offset, min(endOffset, state.header.GetField(wire.ExtentFieldLength)))
	maphash.WriteComparable(&hash, endOffset)
	for _, extent := range FindOverlapping(state.extents, offset, endOffset) {
		part := extent.Slice(offset, endOffset)
		maphash.WriteComparable(&hash, [...]int64{part.Offset, part.Length, int64(part.SourceId), part.SourceOffset})
		_, _ = hash.Write(part.Data) // It cannot fail.
	}
	return max(1, hash.Sum64())
}
