package mvcc

import "github.com/nereidfs/nereid/internal/net/wire"

// FindValue reports whether the cache holds the current value of key, which is nil for an absent key.
func (c *Cache) FindValue(group uint64, key []byte) (value *wire.Value, isCached bool) {
	return c.findValue(group, key)
}
