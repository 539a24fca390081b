package kvserver

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// followReference adds the referenced results to the first of results whose read has a wire.Reference. They only spare
// the sender a round trip, so there are none if they are in another range, get no lease, or would wait for a lock or a delegation.
func (r *rangeServer) followReference(ctx context.Context, request *wire.ReadRequest, results []*wire.ReadResult) {
	index := slices.IndexFunc(request.Reads, func(read *wire.Read) bool { return read.Reference != nil })
	if index < 0 || results[index].Value == nil || request.Timestamp != 0 {
		return
	}
	reference := request.Reads[index].Reference
	group := reference.GetGroup(results[index].Value)
	if !isLeasable(group) || !r.replica.GetDescriptor().ContainsGroup(group) {
		return
	}
	reads := reference.ListReads(group)
	durations, spans := r.grantLeases(&wire.ReadRequest{LeaseClientId: request.LeaseClientId, Reads: reads}), getReadSpans(reads)
	if slices.Contains(durations, 0) {
		return
	}
	builder := resultBuilder{ctx: ctx, byteCount: (&wire.RangeResponse{ReadResults: results}).SizeVT(), reservedBytes: unreservedResponseBytes}
	var keyResult, headerResult *wire.ReadResult
	timestamp, conflict, err := r.tryReadSnapshot(ctx, readSnapshotRequest{spans: spans}, func(reader *mvcc.Reader) {
		keyResult, headerResult = builder.buildResult(reader, reads[0], spans[0], durations[0]), builder.buildResult(reader, reads[1], spans[1], durations[1])
		if length := headerResult.Value.GetField(wire.ExtentFieldLength); 0 < length && length <= reference.MaxWindowLength {
			reads[1].Selection = &wire.Read_ExtentScan{ExtentScan: &wire.ExtentScan{EndOffset: length}}
			headerResult.Window = readWindow(reader, reads[1], headerResult.Value)
			builder.byteCount += headerResult.Window.SizeVT()
		}
	})
	if err == nil && conflict == nil && builder.reserveMemory() {
		keyResult.Timestamp, headerResult.Timestamp = timestamp, timestamp
		results[index].ReferencedResults = []*wire.ReadResult{keyResult, headerResult}
	}
}
