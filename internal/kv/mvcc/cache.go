package mvcc

import (
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// maxGenerationLength and maxCachedKeyLength bound the memory of a Cache.
	maxGenerationLength = 1 << 15
	maxCachedKeyLength  = 320
)

// Cache holds the current values of the recently used keys of one range, for its Writers and for the readers of its snapshots.
//
// Every Writer of the range must use the same Cache, and the owner must replace
// it when rows change in any other way. The zero value is empty. It is safe for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// A key in current hides the same key in previous.
	current, previous map[cacheKey]cacheEntry
	// writeCount numbers the writes. Each leaves an entry, unless its number is at most droppedWriteCount.
	writeCount, droppedWriteCount uint64
	// previousWriteCount is writeCount at the last rotation.
	previousWriteCount uint64
}

type cacheKey struct {
	group uint64
	key   string
}

type cacheEntry struct {
	// value is immutable, and nil for an absent key or without isKnown.
	value   *wire.Value
	isKnown bool
	// The key has not changed since Cache.writeCount was writeCount.
	writeCount uint64
}

// cacheView is a Cache as one Reader sees it. The zero value caches nothing.
type cacheView struct {
	*Cache
	// A Writer sees every write, and a snapshot the first writeCount.
	isWriter   bool
	writeCount uint64
}

// NewReader returns a reader of the latest versions in snapshot, which must hold exactly the writes so far.
func (c *Cache) NewReader(snapshot engine.Reader) *Reader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &Reader{source: snapshot, cache: cacheView{Cache: c, writeCount: c.writeCount}}
}

// HasValue reports whether the cache holds the current value of key, or its absence.
func (c *Cache) HasValue(group uint64, key []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, _ := c.findEntryLocked(group, key)
	return entry.isKnown
}

// DropUnused frees the keys that have not been used since the previous call.
func (c *Cache) DropUnused() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotateLocked()
}

func (c *Cache) rotateLocked() {
	c.current, c.previous = nil, c.current
	c.previousWriteCount, c.droppedWriteCount = c.writeCount, c.previousWriteCount
}

func (c *Cache) findEntryLocked(group uint64, key []byte) (entry cacheEntry, isFound bool) {
	if entry, isFound = c.current[cacheKey{group, string(key)}]; isFound {
		return entry, true
	}
	if entry, isFound = c.previous[cacheKey{group, string(key)}]; isFound {
		c.insertLocked(group, key, entry)
	}
	return entry, isFound
}

func (c *Cache) insertLocked(group uint64, key []byte, entry cacheEntry) {
	if len(key) > maxCachedKeyLength {
		return
	}
	if len(c.current) == maxGenerationLength {
		c.rotateLocked()
	}
	if c.current == nil {
		c.current = map[cacheKey]cacheEntry{}
	}
	c.current[cacheKey{group, string(key)}] = entry
}

// newCacheEntry keeps no value with data or a payload, which may alias a large log entry.
func newCacheEntry(value *wire.Value, writeCount uint64) cacheEntry {
	if value.GetData() != nil || value.GetPayload() != nil {
		return cacheEntry{writeCount: writeCount}
	}
	return cacheEntry{value: value, isKnown: true, writeCount: writeCount}
}

func (c *Cache) recordWrite(group uint64, key []byte, value *wire.Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeCount++
	c.insertLocked(group, key, newCacheEntry(value, c.writeCount))
}

func (v cacheView) countVisibleWritesLocked() uint64 {
	if v.isWriter {
		return v.Cache.writeCount
	}
	return v.writeCount
}

func (v cacheView) findValue(group uint64, key []byte) (value *wire.Value, isCached bool) {
	if v.Cache == nil {
		return nil, false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	entry, _ := v.findEntryLocked(group, key)
	return entry.value, entry.isKnown && entry.writeCount <= v.countVisibleWritesLocked()
}

// recordRead keeps value, which the view's Reader has found in the engine, unless key may have changed since.
func (v cacheView) recordRead(group uint64, key []byte, value *wire.Value) {
	if v.Cache == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	writeCount := v.countVisibleWritesLocked()
	if _, isFound := v.findEntryLocked(group, key); !isFound && writeCount >= v.droppedWriteCount {
		v.insertLocked(group, key, newCacheEntry(value, writeCount))
	}
}
