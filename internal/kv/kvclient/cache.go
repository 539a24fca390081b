package kvclient

import (
	"cmp"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	maxCacheBytes = 32 << 20
	// cacheEntryBytes approximates the memory of an entry without its key and its result.
	cacheEntryBytes = 384
	// purgeInterval is short against a lease, so that expired entries take little of maxCacheBytes.
	purgeInterval = 200 * time.Millisecond
)

type cacheKey struct {
	group uint64
	key   string
}

// cacheEntry exists from before a read is sent. A recall or a write deletes it, and
// a response fills only the entry that it was sent for. So a response that is
// overtaken by its own recall is never cached.
type cacheEntry struct {
	// result holds the value and, for a header, a window of its extents. It is valid until expiry.
	result *wire.ReadResult
	expiry clock.Instant
	// readTime is the start of the last read. A recent one may be about to fill the entry.
	readTime  clock.Instant
	sizeBytes int
}

// leaseCache holds the results that a leader has promised to recall before they change.
type leaseCache struct {
	mutex     sync.Mutex
	entries   map[cacheKey]*cacheEntry
	sizeBytes int
	purgeTime clock.Instant
	// writeCounts holds the keys of this client's unfinished writes, which nodes do not recall from it.
	writeCounts map[cacheKey]int
	// filters is keyed by prefix.
	filters        map[cacheKey]*keyFilter
	invalidations  invalidationLog
	expiredWindows *expiredWindows
	recallCounts   recallCounts
	// recent has copies of some entries. Its changes need the mutex.
	recent recentLeases

	proxiedKeys map[cacheKey]*proxiedKey
	// proxiedPrefixes holds the time until which all keys with a prefix are read through the proxy.
	proxiedPrefixes map[cacheKey]clock.Instant
	renewalScanTime clock.Instant
}

func newLeaseCache() *leaseCache {
	return &leaseCache{
		entries: map[cacheKey]*cacheEntry{}, writeCounts: map[cacheKey]int{}, filters: map[cacheKey]*keyFilter{}, expiredWindows: newExpiredWindows(),
		proxiedKeys: map[cacheKey]*proxiedKey{}, proxiedPrefixes: map[cacheKey]clock.Instant{},
	}
}

// findResults answers the reads at indexes, which are sorted by group, and returns the indexes that
// remain. A group is answered only as a whole and at one instant, so its reads share a snapshot.
// For each remaining read, entries receives the entry that its response may fill, or nil.
func (c *leaseCache) findResults(reads []*wire.Read, indexes []int, results []*wire.ReadResult, entries []*cacheEntry) (missingIndexes []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	c.purgeExpired(now)
	for len(indexes) > 0 {
		count, isComplete := 0, true
		for ; count < len(indexes) && reads[indexes[count]].Group == reads[indexes[0]].Group; count++ {
			index := indexes[count]
			if entries[index] = c.getEntry(reads[index]); entries[index] != nil {
				entries[index].readTime = now
				c.recordUse(reads[index].Group, reads[index].Key, now)
				if now.Before(entries[index].expiry) {
					results[index] = selectResult(entries[index].result, reads[index])
				} else if filter := c.findExcludingFilter(reads[index].Group, reads[index].Key, now); filter != nil && reads[index].Selection == nil {
					results[index] = &wire.ReadResult{Timestamp: filter.timestamp}
				}
			}
			isComplete = isComplete && results[index] != nil
		}
		if !isComplete {
			missingIndexes = append(missingIndexes, indexes[:count]...)
		}
		indexes = indexes[count:]
	}
	return missingIndexes
}

func (c *leaseCache) findValues(group uint64, values []*wire.Value, keys [][]byte) bool {
	if c.recent.findValues(group, values, keys) {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	for index, key := range keys {
		if entry := c.entries[cacheKey{group, string(key)}]; entry != nil && now.Before(entry.expiry) {
			if values[index] = entry.result.Value; entry.result.DelegationId != nil {
				return false
			}
			c.recordUse(group, key, now)
			c.recent.addLease(&recentLease{cacheKey{group, string(key)}, entry.result.Value, entry.expiry})
		} else if values[index] = nil; c.findExcludingFilter(group, key, now) == nil {
			return false
		}
	}
	return true
}

// getEntry returns nil if the result of read cannot be cached now.
func (c *leaseCache) getEntry(read *wire.Read) *cacheEntry {
	if read.GetScan() != nil || c.writeCounts[cacheKey{read.Group, string(read.Key)}] > 0 {
		return nil
	}
	if entry := c.entries[cacheKey{read.Group, string(read.Key)}]; entry != nil {
		return entry
	}
	return c.addEntry(cacheKey{read.Group, string(read.Key)})
}

// addEntry returns nil if the cache is full. key must have no entry.
func (c *leaseCache) addEntry(key cacheKey) *cacheEntry {
	if c.sizeBytes >= maxCacheBytes {
		return nil
	}
	entry := &cacheEntry{sizeBytes: cacheEntryBytes + len(key.key)}
	c.entries[key], c.sizeBytes = entry, c.sizeBytes+entry.sizeBytes
	return entry
}

// selectResult answers read from a leased result, or returns nil if the result lacks the extents.
func selectResult(leased *wire.ReadResult, read *wire.Read) *wire.ReadResult {
	result := &wire.ReadResult{Value: leased.Value, Timestamp: leased.Timestamp, DelegationId: leased.DelegationId, CheckpointSequence: leased.CheckpointSequence}
	scan, window := read.GetExtentScan(), leased.Window
	if scan == nil {
		return result
	}
	if !coversScan(window, scan) {
		return nil
	}
	for _, extent := range window.Extents {
		if max(extent.Offset, scan.Offset) < min(extent.GetEndOffset(), scan.EndOffset) {
			part := extent.Slice(scan.Offset, scan.EndOffset)
			if scan.OmitsData {
				part.Data = nil
			}
			result.Extents = append(result.Extents, part)
		}
	}
	return result
}

// coversScan is false for a nil window.
func coversScan(window *wire.ExtentWindow, scan *wire.ExtentScan) bool {
	return window != nil && window.Offset <= scan.Offset && scan.EndOffset <= window.EndOffset
}

// fillEntry stores the result of a read that was sent after sendTime. It returns the stored form, or nil.
func (c *leaseCache) fillEntry(entry *cacheEntry, read *wire.Read, result *wire.ReadResult, sendTime clock.Instant) *wire.ReadResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[cacheKey{read.Group, string(read.Key)}] != entry || c.sizeBytes >= maxCacheBytes {
		return nil
	}
	leased := &wire.ReadResult{Value: result.Value, Timestamp: result.Timestamp, Window: result.Window, DelegationId: result.DelegationId, CheckpointSequence: result.CheckpointSequence}
	previous := cmp.Or(entry.result, c.expiredWindows.takeResult(cacheKey{read.Group, string(read.Key)}))
	if leased.Window == nil && hasSameExtents(previous, leased) {
		leased.Window = previous.GetWindow()
	}
	sizeBytes := cacheEntryBytes + len(read.Key) + leased.SizeVT()
	c.sizeBytes += sizeBytes - entry.sizeBytes
	entry.result, entry.sizeBytes = leased, sizeBytes
	entry.expiry = getExpiry(result, sendTime)
	c.recent.deleteLease(cacheKey{read.Group, string(read.Key)})
	return leased
}

func getExpiry(result *wire.ReadResult, sendTime clock.Instant) clock.Instant {
	return sendTime.Add(time.Duration(float64(result.LeaseNanoseconds) * wire.LeaseSafetyFactor))
}

func (c *leaseCache) deleteEntry(key cacheKey) {
	if entry := c.entries[key]; entry != nil {
		c.sizeBytes -= entry.sizeBytes
		delete(c.entries, key)
		c.recent.deleteLease(key)
	}
}

func (c *leaseCache) purgeExpired(now clock.Instant) {
	if now.Sub(c.purgeTime) < purgeInterval {
		return
	}
	c.purgeTime = now
	for key, entry := range c.entries {
		if !now.Before(entry.expiry) && now.Sub(entry.readTime) > purgeInterval {
			c.deleteEntry(key)
			c.expiredWindows.addEntry(key, entry)
		}
	}
	c.purgeFilters(now)
	c.purgeProxiedKeys(now)
}

// findLease returns the leased value of key and the end of its lease, which is zero if there is none.
func (c *leaseCache) findLease(key cacheKey) (*wire.Value, clock.Instant) {
	if c == nil {
		return nil, clock.Instant{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil && entry.result.GetDelegationId() == nil {
		return entry.result.GetValue(), entry.expiry
	}
	return nil, clock.Instant{}
}

func (c *leaseCache) recallKeys(keys []*wire.Read) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		c.invalidations.recordInvalidation(key.Group)
		c.recallCounts.getCounter(key.Group).Add(1)
		if key.GetKeyHashScan() != nil {
			c.deleteFilter(cacheKey{key.Group, string(key.Key)})
		} else {
			c.deleteEntry(cacheKey{key.Group, string(key.Key)})
		}
	}
}
