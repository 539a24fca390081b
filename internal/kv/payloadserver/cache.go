package payloadserver

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	maxCachedBytes = 64 << 20
	// maxCacheEntryCount includes the intervals that were read only once, which hold no bytes.
	maxCacheEntryCount = 16 << 10
)

type cacheKey struct {
	id             wire.PayloadID
	offset, length int
}

// fragmentCache keeps the intervals of fragments that are read repeatedly, because each coded byte has
// one source, and the store bypasses the page cache. A file that is read once displaces few bytes and adds none.
type fragmentCache struct {
	mutex       sync.Mutex
	entries     *simplelru.LRU[cacheKey, *buffer.Buffer]
	cachedBytes int
}

func newFragmentCache() *fragmentCache {
	c := &fragmentCache{}
	// The only error is a size that is not positive.
	c.entries, _ = simplelru.NewLRU(maxCacheEntryCount, func(_ cacheKey, data *buffer.Buffer) {
		c.cachedBytes -= cap(data.Bytes())
		data.Release()
	})
	return c
}

// readThrough returns the bytes of key, from read if they are not cached. The caller must not modify them.
func (c *fragmentCache) readThrough(key cacheKey, read func() (*buffer.Buffer, error)) (*buffer.Buffer, error) {
	c.mutex.Lock()
	data, wasRead := c.entries.Get(key)
	if data.Retain(); !wasRead {
		c.entries.Add(key, nil)
	}
	c.mutex.Unlock()
	if data != nil {
		return data, nil
	}
	data, err := read()
	if err == nil && wasRead {
		c.addBytes(key, data)
	}
	return data, err
}

func (c *fragmentCache) addBytes(key cacheKey, data *buffer.Buffer) {
	kept := data
	if cap(data.Bytes()) > buffer.GetCapacity(key.length) {
		kept = buffer.Allocate(key.length)
		copy(kept.Bytes(), data.Bytes())
	} else {
		kept.Retain()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, kept)
	for c.cachedBytes += cap(kept.Bytes()); c.cachedBytes > maxCachedBytes; {
		c.entries.RemoveOldest()
	}
}

func (c *fragmentCache) dropEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Purge()
}
