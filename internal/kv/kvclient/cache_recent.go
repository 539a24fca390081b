package kvclient

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const recentLeaseCount = 2048

var recentLeaseSeed = maphash.MakeSeed()

// recentLease is an immutable copy of a cacheEntry.
type recentLease struct {
	key    cacheKey
	value  *wire.Value
	expiry clock.Instant
}

// recentLeases answers the repeated reads of a leaseCache without its mutex. One path takes up to a hundred
// of them, and a worker of a mount that has waited for a mutex then also waits for a thread. It is direct-mapped.
type recentLeases [recentLeaseCount]atomic.Pointer[recentLease]

func (r *recentLeases) getSlot(group, keyHash uint64) *atomic.Pointer[recentLease] {
	return &r[(maphash.Comparable(recentLeaseSeed, group)^keyHash)%recentLeaseCount]
}

func (r *recentLeases) addLease(lease *recentLease) {
	r.getSlot(lease.key.group, maphash.String(recentLeaseSeed, lease.key.key)).Store(lease)
}

func (r *recentLeases) deleteLease(key cacheKey) {
	slot := r.getSlot(key.group, maphash.String(recentLeaseSeed, key.key))
	if lease := slot.Load(); lease != nil && lease.key == key {
		slot.Store(nil)
	}
}

// findValues is leaseCache.findValues. Each lease is in its slot before and after one reading of the clock, so all were valid then.
func (r *recentLeases) findValues(group uint64, values []*wire.Value, keys [][]byte) bool {
	const maxKeyCount = 2
	if len(keys) > maxKeyCount {
		return false
	}
	var slots [maxKeyCount]*atomic.Pointer[recentLease]
	var leases [maxKeyCount]*recentLease
	for index, key := range keys {
		slots[index] = r.getSlot(group, maphash.Bytes(recentLeaseSeed, key))
		if leases[index] = slots[index].Load(); leases[index] == nil || leases[index].key.group != group || leases[index].key.key != string(key) {
			return false
		}
	}
	now := clock.Now()
	for index, lease := range leases[:len(keys)] {
		if values[index] = lease.value; !now.Before(lease.expiry) || slots[index].Load() != lease {
			return false
		}
	}
	return true
}
