package store

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/buffer"
	"github.com/nereidfs/nereid/internal/rpc"
	"github.com/nereidfs/nereid/internal/store/mvcc"
	"github.com/nereidfs/nereid/internal/store/readlease"
	"github.com/nereidfs/nereid/internal/wire"
)

// A leased extent scan is widened to a window of this size, so that it also answers the following reads.
const (
	windowExtentCount = 64
	windowInlineBytes = 256 << 10
)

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
		if duration > 0 && read.GetScan() == nil && isLeasable(read.Group) &&
			r.store.leases.Grant(request.LeaseClientId, readlease.Key{Group: read.Group, Key: string(read.Key)}, expiry) {
			durations[index] = duration
		}
	}
	return durations
}

// listWrittenKeys returns the leasable keys that command may change or lock, and the client that sent them.
// A resolution needs none: its keys have been locked, and so unreadable, since their prepare.
func listWrittenKeys(command *wire.Command) (keys []readlease.Key, writerID uint64) {
	operations, id := command.GetCommit().GetOperations(), command.GetCommit().GetRequestId()
	if prepare := command.GetPrepare(); prepare != nil {
		operations, id = prepare.Operations, prepare.RequestId
	}
	for _, operation := range operations {
		if operation.IsMutation() && isLeasable(operation.Group) {
			keys = append(keys, readlease.Key{Group: operation.Group, Key: string(operation.Key)})
		}
	}
	return slices.Compact(keys), id.GetSenderId()
}

// readWindow returns a small window of the extent map that includes the span of read, or nil if there is none.
// It prefers the start of the map, so that the window of most files is the whole file.
func readWindow(reader *mvcc.Reader, read *wire.Read, header *wire.Value) *wire.ExtentWindow {
	scan, length := read.GetExtentScan(), header.GetField(wire.ExtentFieldLength)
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
