package kvserver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxSelectionCount limits the rows or extents of one read.
	maxSelectionCount = 1 << 16
	// Selections are truncated once a response has truncationBytes. It fails beyond maxResponseBytes.
	truncationBytes  = 16 << 20
	maxResponseBytes = 48 << 20
	// A response above unreservedResponseBytes shares the server's budget with the responses of all clients.
	unreservedResponseBytes = 16 << 10
)

func newKeySpan(group uint64, key []byte) mvcc.Span {
	return mvcc.NewSpan(group, key, slices.Concat(key, []byte{0}))
}

// getReadSpan returns the keys whose locks a read waits for.
func getReadSpan(read *wire.Read) mvcc.Span {
	switch scan := read.GetScan(); {
	case read.GetKeyHashScan() != nil:
		return mvcc.NewSpan(read.Group, read.Key, wire.GetPrefixEnd(read.Key))
	case scan == nil:
		return newKeySpan(read.Group, read.Key)
	case scan.SpansGroups:
		return mvcc.Span{FirstGroup: read.Group, FirstKey: read.Key, LastGroup: math.MaxUint64}
	default:
		return mvcc.NewSpan(read.Group, read.Key, scan.EndKey)
	}
}

func getReadSpans(reads []*wire.Read) []mvcc.Span {
	spans := make([]mvcc.Span, len(reads))
	for index, read := range reads {
		spans[index] = getReadSpan(read)
	}
	return spans
}

func (r *rangeServer) readStoredKeys(ctx context.Context, request *wire.ReadRequest, delegated *delegatedReads) ([]*wire.ReadResult, error) {
	spans := getReadSpans(request.Reads)
	results := make([]*wire.ReadResult, len(request.Reads))
	leaseDurations := r.grantLeases(request)
	for index, read := range request.Reads {
		// The other reads must not wait for a lock on a key that only this optional scan selects.
		if read.GetKeyHashScan() != nil && (leaseDurations[index] == 0 || r.isLocked(spans[index])) {
			leaseDurations[index], spans[index] = 0, newKeySpan(read.Group, read.Key)
		}
	}
	for reservedBytes := unreservedResponseBytes; ; {
		builder := resultBuilder{ctx: ctx, reservedBytes: reservedBytes}
		timestamp, err := r.readSnapshot(ctx, readSnapshotRequest{spans: spans, timestamp: request.Timestamp, isNamed: request.IsNamedSnapshot, delegated: delegated, reads: request.Reads}, func(reader *mvcc.Reader) {
			for index := 0; index < len(spans) && builder.byteCount <= maxResponseBytes && builder.reserveMemory(); index++ {
				results[index] = builder.buildResult(reader, request.Reads[index], spans[index], leaseDurations[index])
			}
		})
		if err != nil {
			return nil, err
		}
		if builder.byteCount > maxResponseBytes {
			return nil, fmt.Errorf("%w: the results of %d reads exceed %d bytes", errInvalidRequest, len(spans), maxResponseBytes)
		}
		if builder.reserveMemory() {
			for _, result := range results {
				result.Timestamp, result.RecoveryNumber = timestamp, r.replica.GetDescriptor().GetRecoveryNumber()
			}
			return results, r.addSnapshotTimestamps(request.Reads, results)
		}
		clear(results)
		reservedBytes = 2 * builder.byteCount
		wait := slowlog.BeginStep()
		if err := rpc.ReserveResponse(ctx, reservedBytes); err != nil {
			return nil, err
		}
		wait.End(ctx, "wait for response memory")
	}
}

func (r *rangeServer) isLocked(span mvcc.Span) (isLocked bool) {
	err := r.replica.View(func(*wire.RangeDescriptor) error {
		isLocked = r.FindReadConflict(span, math.MaxInt64) != nil
		return nil
	})
	return isLocked || err != nil
}

// resultBuilder counts the bytes of one response.
type resultBuilder struct {
	ctx                      context.Context
	byteCount, reservedBytes int
	// isRefused means that the results are incomplete for lack of memory, and must be built again.
	isRefused bool
}

// reserveMemory reports whether the server has memory for the results so far.
func (b *resultBuilder) reserveMemory() bool {
	if !b.isRefused && b.byteCount > b.reservedBytes {
		b.reservedBytes = 2 * b.byteCount
		b.isRefused = !rpc.GrowResponse(b.ctx, b.reservedBytes)
	}
	return !b.isRefused
}

func (b *resultBuilder) buildResult(reader *mvcc.Reader, read *wire.Read, span mvcc.Span, leaseDuration time.Duration) *wire.ReadResult {
	result := &wire.ReadResult{LeaseNanoseconds: int64(leaseDuration)}
	if scan := read.GetKeyHashScan(); scan != nil {
		if leaseDuration > 0 && scan.KeyLimit > 0 {
			for key := range reader.ScanKeys(span) {
				if result.IsTruncated = b.isFull(len(result.KeyHashes), scan.KeyLimit); result.IsTruncated {
					result.KeyHashes = nil
					break
				}
				result.KeyHashes = append(result.KeyHashes, wire.ComputeChecksum(key))
			}
			b.byteCount += result.SizeVT()
		}
		return result
	}
	if scan := read.GetScan(); scan != nil {
		result.LastGroup = span.LastGroup
		for row := range reader.Scan(span) {
			if result.IsTruncated = b.isFull(len(result.Rows), scan.RowLimit); result.IsTruncated {
				break
			}
			result.Rows = append(result.Rows, row)
			b.byteCount += row.SizeVT()
		}
		return result
	}
	if key := read.GetSubscribe().GetRegistrationKey(); len(key) > 0 {
		if !coversGrant(reader.Get(read.Group, key), read.GetSubscribe()) {
			result.LeaseNanoseconds, result.LacksRegistration = 0, true
		}
	}
	result.Value = reader.Get(read.Group, read.Key)
	b.byteCount += result.Value.SizeVT()
	if read.GetExtentScan() != nil && leaseDuration > 0 && b.byteCount < truncationBytes {
		result.Window = readWindow(reader, read, result.Value)
		b.byteCount += result.Window.SizeVT()
	}
	if scan := read.GetExtentScan(); scan != nil && result.Window == nil {
		byteLimit := b.byteCount + int(cmp.Or(scan.ByteLimit, truncationBytes))
		for extent := range reader.ScanExtents(read.Group, read.Key, scan.Offset, min(scan.EndOffset, result.Value.GetField(wire.ExtentFieldLength))) {
			if result.IsTruncated = b.isFull(len(result.Extents), scan.ExtentLimit) || b.byteCount >= byteLimit; result.IsTruncated {
				break
			}
			if scan.OmitsData {
				extent.Data = nil
			}
			result.Extents = append(result.Extents, extent)
			b.byteCount += extent.SizeVT()
		}
	}
	return result
}

// isFull is false for an empty selection that has memory, so that every read makes progress.
func (b *resultBuilder) isFull(count int, limit uint32) bool {
	return count >= min(int(cmp.Or(limit, maxSelectionCount)), maxSelectionCount) || count > 0 && b.byteCount >= truncationBytes || !b.reserveMemory()
}
