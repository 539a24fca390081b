package fs

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	speculativeReadCapacity  = 1 << 15
	maxSpeculativeDataLength = 256
)

// metadataCache is all that a client knows of a key without a request. findValue
// consults these sources in order. journal/design/entry-caches.md has the gain of each.
//
//	source                 holds                        its answer is current
//	---------------------  ---------------------------  ----------------------------------
//	lease on the key       any value, or its absence    until the lease ends
//	lease on the prefix    absent names of a directory  until the lease ends
//	subdirectories         entries of subdirectories    while the directory's version is
//	speculativeReadCache   recently seen values         only once the store has confirmed it
type metadataCache struct {
	// kv holds both kinds of lease.
	kv             *kvclient.Client
	subdirectories subdirectoryCache
	// speculativeReadCache holds nil for an absent key.
	speculativeReadCache *lru.Cache[storeKey, *wire.Value]
	// areACLsEnabled needs no lease, because the setting is never reversed.
	areACLsEnabled atomic.Bool
}

// cachedValue is the result of metadataCache.findValue.
type cachedValue struct {
	// value is nil if the key is absent or unknown.
	value   *wire.Value
	isKnown bool
	// isCurrent reports that a lease covers value. Any other value may be stale, so it
	// must not reach a caller before a condition or a read has confirmed it.
	isCurrent bool
	// directoryVersion, unless it is 0, is a timestamp of the group's stat key that confirms value.
	directoryVersion int64
}

func newMetadataCache(client *kvclient.Client) *metadataCache {
	values, _ := lru.New[storeKey, *wire.Value](speculativeReadCapacity) // Only a non-positive capacity fails.
	return &metadataCache{kv: client, speculativeReadCache: values}
}

// findValue allocates nothing if a lease covers key.
func (c *metadataCache) findValue(group uint64, key []byte) cachedValue {
	if value, isLeased := c.findLeasedValue(group, key); isLeased {
		return cachedValue{value: value, isKnown: true, isCurrent: true}
	}
	if entry, version := c.subdirectories.findEntry(group, key); entry != nil {
		stat, isLeased := c.findLeasedValue(group, schema.StatKey())
		return cachedValue{value: entry, isKnown: true, isCurrent: isLeased && stat.GetTimestamp() == version, directoryVersion: version}
	}
	value, isKnown := c.speculativeReadCache.Get(makeStoreKey(group, key))
	return cachedValue{value: value, isKnown: isKnown}
}

func (c *metadataCache) findLeasedValue(group uint64, key []byte) (value *wire.Value, isLeased bool) {
	var values [1]*wire.Value
	if !c.kv.GetLeased(group, values[:], key) {
		return nil, false
	}
	return values[0], true
}

// recordValue keeps value, which must not change afterwards.
func (c *metadataCache) recordValue(key storeKey, value *wire.Value) {
	if len(value.GetData()) > maxSpeculativeDataLength {
		c.speculativeReadCache.Remove(key)
		return
	}
	c.speculativeReadCache.Add(key, value)
}

// recordMutations keeps the results of unguarded puts and deletes that committed at timestamp.
func (c *metadataCache) recordMutations(mutations []*wire.Operation, timestamp int64) {
	for _, operation := range mutations {
		key := makeStoreKey(operation.Group, operation.Key)
		switch put := operation.GetPut(); {
		case put != nil:
			c.recordValue(key, &wire.Value{Timestamp: timestamp, Data: put.Data, Fields: put.Fields})
		case operation.GetDelete() != nil:
			c.recordValue(key, nil)
		default:
			c.speculativeReadCache.Remove(key)
		}
	}
}
