package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestLeaseCountsFromRequestAndEndsWithRecall(t *testing.T) {
	const leaseDuration = 500 * time.Millisecond
	for name, test := range map[string]struct {
		beforeResponse func(*leaseCache, []*wire.Read)
		isCached       bool
	}{
		"prompt response":              {func(*leaseCache, []*wire.Read) {}, true},
		"response later than a lease":  {func(*leaseCache, []*wire.Read) { time.Sleep(leaseDuration) }, false},
		"response overtaken by recall": {(*leaseCache).recallKeys, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cache, reads, entries := newLeaseCache(), []*wire.Read{ReadKey(1, []byte("key"))}, make([]*cacheEntry, 1)
			isCached := func() bool { return len(cache.findResults(reads, []int{0}, make([]*wire.ReadResult, 1), entries)) == 0 }
			require.False(t, isCached())
			entry, sendTime := entries[0], clock.Now()
			test.beforeResponse(cache, reads)
			require.False(t, isCached())
			cache.fillEntry(entry, reads[0], &wire.ReadResult{LeaseNanoseconds: int64(leaseDuration)}, sendTime)
			require.Equal(t, test.isCached, isCached(), name)
		})
	}
}

func TestRenewalDoesNotReviveExpiredFilter(t *testing.T) {
	const leaseDuration = 500 * time.Millisecond
	for delay, isRenewed := range map[time.Duration]bool{leaseDuration / 2: true, leaseDuration: false} {
		synctest.Test(t, func(t *testing.T) {
			cache, read := newLeaseCache(), ReadKey(1, []byte("key"))
			cache.recordAbsence(read)
			scan, filter := cache.beginFilterScan([]*wire.Read{read})
			result := &wire.ReadResult{LeaseNanoseconds: int64(leaseDuration)}
			cache.fillFilter(filter, scan, result, clock.Now())
			time.Sleep(delay)
			cache.renewFilter(filter, result, clock.Now())
			time.Sleep(leaseDuration * 3 / 4)
			require.Equal(t, isRenewed, cache.findValues(1, make([]*wire.Value, 1), [][]byte{read.Key}))
		})
	}
}

func beginPut(cache *leaseCache, key []byte) cachedWrite {
	operations := []*wire.Operation{Put(1, key, &wire.Value{})}
	return cache.beginWrite(&wire.Transaction{Operations: operations}, operations)
}

// Either write may apply last, and nodes recall nothing from the writer.
func TestOverlappingWritesOfOneKeyCacheNoResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, key := newLeaseCache(), []byte("key")
		finishWrite := func(write cachedWrite) (isCached bool) {
			write.storeResults([]*wire.ReadResult{{LeaseNanoseconds: int64(time.Second)}}, clock.Now())
			write.end()
			return cache.findValues(1, make([]*wire.Value, 1), [][]byte{key})
		}
		require.True(t, finishWrite(beginPut(cache, key)))
		first, second := beginPut(cache, key), beginPut(cache, key)
		require.False(t, finishWrite(second))
		require.False(t, finishWrite(first))
	})
}

func TestFilterIncludesWriteThatItsScanOvertook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, read, writtenKey := newLeaseCache(), ReadKey(1, []byte("key")), []byte("key2")
		cache.recordAbsence(read)
		write := beginPut(cache, writtenKey)
		scan, filter := cache.beginFilterScan([]*wire.Read{read})
		cache.fillFilter(filter, scan, &wire.ReadResult{LeaseNanoseconds: int64(time.Second)}, clock.Now())
		write.end()
		require.True(t, cache.findValues(1, make([]*wire.Value, 1), [][]byte{read.Key}))
		require.False(t, cache.findValues(1, make([]*wire.Value, 1), [][]byte{writtenKey}))
	})
}

func TestOvertakenReferencedResultIsNotCached(t *testing.T) {
	reference := &wire.Reference{Key: []byte("key"), HeaderKey: []byte("header")}
	for name, test := range map[string]struct {
		beforeResponse func(*leaseCache)
		isCached       bool
	}{
		"nothing":          {func(*leaseCache) {}, true},
		"recall":           {func(cache *leaseCache) { cache.recallKeys([]*wire.Read{ReadKey(1, reference.HeaderKey)}) }, false},
		"unfinished write": {func(cache *leaseCache) { beginPut(cache, reference.HeaderKey) }, false},
		"finished write":   {func(cache *leaseCache) { new(beginPut(cache, reference.HeaderKey)).end() }, false},
	} {
		cache, leased := newLeaseCache(), &wire.ReadResult{LeaseNanoseconds: int64(time.Hour)}
		invalidationCount := cache.countInvalidations()
		test.beforeResponse(cache)
		result := &wire.ReadResult{Value: &wire.Value{Fields: []int64{1}}, ReferencedResults: []*wire.ReadResult{leased, leased}}
		cache.fillReferenced(reference, result, clock.Now(), invalidationCount)
		require.Equal(t, test.isCached, cache.findValues(1, make([]*wire.Value, 1), [][]byte{reference.HeaderKey}), name)
	}
}
