package fs

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	speculativeReadCapacity  = 1 << 15
	maxSpeculativeDataLength = 256
)

// storeKey is the comparable form of a key.
type storeKey struct {
	group uint64
	key   string
}

func makeStoreKey(group uint64, key []byte) storeKey { return storeKey{group, string(key)} }

func makeAccessKey(inode uint64) storeKey { return makeStoreKey(inode, schema.AccessKey()) }

func makeEntryKey(directory uint64, name string) storeKey {
	return makeStoreKey(directory, schema.EntryKey(name))
}

func (k storeKey) buildRead() *wire.Read { return kvclient.ReadKey(k.group, []byte(k.key)) }

// speculativeReadCache holds recently seen values, nil for an absent key. Any of them may
// be stale, so none reaches a caller before a condition or a read has confirmed it.
type speculativeReadCache struct {
	values *lru.Cache[storeKey, *wire.Value]
	kv     *kvclient.Client
}

func newSpeculativeReadCache(client *kvclient.Client) *speculativeReadCache {
	values, _ := lru.New[storeKey, *wire.Value](speculativeReadCapacity) // Only a non-positive capacity fails.
	return &speculativeReadCache{values: values, kv: client}
}

func (c *speculativeReadCache) findValue(key storeKey) (value *wire.Value, isKnown bool) {
	var leased [1]*wire.Value
	if c.kv.GetLeased(key.group, leased[:], []byte(key.key)) {
		return leased[0], true
	}
	return c.values.Get(key)
}

// recordValue keeps value, which must not change afterwards.
func (c *speculativeReadCache) recordValue(key storeKey, value *wire.Value) {
	if len(value.GetData()) > maxSpeculativeDataLength {
		c.values.Remove(key)
		return
	}
	c.values.Add(key, value)
}

// recordMutations keeps the results of unguarded puts and deletes that committed at timestamp.
func (c *speculativeReadCache) recordMutations(mutations []*wire.Operation, timestamp int64) {
	for _, operation := range mutations {
		key := makeStoreKey(operation.Group, operation.Key)
		switch put := operation.GetPut(); {
		case put != nil:
			c.recordValue(key, &wire.Value{Timestamp: timestamp, Data: put.Data, Fields: put.Fields})
		case operation.GetDelete() != nil:
			c.recordValue(key, nil)
		default:
			c.values.Remove(key)
		}
	}
}
