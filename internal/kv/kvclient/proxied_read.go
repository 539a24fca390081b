package kvclient

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// maxSharedRenewalWait limits the wait for the request of another call, which may also need an unavailable range.
const maxSharedRenewalWait = 200 * time.Millisecond

// readMisses sends the reads at indexes to the lease proxy or to their leaders. With mayWait, it can use the leases that an earlier request brings.
func (b *readBatch) readMisses(ctx context.Context, indexes []int, mayWait bool) error {
	if b.cacheEntries == nil {
		return b.readRanges(ctx, indexes)
	}
	request, directIndexes, pending := b.client.cache.planProxyRequest(b, indexes)
	if request == nil {
		return b.readRanges(ctx, indexes)
	}
	nodeID := b.client.findProxy(request.reads[0])
	if nodeID == 0 {
		return b.readRanges(ctx, indexes)
	}
	readProxied := func(ctx context.Context) error {
		if pending == nil || !mayWait {
			return b.readRanges(ctx, b.readFromProxy(ctx, nodeID, request))
		}
		select {
		case <-pending:
		case <-time.After(maxSharedRenewalWait):
		}
		for _, index := range request.indexes {
			b.results[index] = nil
		}
		missingIndexes := b.client.cache.findResults(b.reads, request.indexes, b.results, b.cacheEntries)
		// The call has not captured the records of a delegation that began meanwhile.
		if slices.ContainsFunc(request.indexes, func(index int) bool { return b.results[index].GetDelegationId() != nil }) {
			missingIndexes = request.indexes
		}
		return b.readMisses(ctx, missingIndexes, false)
	}
	if len(directIndexes) == 0 {
		return readProxied(ctx)
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return readProxied(ctx) })
	workers.Go(func() error { return b.readRanges(ctx, directIndexes) })
	return workers.Wait()
}

// readFromProxy returns the indexes of the groups that the proxy at nodeID has not answered.
func (b *readBatch) readFromProxy(ctx context.Context, nodeID uint64, request *proxyRequest) (missingIndexes []int) {
	cache := b.client.cache
	cache.beginProxyRequest(request)
	sendTime := clock.Now()
	results, err := b.client.callProxy(ctx, nodeID, request.reads, len(request.reads)-len(request.indexes))
	defer cache.endProxyRequest(request, results)
	if err != nil {
		return request.indexes
	}
	for position, result := range results {
		if result.LeaseNanoseconds > 0 {
			if leased := cache.fillEntry(request.entries[position], request.reads[position], result, sendTime); leased != nil {
				result = leased
			}
		}
		if position < len(request.indexes) {
			index := request.indexes[position]
			if b.results[index] = nil; !result.IsOmitted {
				b.results[index] = selectResult(result, b.reads[index])
			}
		}
	}
	for indexes := request.indexes; len(indexes) > 0; {
		count := countGroupReads(b.reads, indexes)
		if slices.ContainsFunc(indexes[:count], func(index int) bool { return b.results[index] == nil }) {
			missingIndexes = append(missingIndexes, indexes[:count]...)
		}
		indexes = indexes[count:]
	}
	return missingIndexes
}
