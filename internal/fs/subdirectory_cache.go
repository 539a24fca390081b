package fs

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxSubdirectoryCacheCount bounds the directories plus the entries, at about 200 bytes each.
	maxSubdirectoryCacheCount = 1 << 15
	// A directory is cached after subdirectoryMissThreshold misses within subdirectoryMissWindow,
	// which is about one lease. Below that rate, a lease on each entry costs no more requests.
	subdirectoryMissThreshold = 4
	subdirectoryMissWindow    = time.Second
	// changedDirectoryDelay keeps leases off the stat key of a directory that has changed, because its writers would have to recall them.
	changedDirectoryDelay = 5 * time.Second
)

// subdirectoryCache keeps the entries that name subdirectories, together with the version
// of their directory's stat key. Every change of an entry makes a new version of that key,
// so one read of it validates all entries, however old they are.
//
// A lease on each entry would make a directory near the root serve a request for most
// calls of all clients. With this cache it serves one per client and lease. See journal/design/metadata-scale.md.
type subdirectoryCache struct {
	mutex       sync.RWMutex
	directories map[uint64]*cachedDirectory
	count       int
}

type cachedDirectory struct {
	// entries is nil until the directory has had enough misses, and after it has changed.
	entries map[string]*wire.Value
	version int64
	// missCount counts from missStartTime, which is in the future after a change.
	missCount     int
	missStartTime time.Time
}

// findEntry returns the entry with key as of version, or nil.
func (c *subdirectoryCache) findEntry(directory uint64, key []byte) (entry *wire.Value, version int64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if cached := c.directories[directory]; cached != nil {
		return cached.entries[string(key)], cached.version
	}
	return nil, 0
}

// recordMiss reports whether the read of a subdirectory's entry should include the stat key, for recordEntry.
func (c *subdirectoryCache) recordMiss(directory uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories == nil || c.count >= maxSubdirectoryCacheCount {
		c.directories, c.count = map[uint64]*cachedDirectory{}, 0
	}
	cached := c.directories[directory]
	if cached == nil {
		cached = &cachedDirectory{}
		c.directories[directory], c.count = cached, c.count+1
	}
	switch age := time.Since(cached.missStartTime); {
	case cached.entries != nil:
		return true
	case age < 0:
		return false
	case age > subdirectoryMissWindow:
		cached.missCount, cached.missStartTime = 0, time.Now()
	}
	cached.missCount++
	return cached.missCount >= subdirectoryMissThreshold
}

// recordEntry takes the entry of name and the directory's stat key from one snapshot. entry is nil if it was not read.
func (c *subdirectoryCache) recordEntry(directory uint64, name string, entry, stat *wire.Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, key := c.directories[directory], string(schema.EntryKey(name))
	switch {
	case cached == nil || time.Now().Before(cached.missStartTime):
	case stat == nil || cached.entries != nil && cached.version != stat.Timestamp:
		c.count -= len(cached.entries)
		*cached = cachedDirectory{missStartTime: time.Now().Add(changedDirectoryDelay)}
	case decodeEntry(name, entry).isDirectory() && cached.entries[key] == nil:
		if cached.entries == nil {
			cached.entries, cached.version = map[string]*wire.Value{}, stat.Timestamp
		}
		cached.entries[key], c.count = entry, c.count+1
	}
}
