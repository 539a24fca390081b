package leaseproxy

// A directory can have thousands of subdirectories, each of which a client looks up once. A lease on each entry
// would end before its next use. The proxy therefore also leases their prefix, and keeps the entries while that lease has no gap.

import (
	"maps"
	"time"

	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// prefixState is the part of an entry that relates it to the lease on a prefix.
type prefixState struct {
	// prefix is the entry of the prefix that was leased in the snapshot of the result, or nil. It had prefixGapCount then.
	prefix         *entry
	prefixGapCount int

	// gapCount counts the fetches that have ended after the previous lease, and the removal of the entry.
	gapCount int
}

func getPrefixKey(key readlease.Key) readlease.Key {
	return readlease.Key{Group: key.Group, Key: key.Key[:min(len(key.Key), wire.HashedPrefixLength)], IsPrefix: true, IsProxied: true}
}

// getCoveredDuration returns the time for which the lease on its prefix keeps e current, or 0.
func (e *entry) getCoveredDuration(now time.Duration) time.Duration {
	if e == nil || e.prefix == nil || e.prefix.gapCount != e.prefixGapCount {
		return 0
	}
	return e.prefix.getOwnDuration(now)
}

// dependentTable holds, for each prefix, the end of each key's last grant that has outlasted the proxy's lease on that key.
// Only that end removes a key, because the recalls of two leaders can overlap, and each must wait for the grant.
type dependentTable map[readlease.Key]map[readlease.Key]time.Duration

// recordGrant makes each recall of the prefix of key also recall key until expiry.
func (t dependentTable) recordGrant(key readlease.Key, expiry time.Duration) {
	prefixKey := getPrefixKey(key)
	if t[prefixKey] == nil {
		t[prefixKey] = map[readlease.Key]time.Duration{}
	}
	t[prefixKey][key] = max(expiry, t[prefixKey][key])
}

func (t dependentTable) dropExpiredGrants(now time.Duration) {
	maps.DeleteFunc(t, func(_ readlease.Key, expiries map[readlease.Key]time.Duration) bool {
		maps.DeleteFunc(expiries, func(_ readlease.Key, expiry time.Duration) bool { return expiry <= now })
		return len(expiries) == 0
	})
}

// linkPrefixes takes the entries that one fetch has filled.
func linkPrefixes(entries map[readlease.Key]*entry) {
	for key, e := range entries {
		prefix := entries[getPrefixKey(key)]
		if e.prefix = nil; prefix != nil && len(key.Key) > wire.HashedPrefixLength && !e.result.IsOmitted {
			e.prefix, e.prefixGapCount = prefix, prefix.gapCount
		}
	}
}
