package kvclient

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A span lease is requested after minSpanReadCount adjacent reads without any lease, if it can answer at least as many more.
	minSpanReadCount = 4
	maxSpanReadCount = 128
	maxSpanLength    = 2 << 20
	// maxSpanExtentCount and maxSpanInlineBytes shorten the span of a fragmented map.
	maxSpanExtentCount = 128
	maxSpanInlineBytes = 256 << 10
)

// recallCounts counts the recalls of the keys of each group. Groups share the counters, which can only end a span lease early.
type recallCounts [251]atomic.Uint64

func (c *recallCounts) getCounter(group uint64) *atomic.Uint64 { return &c[group%uint64(len(c))] }

// SpanReader scans one extent map. While writes keep the header from being leased, it takes span leases
// (wire.ExtentScan.LeasesSpan) ahead of adjacent scans. It is safe for concurrent use, and the zero value is ready.
type SpanReader struct {
	lease atomic.Pointer[spanLease]
	// The last unleasedCount scans were adjacent, ended at nextOffset, and found a
	// map of mapLength bytes without a lease. These are hints, so their updates may race.
	nextOffset, unleasedCount, mapLength atomic.Int64
}

// spanLease is immutable. It is valid until expiry, while the counter of its group equals recallCount.
type spanLease struct {
	result      *wire.ReadResult
	expiry      clock.Instant
	recallCount uint64
}

// ReadExtents is client.ReadCached for one ExtentScan. The extents are current. The header
// may be outdated, but only if the scan ends within both its length and the current one.
func (r *SpanReader) ReadExtents(ctx context.Context, client *Client, read *wire.Read) (*wire.ReadResult, error) {
	scan := read.GetExtentScan()
	// The caller may have made one scan by itself.
	if gap := scan.Offset - r.nextOffset.Swap(scan.EndOffset); gap < 0 || gap > scan.EndOffset-scan.Offset {
		r.unleasedCount.Store(0)
	}
	if result, err := r.readUnderSpanLease(ctx, client, read); result != nil || err != nil {
		return result, err
	}
	results, err := client.ReadCached(ctx, read)
	if err != nil {
		return nil, err
	}
	var header [1]*wire.Value
	if client.UsesLeases() && !client.GetLeased(read.Group, header[:], read.Key) {
		r.unleasedCount.Add(1)
		r.mapLength.Store(results[0].Value.GetField(wire.ExtentFieldLength))
	} else {
		r.unleasedCount.Store(0)
		r.lease.Store(nil)
	}
	return results[0], nil
}

// readUnderSpanLease returns nil unless the current or a new span answers read.
func (r *SpanReader) readUnderSpanLease(ctx context.Context, client *Client, read *wire.Read) (*wire.ReadResult, error) {
	lease, isContended := r.lease.Load(), r.unleasedCount.Load() >= minSpanReadCount
	if lease == nil && !isContended || client.unsettled.hasGroup(read.Group) || client.findHolder(read.Group) != nil {
		return nil, nil
	}
	if lease != nil && lease.recallCount == client.cache.recallCounts.getCounter(read.Group).Load() && clock.Now().Before(lease.expiry) {
		if result := selectResult(lease.result, read); result != nil {
			return result, nil
		}
	}
	offset, length := read.GetExtentScan().Offset, read.GetExtentScan().EndOffset-read.GetExtentScan().Offset
	spanLength := min(maxSpanLength, r.mapLength.Load()-offset)
	if !isContended || length <= 0 || length > spanLength/minSpanReadCount {
		return nil, nil
	}
	var header [1]*wire.Value
	if client.GetLeased(read.Group, header[:], read.Key) {
		return nil, nil
	}
	lease, err := requestSpanLease(ctx, client, ScanExtents(read.Group, read.Key, &wire.ExtentScan{
		Offset: offset, EndOffset: offset + min(spanLength, maxSpanReadCount*length), ExtentLimit: maxSpanExtentCount, ByteLimit: maxSpanInlineBytes, LeasesSpan: true,
	}))
	if err != nil {
		return nil, err
	}
	if r.lease.Store(lease); !clock.Now().Before(lease.expiry) || lease.result.Window.EndOffset < offset+minSpanReadCount*length {
		r.unleasedCount.Store(0)
	}
	return selectResult(lease.result, read), nil
}

// requestSpanLease returns the result of read, with a lease that has expired if the leader has refused it.
func requestSpanLease(ctx context.Context, client *Client, read *wire.Read) (*spanLease, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, client.timeout)
	defer cancel()
	request := &wire.ReadRequest{LeaseClientId: client.senderID, Reads: []*wire.Read{read}}
	recallCount, sendTime := client.cache.recallCounts.getCounter(read.Group).Load(), clock.Now()
	response, _, err := client.executeCall(ctx, rangeCall{
		request: &wire.RangeRequest{Group: read.Group, Body: &wire.RangeRequest_Read{Read: request}}, lastGroup: read.Group, beforeAttempt: client.pollRecalls,
	})
	if err != nil {
		return nil, err
	}
	if len(response.ReadResults) != 1 {
		return nil, fmt.Errorf("%w: the response has %d results, expected 1", ErrUnavailable, len(response.ReadResults))
	}
	result, scan := response.ReadResults[0], read.GetExtentScan()
	result.Window = &wire.ExtentWindow{Offset: scan.Offset, EndOffset: min(scan.EndOffset, result.Value.GetField(wire.ExtentFieldLength)), Extents: result.Extents}
	if result.IsTruncated {
		result.Window.EndOffset = result.Extents[len(result.Extents)-1].GetEndOffset()
	}
	return &spanLease{result, getExpiry(result, sendTime), recallCount}, nil
}
