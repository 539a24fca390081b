package payloadserver

import (
	"cmp"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// minCachedBytes is the size of the cache when no memory is available.
	minCachedBytes = 64 << 20
	// maxRandomReadLength is the longest read that is cached at once.
	maxRandomReadLength = wire.ChecksumBlockSize
)

// fragmentCache keeps the intervals of fragments that are read at random or repeatedly, because
// each coded byte has one source, and the store bypasses the page cache.
type fragmentCache struct {
	*bytecache.Cache[wire.PayloadID]
}

// newFragmentCache takes Config.MaxCacheBytes.
func newFragmentCache(maxBytes int64) fragmentCache {
	return fragmentCache{bytecache.New[wire.PayloadID](bytecache.Config{MinBytes: minCachedBytes, MaxBytes: cmp.Or(maxBytes, minCachedBytes)})}
}

// readThrough returns [offset, offset+length) of part, from read if the interval is not cached. The caller must not modify the bytes.
func (c fragmentCache) readThrough(part *wire.PayloadReference, offset, length int, read func(offset, length int) (*buffer.Buffer, error)) (*buffer.Buffer, error) {
	cached := c.Find(part.GetID(), int64(offset), int64(length))
	if len(cached.Bytes()) == length {
		return cached, nil
	}
	cached.Release()
	class, readOffset, readEndOffset := bytecache.SingleUse, offset, offset+length
	if length <= maxRandomReadLength {
		// The store reads and verifies whole blocks anyway.
		const blockSize = wire.ChecksumBlockSize
		class, readOffset, readEndOffset = bytecache.Hot, offset/blockSize*blockSize, min((readEndOffset+blockSize-1)/blockSize*blockSize, int(part.Length))
	}
	data, err := read(readOffset, readEndOffset-readOffset)
	if err != nil {
		return nil, err
	}
	defer data.Release()
	c.Add(part.GetID(), int64(readOffset), data.Bytes(), class)
	return data.Slice(offset-readOffset, length), nil
}
