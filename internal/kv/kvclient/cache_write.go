package kvclient

import (
	"slices"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// cachedWrite is an unfinished write of this client. Nodes recall nothing from
// the writer, so the client itself must not use the keys until the write ends.
type cachedWrite struct {
	// cache is nil if the client uses no leases.
	cache *leaseCache
	keys  []cacheKey
	// leasedReads accompany the transaction. Each has an entry or a filter for its result.
	leasedReads []*wire.Read
	targets     []leaseTarget
}

type leaseTarget struct {
	entry  *cacheEntry
	filter *keyFilter
}

// beginWrite stops the caching of the keys that transaction may change. It asks for a new
// lease on the keys that are leased now, and on the keys of the operations in leasedOperations.
func (c *leaseCache) beginWrite(transaction *wire.Transaction, leasedOperations []*wire.Operation) cachedWrite {
	write := cachedWrite{cache: c}
	if c == nil {
		return write
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	for _, operation := range transaction.Operations {
		if !operation.IsMutation() {
			continue
		}
		key := cacheKey{operation.Group, string(operation.Key)}
		// Only the first keys are compared, so that a large transaction takes linear time.
		if slices.Contains(write.keys[:min(len(write.keys), wire.MaxLeasedReadCount)], key) {
			continue
		}
		write.keys = append(write.keys, key)
		isLeased := c.entries[key] != nil && now.Before(c.entries[key].expiry)
		c.deleteEntry(key)
		// With another write of the key in progress, a result could be outdated without a recall.
		if c.writeCounts[key]++; c.writeCounts[key] == 1 && (isLeased || slices.Contains(leasedOperations, operation)) {
			if entry := c.addEntry(key); entry != nil {
				entry.readTime = now
				write.addLeasedRead(ReadKey(operation.Group, operation.Key), leaseTarget{entry: entry})
			}
		}
		if filter := c.addToFilter(operation.Group, operation.Key); filter.needsRenewal(now) {
			write.addLeasedRead(scanKeyHashes(operation.Group, operation.Key, 0), leaseTarget{filter: filter})
		}
	}
	return write
}

func (w *cachedWrite) addLeasedRead(read *wire.Read, target leaseTarget) {
	if len(w.targets) < wire.MaxLeasedReadCount && !slices.Contains(w.targets, target) {
		w.leasedReads, w.targets = append(w.leasedReads, read), append(w.targets, target)
	}
}

// storeResults keeps the results of leasedReads, which were sent after sendTime.
func (w *cachedWrite) storeResults(results []*wire.ReadResult, sendTime clock.Instant) {
	for index, result := range results[:min(len(results), len(w.targets))] {
		switch target := w.targets[index]; {
		case result.LeaseNanoseconds <= 0:
		case target.entry != nil:
			w.cache.fillEntry(target.entry, w.leasedReads[index], result, sendTime)
		default:
			w.cache.renewFilter(target.filter, result, sendTime)
		}
	}
}

// end must be called once the transaction is unable to commit any more.
func (w *cachedWrite) end() {
	c := w.cache
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range w.keys {
		c.invalidations.recordInvalidation(key.group)
		if c.writeCounts[key]--; c.writeCounts[key] == 0 {
			delete(c.writeCounts, key)
		}
	}
}
