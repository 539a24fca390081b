package kvclient

import (
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxScannedKeyCount bounds the keys of a prefix that can get a filter, and so the cost of the scan.
	maxScannedKeyCount = 1024
	// maxFilterKeyCount bounds the growth of a filter by this client's writes.
	maxFilterKeyCount = 1 << 16
	// filterKeyBytes approximates the memory of one hash.
	filterKeyBytes = 12
	// filterRetryInterval separates the scans of a prefix that gets no filter.
	filterRetryInterval = time.Second
	// filterRenewalInterval is short against a lease, and long against a commit.
	filterRenewalInterval = 50 * time.Millisecond
)

// keyFilter proves that keys with one prefix are absent, such as the names of the
// files that a program is about to create. The lease on the prefix is recalled
// before another client writes any such key. See journal/design/writer-leases.md.
//
// A filter exists from the first absent key, and the next read that misses scans
// the prefix. As with a cacheEntry, a recall deletes the filter, so a response
// that it has overtaken has no effect.
type keyFilter struct {
	// hashes is nil before the scan is sent. From then on it gets each key that this client writes.
	// Until expiry it has the hash of every existing key.
	hashes map[uint32]struct{}
	expiry clock.Instant
	// timestamp is the timestamp of the scan's snapshot.
	timestamp int64
	// requestTime is when the filter was created, or its scan or last renewal was sent.
	requestTime clock.Instant
}

func getPrefix(group uint64, key []byte) (prefix cacheKey, hasPrefix bool) {
	if len(key) <= wire.HashedPrefixLength {
		return cacheKey{}, false
	}
	return cacheKey{group, string(key[:wire.HashedPrefixLength])}, true
}

// scanKeyHashes returns the read that leases the prefix of key.
func scanKeyHashes(group uint64, key []byte, keyLimit uint32) *wire.Read {
	scan := &wire.KeyHashScan{KeyLimit: keyLimit}
	return &wire.Read{Group: group, Key: key[:wire.HashedPrefixLength], Selection: &wire.Read_KeyHashScan{KeyHashScan: scan}}
}

// findFilter needs the mutex, like every method below that does not take it.
func (c *leaseCache) findFilter(group uint64, key []byte) *keyFilter {
	if prefix, hasPrefix := getPrefix(group, key); hasPrefix {
		return c.filters[prefix]
	}
	return nil
}

// findExcludingFilter returns the filter that proves key absent, or nil.
func (c *leaseCache) findExcludingFilter(group uint64, key []byte, now clock.Instant) *keyFilter {
	filter := c.findFilter(group, key)
	if filter == nil || !now.Before(filter.expiry) {
		return nil
	}
	// The copy keeps key from escaping, which would cost each leased lookup an allocation.
	if _, mayExist := filter.hashes[wire.ComputeChecksum([]byte(string(key)))]; mayExist {
		return nil
	}
	return filter
}

// recordAbsence notes that a node has reported the key of read as absent.
func (c *leaseCache) recordAbsence(read *wire.Read) {
	prefix, hasPrefix := getPrefix(read.Group, read.Key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasPrefix && c.filters[prefix] == nil && c.sizeBytes < maxCacheBytes {
		c.filters[prefix], c.sizeBytes = &keyFilter{requestTime: clock.Now()}, c.sizeBytes+cacheEntryBytes
	}
}

// beginFilterScan returns the scan for the first filter that awaits one and covers one of reads, or nil.
func (c *leaseCache) beginFilterScan(reads []*wire.Read) (*wire.Read, *keyFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, read := range reads {
		filter := c.findFilter(read.Group, read.Key)
		if filter == nil || filter.hashes != nil {
			continue
		}
		scan := scanKeyHashes(read.Group, read.Key, maxScannedKeyCount)
		filter.hashes, filter.requestTime = map[uint32]struct{}{}, clock.Now()
		// An unfinished write can apply after the scan.
		for key := range c.writeCounts {
			if key.group == scan.Group && strings.HasPrefix(key.key, string(scan.Key)) {
				c.addHash(filter, wire.ComputeChecksum([]byte(key.key)))
			}
		}
		return scan, filter
	}
	return nil, nil
}

// fillFilter stores the result of scan, which was sent after sendTime.
func (c *leaseCache) fillFilter(filter *keyFilter, scan *wire.Read, result *wire.ReadResult, sendTime clock.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.filters[cacheKey{scan.Group, string(scan.Key)}] != filter || result.LeaseNanoseconds <= 0 || result.IsTruncated {
		return
	}
	for _, hash := range result.KeyHashes {
		c.addHash(filter, hash)
	}
	filter.expiry, filter.timestamp = getExpiry(result, sendTime), result.Timestamp
}

func (c *leaseCache) addHash(filter *keyFilter, hash uint32) {
	c.sizeBytes -= len(filter.hashes) * filterKeyBytes
	filter.hashes[hash] = struct{}{}
	c.sizeBytes += len(filter.hashes) * filterKeyBytes
}

// addToFilter must precede each write of key. It returns the filter that now has key, or nil.
func (c *leaseCache) addToFilter(group uint64, key []byte) *keyFilter {
	filter := c.findFilter(group, key)
	switch {
	case filter == nil || filter.hashes == nil:
		return nil
	case len(filter.hashes) >= maxFilterKeyCount || c.sizeBytes >= maxCacheBytes:
		prefix, _ := getPrefix(group, key)
		c.deleteFilter(prefix)
		return nil
	}
	c.addHash(filter, wire.ComputeChecksum(key))
	return filter
}

// needsRenewal is false for a nil filter. If it is true, the caller sends the renewal.
func (f *keyFilter) needsRenewal(now clock.Instant) bool {
	if f == nil || !now.Before(f.expiry) || now.Sub(f.requestTime) < filterRenewalInterval {
		return false
	}
	f.requestTime = now
	return true
}

// renewFilter extends only a lease that has not expired, because another client may have written in a gap.
func (c *leaseCache) renewFilter(filter *keyFilter, result *wire.ReadResult, sendTime clock.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clock.Now().Before(filter.expiry) {
		filter.expiry = getExpiry(result, sendTime)
	}
}

func (c *leaseCache) deleteFilter(prefix cacheKey) {
	if filter := c.filters[prefix]; filter != nil {
		c.sizeBytes -= cacheEntryBytes + len(filter.hashes)*filterKeyBytes
		delete(c.filters, prefix)
	}
}

// purgeFilters deletes the expired filters. One that was never filled stays for filterRetryInterval.
func (c *leaseCache) purgeFilters(now clock.Instant) {
	for prefix, filter := range c.filters {
		if !now.Before(filter.expiry) && (!filter.expiry.IsZero() || now.Sub(filter.requestTime) > filterRetryInterval) {
			c.deleteFilter(prefix)
		}
	}
}
