package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxParallelRanges limits the requests that one Read has in flight.
const maxParallelRanges = 32

// Get returns the latest value of key, or nil if it is absent.
func (c *Client) Get(ctx context.Context, group uint64, key []byte) (*wire.Value, error) {
	results, err := c.Read(ctx, ReadKey(group, key))
	if err != nil {
		return nil, err
	}
	return results[0].Value, nil
}

// Read returns one result for each of reads. It is linearizable for each group,
// and the reads of one group share a snapshot.
func (c *Client) Read(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error) {
	return c.executeReads(ctx, &readBatch{reads: reads})
}

// ReadCached is Read, with the same guarantees, that uses and takes read leases if
// the client is configured to. The results must not be modified. Extents and
// released extents must be read through their header, not as keys, and an
// ExtentScan may return more than its limits.
func (c *Client) ReadCached(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error) {
	batch := &readBatch{reads: reads}
	if c.cache != nil {
		batch.cacheEntries = make([]*cacheEntry, len(reads))
	}
	return c.executeReads(ctx, batch)
}

// UsesLeases reports whether ReadCached takes read leases.
func (c *Client) UsesLeases() bool { return c.cache != nil }

// GetLeased is ReadCached for keys of one group, without a request or an allocation.
// It sets values[i] to the value of keys[i], or returns false unless each key is leased.
func (c *Client) GetLeased(group uint64, values []*wire.Value, keys ...[]byte) bool {
	return c.cache != nil && !c.unsettled.hasGroup(group) && c.cache.findValues(group, values, keys)
}

// HasKeyFilter reports whether the client can prove most absent keys of group absent that have the prefix of key.
func (c *Client) HasKeyFilter(group uint64, key []byte) bool {
	if c.cache == nil {
		return false
	}
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	filter := c.cache.findFilter(group, key)
	return filter != nil && clock.Now().Before(filter.expiry)
}

// readBatch is the state of one call. Its methods take indexes into reads, sorted by group.
type readBatch struct {
	client          *Client
	timestamp       int64
	isNamedSnapshot bool
	reads           []*wire.Read
	results         []*wire.ReadResult
	// cacheEntries is nil unless the call uses leases.
	cacheEntries []*cacheEntry
	// held has an element for each group whose delegation the client holds.
	held map[uint64]heldRecords
}

func (c *Client) executeReads(ctx context.Context, batch *readBatch) ([]*wire.ReadResult, error) {
	batch.client, batch.results = c, make([]*wire.ReadResult, len(batch.reads))
	indexes := make([]int, len(batch.reads))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(batch.reads[a].Group, batch.reads[b].Group) })
	if err := batch.captureRecords(ctx); err != nil {
		return nil, err
	}
	// A call waits for the unsettled writes to its groups, even if they concern other keys than the cached ones.
	if batch.cacheEntries != nil && !c.unsettled.hasGroupOf(batch.reads) {
		if missingIndexes := c.cache.findResults(batch.reads, indexes, batch.results, batch.cacheEntries); !batch.lacksRecords() {
			indexes = missingIndexes
		}
		if len(indexes) == 0 {
			batch.overlayRecords()
			return batch.results, nil
		}
	}
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	for _, index := range indexes {
		if err := c.unsettled.waitForGroup(ctx, batch.reads[index].Group); err != nil {
			return nil, err
		}
	}
	if err := batch.readMisses(ctx, indexes, true); err != nil {
		return nil, err
	}
	batch.overlayRecords()
	return batch.results, nil
}

func (b *readBatch) readRanges(ctx context.Context, indexes []int) error {
	var parts [][]int
	for len(indexes) > 0 {
		route, err := b.client.findRoute(ctx, b.reads[indexes[0]].Group)
		if err != nil {
			return err
		}
		count := slices.IndexFunc(indexes, func(index int) bool { return b.reads[index].Group > route.Range.LastGroup })
		if count < 0 {
			count = len(indexes)
		}
		if count > wire.MaxReadCount {
			// The reads of one group share a snapshot, unless they alone exceed the limit.
			splitGroup := b.reads[indexes[wire.MaxReadCount]].Group
			count = cmp.Or(slices.IndexFunc(indexes, func(index int) bool { return b.reads[index].Group == splitGroup }), wire.MaxReadCount)
		}
		parts, indexes = append(parts, indexes[:count]), indexes[count:]
	}
	switch len(parts) {
	case 0:
		return nil
	case 1:
		return b.readRange(ctx, parts[0])
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelRanges)
	for _, part := range parts {
		workers.Go(func() error { return b.readRange(ctx, part) })
	}
	return workers.Wait()
}

func (b *readBatch) readRange(ctx context.Context, indexes []int) error {
	request := &wire.ReadRequest{Timestamp: b.timestamp, IsNamedSnapshot: b.isNamedSnapshot, Reads: make([]*wire.Read, len(indexes))}
	for position, index := range indexes {
		request.Reads[position] = b.reads[index]
		if delegation := b.held[b.reads[index].Group].delegation; delegation != nil {
			request.HeldDelegationIds = append(request.HeldDelegationIds, delegation.GetID())
		}
	}
	call := rangeCall{
		request:   &wire.RangeRequest{Group: request.Reads[0].Group, Body: &wire.RangeRequest_Read{Read: request}},
		lastGroup: request.Reads[len(indexes)-1].Group,
	}
	var filter *keyFilter
	var invalidationCount uint64
	if b.cacheEntries != nil {
		invalidationCount = b.client.cache.countInvalidations()
		request.LeaseClientId, call.beforeAttempt = b.client.senderID, b.client.pollRecalls
		var scan *wire.Read
		if scan, filter = b.client.cache.beginFilterScan(request.Reads); scan != nil {
			request.Reads = append(request.Reads, scan)
		}
	}
	sendTime := clock.Now()
	response, _, err := b.client.executeCall(ctx, call)
	switch {
	case errors.Is(err, errRangeSplit):
		return b.readRanges(ctx, indexes)
	case err != nil:
		return err
	case len(response.ReadResults) != len(request.Reads):
		return fmt.Errorf("%w: the response has %d results, expected %d", ErrUnavailable, len(response.ReadResults), len(request.Reads))
	}
	if b.cacheEntries != nil {
		b.client.cache.recordHotKeys(b.reads, indexes, response.ReadResults)
	}
	if filter != nil {
		b.client.cache.fillFilter(filter, request.Reads[len(indexes)], response.ReadResults[len(indexes)], sendTime)
	}
	for position, index := range indexes {
		result := response.ReadResults[position]
		if result.LeaseNanoseconds > 0 && b.cacheEntries[index] != nil {
			b.client.cache.fillEntry(b.cacheEntries[index], b.reads[index], result, sendTime)
			if result.Value == nil {
				b.client.cache.recordAbsence(b.reads[index])
			}
		}
		if reference := b.reads[index].Reference; reference != nil && b.cacheEntries != nil {
			b.client.cache.fillReferenced(reference, result, sendTime, invalidationCount)
		}
		if result.Window != nil {
			result = selectResult(result, b.reads[index])
		}
		b.results[index] = result
	}
	return nil
}
