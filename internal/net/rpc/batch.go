package rpc

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// fullBatchBytes of attachments start a batch without waiting for the running ones, so that copying them overlaps with those batches.
const fullBatchBytes = 512 << 10

// BatchedCall is one of the calls that the handler of HandleBatches answers together.
type BatchedCall[T any] struct {
	Request *T
	// Attachment is borrowed until the handler returns.
	Attachment  *buffer.Buffer
	ArrivalTime time.Time

	// The handler sets Response or Err.
	Response Message
	Err      error

	call *serverCall
}

// HandleBatches registers a handler of method whose calls share a cost, such as a sync. It panics if method.ID is in use.
//
// A call starts at once if no batch is running. Otherwise it joins the next batch, with the calls of all other clients. A batch
// costs one goroutine and one write for each connection. The handler sees no cancellation, so it must not wait for a client.
func HandleBatches[T any, P messagePointer[T]](server *Server, method Method, handler func([]*BatchedCall[T])) {
	handleBatch := func(calls []*serverCall) {
		batch := make([]*BatchedCall[T], 0, len(calls))
		for _, call := range calls {
			if request, err := decodeRequest[T, P](call, server, call.body.message); err != nil {
				call.enqueueResult(nil, nil, err)
			} else {
				batch = append(batch, &BatchedCall[T]{Request: request, Attachment: call.body.attachment, ArrivalTime: call.arrivalTime, call: call})
			}
		}
		if len(batch) > 0 {
			handler(batch)
		}
		for _, handled := range batch {
			handled.call.enqueueResult(handled.Response, nil, handled.Err)
		}
	}
	server.registerHandler(&methodHandler{method: method, batcher: &callBatcher{server: server, handleBatch: handleBatch}})
}

// callBatcher joins the calls of one method. It is safe for concurrent use.
type callBatcher struct {
	server      *Server
	handleBatch func([]*serverCall)

	mutex sync.Mutex
	// waitingCalls is empty while runningCount is 0. Their attachments have waitingBytes.
	waitingCalls []*serverCall
	waitingBytes int
	runningCount int
}

func (b *callBatcher) addCall(call *serverCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitingCalls, b.waitingBytes = append(b.waitingCalls, call), b.waitingBytes+int(call.header.attachmentBytes)
	if b.runningCount == 0 || b.waitingBytes >= fullBatchBytes {
		b.startBatchLocked()
	}
}

func (b *callBatcher) startBatchLocked() {
	firstCall := b.waitingCalls[0]
	firstCall.batch, b.waitingCalls, b.waitingBytes = b.waitingCalls, nil, 0
	b.runningCount++
	b.server.goroutines.Add(1) // The batch may start another, which must precede the end of the server's workers.
	b.server.startCall(firstCall)
}

func (b *callBatcher) runBatch(calls []*serverCall) {
	defer b.server.goroutines.Done()
	b.handleBatch(calls)
	b.mutex.Lock()
	if b.runningCount--; len(b.waitingCalls) > 0 {
		b.startBatchLocked()
	}
	b.mutex.Unlock()
	for _, call := range calls {
		call.connection.writer.flush()
	}
}
