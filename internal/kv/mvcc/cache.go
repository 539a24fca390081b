package mvcc

import (
	"hash/crc32"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	cacheSlotCount = 32
	// maxCachedKeyLength bounds the memory of a Cache.
	maxCachedKeyLength = 320
)

// Cache holds the current values of a few keys of one range. One transaction
// reads the header of an extent map up to five times, and the next one usually
// reads it again.
//
// Every Writer of the range must use the same Cache, and the owner must replace
// it when rows change in any other way. The zero value is empty.
type Cache struct {
	// slots is direct-mapped.
	slots [cacheSlotCount]*cacheEntry
}

type cacheEntry struct {
	group uint64
	key   string
	// value is immutable, and nil for an absent key.
	value *wire.Value
}

func (e *cacheEntry) hasKey(group uint64, key []byte) bool {
	return e != nil && e.group == group && e.key == string(key)
}

func (c *Cache) getSlot(group uint64, key []byte) **cacheEntry {
	return &c.slots[crc32.Update(uint32(group), crc32.IEEETable, key)%cacheSlotCount]
}

func (c *Cache) findValue(group uint64, key []byte) (value *wire.Value, isCached bool) {
	if entry := *c.getSlot(group, key); entry.hasKey(group, key) {
		return entry.value, true
	}
	return nil, false
}

// storeValue keeps no value with data or a payload, which may alias a large log entry.
func (c *Cache) storeValue(group uint64, key []byte, value *wire.Value) {
	slot := c.getSlot(group, key)
	isCacheable := value.GetData() == nil && value.GetPayload() == nil && len(key) <= maxCachedKeyLength
	switch hasKey := (*slot).hasKey(group, key); {
	case isCacheable && hasKey:
		(*slot).value = value
	case isCacheable:
		*slot = &cacheEntry{group: group, key: string(key), value: value}
	case hasKey:
		*slot = nil
	}
}
