package rpc

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// BatchedCall is one of the calls that the handler of HandleBatches answers together.
type BatchedCall[T any] struct {
	Request *T
	// Attachment is borrowed until the batch is complete.
	Attachment  *buffer.Buffer
	ArrivalTime time.Time

	// The handler or its BatchCompletion sets Response or Err.
	Response Message
	Err      error

	call *serverCall
}

// BatchCompletion is the part of a batch's work that may wait. The zero value means that there is none.
type BatchCompletion struct {
	Complete func()
	// IsReady reports whether Complete would not wait. It must not block.
	IsReady func() bool
}

// HandleBatches registers a handler of method whose calls share a cost, such as a sync. It panics if method.ID is in use.
//
// One handler runs at a time, with the calls of all clients that have arrived since the previous one began. It does not wait
// for earlier completions, which run in order. The responses of all ready completions share one write on each connection.
// Neither step sees a cancellation, so neither may wait for a client.
func HandleBatches[T any, P messagePointer[T]](server *Server, method Method, handler func([]*BatchedCall[T]) BatchCompletion) {
	handleBatch := func(calls []*serverCall) pendingBatch {
		batch := make([]*BatchedCall[T], 0, len(calls))
		for _, call := range calls {
			if request, err := decodeRequest[T, P](call, server, call.body.message); err != nil {
				call.enqueueResult(nil, nil, err)
			} else {
				batch = append(batch, &BatchedCall[T]{Request: request, Attachment: call.body.attachment, ArrivalTime: call.arrivalTime, call: call})
			}
		}
		return pendingBatch{calls: calls, completion: handler(batch), enqueueResults: func() {
			for _, handled := range batch {
				handled.call.enqueueResult(handled.Response, nil, handled.Err)
			}
		}}
	}
	server.registerHandler(&methodHandler{method: method, batcher: &callBatcher{server: server, handleBatch: handleBatch}})
}

// pendingBatch is a batch whose handler has returned.
type pendingBatch struct {
	calls          []*serverCall
	completion     BatchCompletion
	enqueueResults func()
}

func (p pendingBatch) isReady() bool { return p.completion.Complete == nil || p.completion.IsReady() }

func (p pendingBatch) completeCalls() {
	if p.completion.Complete != nil {
		p.completion.Complete()
	}
	p.enqueueResults()
}

// callBatcher joins the calls of one method. A call that meets no other stays on one worker. It is safe for concurrent use.
type callBatcher struct {
	server      *Server
	handleBatch func([]*serverCall) pendingBatch

	mutex sync.Mutex
	// waitingCalls is empty unless isHandling, and pendingBatches unless isCompleting.
	waitingCalls             []*serverCall
	pendingBatches           []pendingBatch
	isHandling, isCompleting bool
}

func (b *callBatcher) addCall(call *serverCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waitingCalls = append(b.waitingCalls, call); !b.isHandling {
		b.isHandling = true
		b.startStep(b.handleWaitingCalls)
	}
}

// startStep counts step as a goroutine of the server, because it may start another task.
func (b *callBatcher) startStep(step func()) {
	b.server.goroutines.Add(1)
	b.server.startTask(func() {
		defer b.server.goroutines.Done()
		step()
	})
}

func (b *callBatcher) handleWaitingCalls() {
	b.mutex.Lock()
	calls := b.waitingCalls
	b.waitingCalls = nil
	b.mutex.Unlock()
	batch := b.handleBatch(calls)

	b.mutex.Lock()
	wasCompleting := b.isCompleting
	b.pendingBatches, b.isCompleting = append(b.pendingBatches, batch), true
	if b.isHandling = len(b.waitingCalls) > 0; b.isHandling {
		b.startStep(b.handleWaitingCalls)
	}
	b.mutex.Unlock()
	if !wasCompleting {
		b.completeBatches()
	}
}

// completeBatches waits for the oldest pending batch, and answers it with those that are then ready.
func (b *callBatcher) completeBatches() {
	var calls []*serverCall
	b.mutex.Lock()
	for len(b.pendingBatches) > 0 && (calls == nil || b.pendingBatches[0].isReady()) {
		batch := b.pendingBatches[0]
		b.pendingBatches[0], b.pendingBatches = pendingBatch{}, b.pendingBatches[1:]
		b.mutex.Unlock()
		batch.completeCalls()
		calls = append(calls, batch.calls...)
		b.mutex.Lock()
	}
	if b.isCompleting = len(b.pendingBatches) > 0; b.isCompleting {
		b.startStep(b.completeBatches)
	}
	b.mutex.Unlock()
	for _, call := range calls {
		call.connection.writer.flush()
	}
}
