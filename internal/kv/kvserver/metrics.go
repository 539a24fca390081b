package kvserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RequestKind classifies a request for the metrics.
type RequestKind int

// The kinds of requests.
const (
	KindRead RequestKind = iota
	KindCommit
	KindReadChunk
	KindWriteChunk
	// KindWriteRecord is a write under a delegation.
	KindWriteRecord
	// KindCommitStep is a step of the commit protocol between ranges.
	KindCommitStep
	// KindWatch lasts until a key changes, so its duration is not a latency.
	KindWatch
	KindOther
	RequestKindCount
)

// String returns the value of the label "operation".
func (k RequestKind) String() string {
	return [...]string{"read", "commit", "read_chunk", "write_chunk", "write_record", "commit_step", "watch", "other"}[k]
}

// RequestMetrics measures the requests that a node serves.
type RequestMetrics struct {
	Operations [RequestKindCount]metrics.Operation
	// ReadBytes and WrittenBytes count the bytes of files, at one replica only.
	ReadBytes, WrittenBytes atomic.Uint64
	// CommittedChunkBytes counts the staged bytes that committed extents name.
	CommittedChunkBytes atomic.Int64
	// misroutedCount counts the requests that the client repeats at another node. They are not in Operations.
	misroutedCount atomic.Uint64
	readKeyCount   atomic.Uint64
}

// GetRequestMetrics returns the live counters of the store.
func (s *Store) GetRequestMetrics() *RequestMetrics { return &s.requestMetrics }

func (s *Store) handleMeasuredRequest(ctx context.Context, request *wire.RangeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	startTime := time.Now()
	message, responseAttachment, err := s.handleRequest(ctx, request)
	if response, hasResponse := message.(*wire.RangeResponse); hasResponse && s.isServedElsewhere(response) {
		s.requestMetrics.misroutedCount.Add(1)
	} else if hasResponse {
		s.requestMetrics.recordRequest(startTime, request, response, responseAttachment)
	}
	return message, responseAttachment, err
}

// recordAppend counts each record as one request, at the node to which it was first sent.
func (m *RequestMetrics) recordAppend(startTime time.Time, request *wire.LogAppend, reply *wire.LogReply) {
	// After UNKNOWN, the holder sends the same record again. After a fence, it repeats the write as a commit.
	isWritten := reply.Status == wire.LogReply_OPEN || reply.Status == wire.LogReply_UNKNOWN
	for index, header := range request.Headers {
		if header.Sequence <= request.PreviouslySentSequence {
			continue
		}
		m.Operations[KindWriteRecord].RecordCall(startTime, reply.Status == wire.LogReply_REFUSED)
		if isWritten {
			m.WrittenBytes.Add(uint64(request.DataLengths[index]))
		}
	}
}

// isServedElsewhere reports whether another node will count the request. In a range
// without a live majority none will, so a redirection there counts as an error.
func (s *Store) isServedElsewhere(response *wire.RangeResponse) bool {
	if response.IsForwarded || response.Error.GetCode() != wire.RangeError_MISROUTED {
		return response.IsForwarded
	}
	return response.Error.Route == nil || s.hasLiveMajority(response.Error.Route.Range)
}

func (m *RequestMetrics) recordRequest(startTime time.Time, request *wire.RangeRequest, response *wire.RangeResponse, responseAttachment *buffer.Buffer) {
	kind, writtenBytes := classifyRequest(request)
	m.Operations[kind].RecordCall(startTime, response.Error != nil)
	readBytes := len(responseAttachment.Bytes())
	for _, result := range response.ReadResults {
		for _, extent := range result.GetExtents() {
			readBytes += len(extent.Data)
		}
	}
	if readBytes > 0 {
		m.ReadBytes.Add(uint64(readBytes))
	}
	if response.GetOutcome().GetStatus() == wire.Outcome_COMMITTED {
		m.CommittedChunkBytes.Add(countChunkBytes(request.GetTransaction()))
	}
	if writtenBytes > 0 && response.Error == nil {
		m.WrittenBytes.Add(uint64(writtenBytes))
	}
}

func classifyRequest(request *wire.RangeRequest) (kind RequestKind, writtenBytes int) {
	switch body := request.Body.(type) {
	case *wire.RangeRequest_Read:
		return KindRead, 0
	case *wire.RangeRequest_ReadBytes:
		return KindReadChunk, 0
	case *wire.RangeRequest_Watch:
		return KindWatch, 0
	case *wire.RangeRequest_Prepare, *wire.RangeRequest_Resolve:
		return KindCommitStep, 0
	case *wire.RangeRequest_Transaction:
		return classifyTransaction(body.Transaction)
	default:
		return KindOther, 0
	}
}

// classifyTransaction omits the bytes of a checkpoint, which recordAppend has counted.
func classifyTransaction(transaction *wire.Transaction) (kind RequestKind, writtenBytes int) {
	kind = KindCommit
	for _, operation := range transaction.GetOperations() {
		if operation.GetCheckpoint() != nil {
			return KindCommit, 0
		}
		reference := operation.GetPut().GetPayload()
		if reference != nil {
			kind = KindWriteChunk
		}
		if !operation.GetRepeatsRecords() {
			writtenBytes += len(operation.GetWriteExtent().GetExtent().GetData()) + int(reference.GetLength())
		}
	}
	return kind, writtenBytes
}

func countChunkBytes(transaction *wire.Transaction) (byteCount int64) {
	for _, operation := range transaction.GetOperations() {
		if write := operation.GetWriteExtent(); write.GetExtent().GetSourceId() != 0 && write.Mode != wire.WriteExtent_RELEASE {
			byteCount += write.Extent.Length
		}
	}
	return byteCount
}

// WriteMetrics writes the metrics of the requests.
func (s *Store) WriteMetrics(w metrics.Writer) {
	s.logs.WriteMetrics(w)
	s.leaseProxy.WriteMetrics(w)
	m := &s.requestMetrics
	for kind := range RequestKindCount {
		w.WriteOperation("store_request", "store requests", kind.String(), &m.Operations[kind])
	}
	w.WriteCounter("store_misrouted_requests_total", "Requests that were redirected or forwarded to another node.", float64(m.misroutedCount.Load()))
	w.WriteCounter("store_read_keys_total", "Keys that the node has looked up or scanned to answer reads.", float64(m.readKeyCount.Load()))
	w.WriteCounter("store_read_bytes_total", "File bytes that the node has returned.", float64(m.ReadBytes.Load()))
	w.WriteCounter("store_committed_chunk_bytes_total", "Bytes of chunks that the node has committed to files as a leader.", float64(m.CommittedChunkBytes.Load()))
	w.WriteCounter("store_written_bytes_total", "File bytes that the node has accepted. Each write counts at one of its replicas.", float64(m.WrittenBytes.Load()))
}
