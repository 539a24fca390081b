package chunkclient

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	maxCachedLayoutCount = 8 << 10
	// maxLayoutLength bounds the payloads that are remembered for one prefix.
	maxLayoutLength = 32
)

// payloadBounds is the interval of a byte stream that one payload holds.
type payloadBounds struct {
	offset int64
	length uint32
}

func (b payloadBounds) containsOffset(offset int64) bool {
	return b.offset <= offset && offset < b.offset+int64(b.length)
}

func getFullBounds(offset int64) payloadBounds {
	return payloadBounds{offset - offset%wire.MaxPayloadSize, wire.MaxPayloadSize}
}

type streamKey struct {
	group  uint64
	prefix string
}

// layoutCache remembers the short coded payloads that were read. The member that has a byte
// depends on the bounds of its payload, and a wrong guess costs a round trip.
type layoutCache struct {
	entries *lru.Cache[streamKey, []payloadBounds]
}

func newLayoutCache() *layoutCache {
	entries, _ := lru.New[streamKey, []payloadBounds](maxCachedLayoutCount) // The only error is a size that is not positive.
	return &layoutCache{entries}
}

// guessBounds returns bounds that contain offset.
func (c *layoutCache) guessBounds(group uint64, prefix []byte, offset int64) payloadBounds {
	layout, _ := c.entries.Get(streamKey{group, string(prefix)})
	if index := slices.IndexFunc(layout, func(bounds payloadBounds) bool { return bounds.containsOffset(offset) }); index >= 0 {
		return layout[index]
	}
	return getFullBounds(offset)
}

// recordSlices takes the slices that answered read. Concurrent calls may lose an update.
func (c *layoutCache) recordSlices(group uint64, read *wire.ReadBytesRequest, parts []*wire.PayloadSlice) {
	key, offset := streamKey{group, string(read.Prefix)}, read.Offset
	for _, part := range parts {
		if bounds := (payloadBounds{offset - int64(part.Offset), part.Reference.Length}); bounds != c.guessBounds(group, read.Prefix, offset) {
			layout, _ := c.entries.Get(key)
			c.entries.Add(key, append([]payloadBounds{bounds}, layout[:min(len(layout), maxLayoutLength-1)]...))
		}
		offset += int64(part.Length)
	}
}
