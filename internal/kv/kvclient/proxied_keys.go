package kvclient

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A key is read through the proxy for 1 to 2 times minHotDuration after its leader has reported it as hot.
	minHotDuration = time.Minute
	// companionDuration applies to the other keys of its group, and restarts with each use.
	companionDuration = 2 * time.Second
	// maxProxiedKeyCount bounds the hot keys and their companions. The latter can take half.
	maxProxiedKeyCount = 4096
	// maxProxiedGroupLength excludes the reads of many entries of one directory.
	maxProxiedGroupLength = 4
	// A request renews the other leases that end within renewalLead and were used within renewalIdleDuration.
	renewalLead         = 250 * time.Millisecond
	renewalIdleDuration = time.Second
	// renewalScanInterval separates the searches for those leases.
	renewalScanInterval = 100 * time.Millisecond
	// minCompanionMissCount keeps a companion that is seldom read from being renewed.
	minCompanionMissCount = 3
)

// proxiedKey is a key that the client reads through its lease proxy. It is hot, or a companion, which was read together with
// a hot key of its group. The entry of a client's own subdirectory in a shared directory is a companion. leaseCache.mutex guards it.
type proxiedKey struct {
	expiry, useTime clock.Instant
	isHot           bool
	// isLeased is false if the proxy's last required result had no lease.
	isLeased  bool
	missCount int
	// usesPrefixLease marks a key that only leaseCache.proxiedPrefixes selects.
	usesPrefixLease bool
	// pending is closed when the last request for the key has ended. It may be nil.
	pending chan struct{}
}

// proxyRequest is one request to the lease proxy. Its first reads are the reads of a readBatch at indexes. The others are optional.
type proxyRequest struct {
	indexes  []int
	reads    []*wire.Read
	entries  []*cacheEntry
	keys     []*proxiedKey
	finished chan struct{}
}

func (r *proxyRequest) addRead(read *wire.Read, entry *cacheEntry, key *proxiedKey) {
	read.UsesPrefixLease = key.usesPrefixLease
	r.reads, r.entries, r.keys = append(r.reads, read), append(r.entries, entry), append(r.keys, key)
}

// countGroupReads returns the number of leading indexes that select reads of one group.
func countGroupReads(reads []*wire.Read, indexes []int) (count int) {
	for count < len(indexes) && reads[indexes[count]].Group == reads[indexes[0]].Group {
		count++
	}
	return count
}

// recordHotKeys takes a leader's results of the reads at indexes, which are sorted by group.
func (c *leaseCache) recordHotKeys(reads []*wire.Read, indexes []int, results []*wire.ReadResult) {
	if !slices.ContainsFunc(results, (*wire.ReadResult).GetIsHot) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	for len(indexes) > 0 {
		count := countGroupReads(reads, indexes)
		if count <= maxProxiedGroupLength && slices.ContainsFunc(results[:count], (*wire.ReadResult).GetIsHot) {
			for position, result := range results[:count] {
				c.addProxiedKey(reads[indexes[position]], result, now)
			}
		}
		indexes, results = indexes[count:], results[count:]
	}
}

func (c *leaseCache) addProxiedKey(read *wire.Read, result *wire.ReadResult, now clock.Instant) {
	key, duration, maxCount := cacheKey{read.Group, string(read.Key)}, companionDuration, maxProxiedKeyCount/2
	if result.IsHot {
		duration, maxCount = minHotDuration+rand.N(minHotDuration), maxProxiedKeyCount
	}
	isKnown := c.proxiedKeys[key] != nil && !result.IsHot
	if !isKnown && len(c.proxiedKeys) < maxCount && result.Value.SizeVT() <= wire.MaxProxiedValueSize {
		c.proxiedKeys[key] = &proxiedKey{expiry: now.Add(duration), useTime: now, isHot: result.IsHot, isLeased: result.LeaseNanoseconds > 0}
	}
}

// ProxyPrefix makes the client also read the other keys with the prefix of key through its lease proxy, if it does so with key.
// That suits the entries of subdirectories, for which a wire.Reference saves no request. A read of an absent key ends it.
func (c *Client) ProxyPrefix(group uint64, key []byte) {
	if c.cache == nil {
		return
	}
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if prefix, hasPrefix := getPrefix(group, key); hasPrefix && c.cache.proxiedKeys[cacheKey{group, string(key)}] != nil {
		c.cache.proxiedPrefixes[prefix] = clock.Now().Add(minHotDuration)
	}
}

// recordUse needs the mutex. recentLeases does not call it, but lacks each lease until its first use.
func (c *leaseCache) recordUse(group uint64, key []byte, now clock.Instant) {
	if proxied := c.proxiedKeys[cacheKey{group, string(key)}]; proxied != nil {
		proxied.useTime = now
	}
}

func (c *leaseCache) purgeProxiedKeys(now clock.Instant) {
	maps.DeleteFunc(c.proxiedPrefixes, func(_ cacheKey, expiry clock.Instant) bool { return expiry.Before(now) })
	maps.DeleteFunc(c.proxiedKeys, func(_ cacheKey, key *proxiedKey) bool {
		if key.isHot {
			return key.expiry.Before(now)
		}
		return now.Sub(key.useTime) > companionDuration || now.Sub(key.expiry) > minHotDuration
	})
}

// planProxyRequest selects the groups that the proxy can answer from the reads of batch at indexes. request is nil if there is none.
// If earlier requests are renewing all selected keys, pending is closed when one of them ends.
func (c *leaseCache) planProxyRequest(batch *readBatch, indexes []int) (request *proxyRequest, directIndexes []int, pending <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.proxiedKeys) == 0 {
		return nil, indexes, nil
	}
	request = &proxyRequest{}
	needsLeader := func(index int) bool { return c.findProxiedKey(batch.reads[index], batch.cacheEntries[index]) == nil }
	for len(indexes) > 0 {
		groupIndexes := indexes[:countGroupReads(batch.reads, indexes)]
		indexes = indexes[len(groupIndexes):]
		isHeld := batch.held[batch.reads[groupIndexes[0]].Group].delegation != nil
		isTooLong := len(groupIndexes) > maxProxiedGroupLength || len(request.reads)+len(groupIndexes) > wire.MaxProxiedReadCount
		if isHeld || isTooLong || slices.ContainsFunc(groupIndexes, needsLeader) {
			directIndexes = append(directIndexes, groupIndexes...)
			continue
		}
		request.indexes = append(request.indexes, groupIndexes...)
		for _, index := range groupIndexes {
			read, entry := batch.reads[index], batch.cacheEntries[index]
			request.addRead(ReadKey(read.Group, read.Key), entry, c.findProxiedKey(read, entry))
		}
	}
	if len(request.reads) == 0 {
		return nil, directIndexes, nil
	}
	if !slices.ContainsFunc(request.keys, func(key *proxiedKey) bool { return key.pending == nil || !key.isLeased }) {
		pending = request.keys[0].pending
	}
	return request, directIndexes, pending
}

// findProxiedKey returns nil if read needs the leader. A proxy has no extents, but its lease on their header covers the extents that the client has.
func (c *leaseCache) findProxiedKey(read *wire.Read, entry *cacheEntry) *proxiedKey {
	key := cacheKey{read.Group, string(read.Key)}
	proxied := c.proxiedKeys[key]
	if prefix, hasPrefix := getPrefix(read.Group, read.Key); proxied == nil && hasPrefix && !c.proxiedPrefixes[prefix].IsZero() {
		proxied = &proxiedKey{usesPrefixLease: true}
	}
	if entry == nil || proxied == nil {
		return nil
	}
	if read.Selection == nil {
		return proxied
	}
	window := entry.result.GetWindow()
	if expired, isKept := c.expiredWindows.entries.Peek(key); isKept && entry.result == nil {
		window = expired.result.Window
	}
	if scan := read.GetExtentScan(); scan != nil && coversScan(window, scan) {
		return proxied
	}
	return nil
}

// beginProxyRequest adds the optional reads to request. The caller must call endProxyRequest.
func (c *leaseCache) beginProxyRequest(request *proxyRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request.finished = make(chan struct{})
	for _, key := range request.keys {
		key.pending, key.missCount = request.finished, key.missCount+1
	}
	now := clock.Now()
	if now.Sub(c.renewalScanTime) < renewalScanInterval {
		return
	}
	c.renewalScanTime = now
	for key, proxied := range c.proxiedKeys {
		isActive := proxied.isLeased && now.Sub(proxied.useTime) < renewalIdleDuration && (proxied.isHot || proxied.missCount >= minCompanionMissCount)
		if !isActive || proxied.pending != nil || len(request.reads) == wire.MaxProxiedReadCount {
			continue
		}
		read := ReadKey(key.group, []byte(key.key))
		if entry := c.getEntry(read); entry != nil && entry.expiry.Before(now.Add(renewalLead)) {
			entry.readTime, proxied.pending = now, request.finished
			request.addRead(read, entry, proxied)
		}
	}
}

// endProxyRequest takes the results of request, which are nil after a failure.
func (c *leaseCache) endProxyRequest(request *proxyRequest, results []*wire.ReadResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, key := range request.keys {
		if key.pending == request.finished {
			key.pending = nil
		}
		if position < min(len(results), len(request.indexes)) {
			key.isLeased = results[position].LeaseNanoseconds > 0
			// A filter answers further absent keys without a request, and only the leader provides one.
			if read := request.reads[position]; key.usesPrefixLease && results[position].Value == nil {
				prefix, _ := getPrefix(read.Group, read.Key)
				delete(c.proxiedPrefixes, prefix)
			}
		}
	}
	close(request.finished)
}
