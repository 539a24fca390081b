package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/wire"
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
	return c.readAt(ctx, 0, reads)
}

// readBatch is the state of one call. Its methods take indexes into reads, sorted by group.
type readBatch struct {
	client    *Client
	timestamp int64
	reads     []*wire.Read
	results   []*wire.ReadResult
}

func (c *Client) readAt(ctx context.Context, timestamp int64, reads []*wire.Read) ([]*wire.ReadResult, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	indexes := make([]int, len(reads))
	for index, read := range reads {
		indexes[index] = index
		if err := c.unsettled.waitForGroup(ctx, read.Group); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(reads[a].Group, reads[b].Group) })
	batch := readBatch{client: c, timestamp: timestamp, reads: reads, results: make([]*wire.ReadResult, len(reads))}
	if err := batch.readRanges(ctx, indexes); err != nil {
		return nil, err
	}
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
		parts, indexes = append(parts, indexes[:count]), indexes[count:]
	}
	if len(parts) == 1 {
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
	request := &wire.ReadRequest{Timestamp: b.timestamp, Reads: make([]*wire.Read, len(indexes))}
	for position, index := range indexes {
		request.Reads[position] = b.reads[index]
	}
	response, _, err := b.client.executeCall(ctx, rangeCall{
		request:   &wire.RangeRequest{Group: request.Reads[0].Group, Body: &wire.RangeRequest_Read{Read: request}},
		lastGroup: request.Reads[len(indexes)-1].Group,
	})
	switch {
	case errors.Is(err, errRangeSplit):
		return b.readRanges(ctx, indexes)
	case err != nil:
		return err
	case len(response.ReadResults) != len(indexes):
		return fmt.Errorf("%w: the response has %d results, expected %d", ErrUnavailable, len(response.ReadResults), len(indexes))
	}
	for position, index := range indexes {
		b.results[index] = response.ReadResults[position]
	}
	return nil
}

// Watch returns once the timestamp of key differs from timestamp, which is 0 for
// an absent key. It outlasts any outage, and fails only when ctx ends.
func (c *Client) Watch(ctx context.Context, group uint64, key []byte, timestamp int64) error {
	request := &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Watch{Watch: &wire.WatchRequest{Key: key, Timestamp: timestamp}}}
	_, _, err := c.executeCall(ctx, rangeCall{request: request})
	return err
}
