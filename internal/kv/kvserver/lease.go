package kvserver

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// A leased extent scan is widened to a window of this size, so that it also answers the following reads.
const (
	windowExtentCount = 64
	windowInlineBytes = 256 << 10
)

// maxLeasedKeyLength bounds the memory of a lease or a subscription. It exceeds the key of any name.
const maxLeasedKeyLength = 512

func (s *Store) handleRecallPoll(ctx context.Context, request *wire.RecallRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return s.leases.Poll(ctx, request), nil, nil
}

// isLeasable reports whether clients may cache the keys of group. Writes elsewhere skip the lease table.
func isLeasable(group uint64) bool {
	return wire.FirstMetadataGroup <= group && group < wire.FirstDataGroup
}

// grantLeases returns the duration of the lease on each read of request, or 0. It must precede the snapshot.
func (r *rangeServer) grantLeases(request *wire.ReadRequest) []time.Duration {
	durations := make([]time.Duration, len(request.Reads))
	if request.LeaseClientId == 0 || request.Timestamp != 0 {
		return durations
	}
	duration := r.replica.DelegateLease()
	// The grant must last as long as the client may use it, so the clock is read second.
	expiry := r.store.clock.source.ReadMonotonic() + duration
	for index, read := range request.Reads {
		if len(read.Key) > maxLeasedKeyLength {
			continue
		}
		key := readlease.Key{Group: read.Group, Key: string(read.Key), IsPrefix: read.GetKeyHashScan() != nil}
		if subscribe := read.GetSubscribe(); subscribe != nil {
			durations[index] = r.addSubscriber(request, key, subscribe, duration)
		} else if duration > 0 && read.GetScan() == nil && isLeasable(read.Group) && r.grantLease(request.LeaseClientId, key, read.GetExtentScan(), expiry) {
			durations[index] = duration
		}
	}
	return durations
}

// grantLease reports whether clientID has got a lease for a read of key. scan may be nil.
func (r *rangeServer) grantLease(clientID uint64, key readlease.Key, scan *wire.ExtentScan, expiry time.Duration) bool {
	if scan.GetLeasesSpan() {
		return r.store.leases.GrantSpan(clientID, readlease.Span{Key: key, Offset: scan.Offset, EndOffset: scan.EndOffset}, expiry)
	}
	return r.store.leases.Grant(clientID, key, expiry)
}

// leaseAfterCommit answers the reads that accompany the committed request id, which spares
// its sender a round trip. The result of a read has no lease if the read would have to wait.
func (r *rangeServer) leaseAfterCommit(ctx context.Context, id *wire.RequestID, reads []*wire.Read) []*wire.ReadResult {
	if len(reads) == 0 {
		return nil
	}
	descriptor, results := r.replica.GetDescriptor(), make([]*wire.ReadResult, len(reads))
	request := &wire.ReadRequest{LeaseClientId: id.GetSenderId()}
	var indexes []int
	for index, read := range reads {
		if results[index] = (&wire.ReadResult{}); descriptor.ContainsGroup(read.Group) {
			request.Reads, indexes = append(request.Reads, read), append(indexes, index)
		}
	}
	durations, spans := r.grantLeases(request), getReadSpans(request.Reads)
	if !slices.ContainsFunc(durations, func(duration time.Duration) bool { return duration > 0 }) {
		return nil
	}
	timestamp, conflict, err := r.tryReadSnapshot(ctx, readSnapshotRequest{spans: spans, reads: request.Reads}, func(reader *mvcc.Reader) {
		builder := resultBuilder{ctx: ctx}
		for position, index := range indexes {
			if durations[position] > 0 {
				results[index] = builder.buildResult(reader, request.Reads[position], spans[position], durations[position])
			}
		}
	})
	if conflict != nil || err != nil {
		return nil
	}
	for position, index := range indexes {
		if durations[position] > 0 {
			results[index].Timestamp = timestamp
		}
	}
	return results
}

// listWrittenKeys returns the leasable keys that command may change or lock, and the client that sent them.
// It includes the prefix of each key.
// A resolution needs none: its keys have been locked, and so unreadable, since their prepare.
func listWrittenKeys(command *wire.Command) (keys []readlease.Key, writerID uint64) {
	operations, id := command.GetCommit().GetOperations(), command.GetCommit().GetRequestId()
	if prepare := command.GetPrepare(); prepare != nil {
		operations, id = prepare.Operations, prepare.RequestId
	}
	// A checkpoint changes no file, and only the holder has a lease on its header.
	isCheckpoint := wire.FindCheckpoint(operations) != nil
	for _, operation := range operations {
		if isCheckpoint && bytes.Equal(operation.Key, operations[0].Key) {
			continue
		}
		if operation.IsMutation() && isLeasable(operation.Group) {
			key := string(operation.Key)
			keys = append(keys, readlease.Key{Group: operation.Group, Key: key})
			if len(key) > wire.HashedPrefixLength {
				keys = append(keys, readlease.Key{Group: operation.Group, Key: key[:wire.HashedPrefixLength], IsPrefix: true})
			}
		}
	}
	return slices.Compact(keys), id.GetSenderId()
}

// readWindow returns a small window of the extent map that includes the span of read, or nil if there is none.
// It prefers the start of the map, so that the window of most files is the whole file.
func readWindow(reader *mvcc.Reader, read *wire.Read, header *wire.Value) *wire.ExtentWindow {
	scan, length := read.GetExtentScan(), header.GetField(wire.ExtentFieldLength)
	if scan.LeasesSpan {
		return nil
	}
	for _, offset := range slices.Compact([]int64{0, scan.Offset}) {
		window, inlineBytes := &wire.ExtentWindow{Offset: offset, EndOffset: math.MaxInt64}, 0
		for extent := range reader.ScanExtents(read.Group, read.Key, offset, length) {
			if inlineBytes += len(extent.Data); inlineBytes > windowInlineBytes || len(window.Extents) == windowExtentCount {
				window.EndOffset = extent.Offset
				break
			}
			window.Extents = append(window.Extents, extent)
		}
		if window.EndOffset >= scan.EndOffset {
			return window
		}
	}
	return nil
}
