package concurrent

import (
	"context"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// Batcher joins the requests that arrive while others with the same key are running.
//
// Each key has MaxSlotCount slots. A request that finds a free slot runs alone and
// at once. The others queue, and the next slot to become free runs them in batches.
type Batcher[Key comparable, Request, Response any] struct {
	MaxSlotCount int
	// MaxBatchLength limits the sum of the lengths in a batch. No single request may exceed it.
	MaxBatchLength int

	mutex sync.Mutex
	// queues holds the keys that have a slot in use.
	queues map[Key]*batchQueue[Request, Response]
}

type batchQueue[Request, Response any] struct {
	slotCount int
	waiting   []*Queued[Request, Response]
	// filled, if not nil, is closed when waiting has expectedCount elements.
	filled        chan struct{}
	expectedCount int
	// progress has the progress of all runs in the slots.
	progress clock.SharedProgress
}

// Queued is a request that waits for a batch, or is part of one.
type Queued[Request, Response any] struct {
	Request Request
	// Response and Err are valid once Done is closed.
	Done     chan struct{}
	Response Response
	Err      error

	length int
	queue  *batchQueue[Request, Response]
}

// BeginWait restarts the timeouts of the call of ctx with the progress of the runs for the request's key (see BeginRun), until endWait.
func (q *Queued[Request, Response]) BeginWait(ctx context.Context) (endWait func()) {
	return q.queue.progress.BeginWait(ctx)
}

// Complete delivers the result of the request.
func (q *Queued[Request, Response]) Complete(response Response, err error) {
	q.Response, q.Err = response, err
	close(q.Done)
}

// Admit queues request, or returns nil if the caller has got a slot. That caller runs its request, and then calls PassSlot.
func (b *Batcher[Key, Request, Response]) Admit(key Key, request Request, length int) *Queued[Request, Response] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[Key]*batchQueue[Request, Response]{}
	}
	queue := b.queues[key]
	if queue == nil {
		queue = &batchQueue[Request, Response]{}
		b.queues[key] = queue
	}
	if queue.slotCount < b.MaxSlotCount {
		queue.slotCount++
		return nil
	}
	queued := &Queued[Request, Response]{Request: request, Done: make(chan struct{}), length: length, queue: queue}
	if queue.waiting = append(queue.waiting, queued); queue.filled != nil && len(queue.waiting) >= queue.expectedCount {
		close(queue.filled)
		queue.filled = nil
	}
	return queued
}

// BeginRun is clock.SharedProgress.BeginWork for a request or a batch that the waiters of key are behind. The caller has a slot.
func (b *Batcher[Key, Request, Response]) BeginRun(ctx context.Context, key Key) (_ context.Context, endRun func(hasSucceeded bool)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.queues[key].progress.BeginWork(ctx)
}

// PassSlot releases the caller's slot. While requests wait, a task first calls runBatch, which
// must call TakeBatch and complete its result. If tasks is canceled, the caller makes those calls.
func (b *Batcher[Key, Request, Response]) PassSlot(key Key, tasks *Group, runBatch func()) {
	runBatches := func() {
		for isReleased := false; !isReleased; isReleased = b.releaseIdleSlot(key) {
			runBatch()
		}
	}
	if !b.releaseIdleSlot(key) && !tasks.StartTask(runBatches) {
		runBatches()
	}
}

// releaseIdleSlot releases a slot and returns true, unless a request waits.
func (b *Batcher[Key, Request, Response]) releaseIdleSlot(key Key) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[key]
	if len(queue.waiting) > 0 {
		return false
	}
	if queue.slotCount--; queue.slotCount == 0 {
		delete(b.queues, key)
	}
	return true
}

// TakeBatch removes the oldest requests that fit in a batch, which may be empty. The caller has a slot.
// markTaken, if not nil, changes each of them before a concurrent Withdraw returns.
func (b *Batcher[Key, Request, Response]) TakeBatch(key Key, markTaken func(*Request)) (batch []*Queued[Request, Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue, batchLength := b.queues[key], 0
	for _, queued := range queue.waiting {
		if batchLength += queued.length; batchLength > b.MaxBatchLength {
			break
		}
		if batch = append(batch, queued); markTaken != nil {
			markTaken(&queued.Request)
		}
	}
	queue.waiting = slices.Delete(queue.waiting, 0, len(batch))
	return batch
}

// Withdraw removes queued if no batch has taken it.
func (b *Batcher[Key, Request, Response]) Withdraw(key Key, queued *Queued[Request, Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if queue := b.queues[key]; queue != nil {
		queue.waiting = slices.DeleteFunc(queue.waiting, func(other *Queued[Request, Response]) bool { return other == queued })
	}
}

// CountWaiting returns the number of requests that no batch has taken. The caller has a slot.
func (b *Batcher[Key, Request, Response]) CountWaiting(key Key) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.queues[key].waiting)
}

// ExpectRequests returns a channel that is closed once requestCount more requests wait. The caller has the only slot.
func (b *Batcher[Key, Request, Response]) ExpectRequests(key Key, requestCount int) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[key]
	queue.filled, queue.expectedCount = make(chan struct{}), len(queue.waiting)+requestCount
	return queue.filled
}
