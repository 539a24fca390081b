package rpc

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const (
	// maxQueueBytes bounds the memory of the frames that wait on one connection.
	// Above it a client drops one-way messages, and a server stops reading.
	maxQueueBytes = 64 << 20

	recordBytes = 16 << 10
	// recordOverheadBytes is at least what TLS adds to one record.
	recordOverheadBytes = 32
	// maxBatchBytes leaves room in the socket's buffer for one more record and for TLS alerts.
	maxBatchBytes = socketBufferBytes - recordBytes - 1024
)

// frameWriter serializes the frames of one connection.
//
// At most one goroutine at a time is the owner, which writes. If there is none,
// flush makes its caller the owner for one batch and one non-blocking system
// call. Whatever remains passes, with the ownership, to the goroutine in run.
// Frames that arrive meanwhile form the next batch, so batching needs no timer.
type frameWriter struct {
	// handoff has one element while the ownership is passing to run.
	handoff chan struct{}
	// drained receives an element when the queue ceases to be full.
	drained chan struct{}

	mutex       sync.Mutex
	queue       []outgoingFrame
	queuedBytes int
	// maxQueueLength, if not 0, is the number of frames at which the queue is also full.
	maxQueueLength int
	// hasOwner is true from the start, so that frames wait until attach is called.
	hasOwner  bool
	isStopped bool
	// isEnding makes the owner pass the ownership to run, which releases the unsent frames and keeps it.
	isEnding bool

	// These fields belong to the owner.
	stream        io.Writer
	socket        *socket
	batch         []outgoingFrame
	bufferedBytes int
	// remainder is output that the non-blocking write left, from remainderOffset on.
	remainder       *buffer.Buffer
	remainderOffset int
	err             error
}

func newFrameWriter() *frameWriter {
	return &frameWriter{handoff: make(chan struct{}, 1), drained: make(chan struct{}, 1), hasOwner: true}
}

// enqueue takes the ownership of frame. The caller must call a flush method afterwards.
func (w *frameWriter) enqueue(frame outgoingFrame) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		frame.release()
		return
	}
	w.queue = append(w.queue, frame)
	w.queuedBytes += frame.getMemoryBytes()
}

func (w *frameWriter) getQueuedBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.queuedBytes
}

func (w *frameWriter) isFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isFullLocked()
}

func (w *frameWriter) isFullLocked() bool {
	return w.queuedBytes >= maxQueueBytes || w.maxQueueLength > 0 && len(w.queue) >= w.maxQueueLength
}

func (w *frameWriter) limitQueueLength(maxQueueLength int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxQueueLength = maxQueueLength
}

// withdraw removes the request callID from the queue. It returns false if the request is not there.
func (w *frameWriter) withdraw(callID uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.queue, func(frame outgoingFrame) bool { return frame.callID == callID })
	if index < 0 {
		return false
	}
	w.queuedBytes -= w.queue[index].getMemoryBytes()
	w.queue[index].release()
	w.queue = slices.Delete(w.queue, index, index+1)
	return true
}

// stop discards the queue and every later frame. It returns the IDs of the requests of which no byte was written.
func (w *frameWriter) stop() (unsentCallIDs []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, frame := range w.queue {
		if frame.callID != 0 {
			unsentCallIDs = append(unsentCallIDs, frame.callID)
		}
		frame.release()
	}
	w.queue, w.queuedBytes, w.isStopped = nil, 0, true
	return unsentCallIDs
}

// flush starts the transmission of the queue. It never waits for the network.
func (w *frameWriter) flush() {
	w.mutex.Lock()
	if w.hasOwner || len(w.queue) == 0 {
		w.mutex.Unlock()
		return
	}
	w.hasOwner = true
	w.sendBatchAndUnlock()
}

// sendBatchAndUnlock ends the caller's ownership, after at most one non-blocking system call.
func (w *frameWriter) sendBatchAndUnlock() {
	isSmall := w.takeBatchLocked() <= maxBatchBytes
	w.mutex.Unlock()

	if len(w.batch) == 0 || isSmall && w.tryWriteBatch() {
		w.mutex.Lock()
		needsRun := len(w.queue) > 0 || w.isEnding
		w.hasOwner = needsRun
		w.mutex.Unlock()
		if !needsRun {
			return
		}
	}
	w.handoff <- struct{}{}
}

// flushInBackground is flush without a system call, for a caller that holds a mutex.
func (w *frameWriter) flushInBackground() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasOwner {
		w.hasOwner = true
		w.handoff <- struct{}{}
	}
}

// takeBatchLocked moves one frame of any length, or several that fit in
// maxBatchBytes, to the batch. It returns a bound on their encrypted length.
func (w *frameWriter) takeBatchLocked() (batchBytes int) {
	wasFull := w.isFullLocked()
	for _, frame := range w.queue {
		frameBytes := len(frame.encoded.Bytes()) + len(frame.attachment.Bytes())
		frameBytes += (frameBytes/recordBytes + 2) * recordOverheadBytes
		if len(w.batch) > 0 && batchBytes+frameBytes > maxBatchBytes {
			break
		}
		batchBytes += frameBytes
		w.batch = append(w.batch, frame)
		w.queuedBytes -= frame.getMemoryBytes()
	}
	w.queue = slices.Delete(w.queue, 0, len(w.batch))
	if wasFull && !w.isFullLocked() {
		select {
		case w.drained <- struct{}{}:
		default:
		}
	}
	return batchBytes
}

// tryWriteBatch reports whether it sent the whole batch, which must fit in maxBatchBytes.
func (w *frameWriter) tryWriteBatch() bool {
	w.encryptBatch()
	output := w.takeOutput()
	sentBytes := w.socket.trySend(output.Bytes())
	if w.err != nil || sentBytes < len(output.Bytes()) {
		w.remainder, w.remainderOffset = output, sentBytes
		return false
	}
	output.Release()
	return true
}

// encryptBatch empties the batch into the socket's buffer. It waits for the
// network only if the batch exceeds maxBatchBytes.
func (w *frameWriter) encryptBatch() {
	for _, frame := range w.batch {
		w.encryptBytes(frame.encoded.Bytes())
		w.encryptBytes(frame.attachment.Bytes())
		frame.release()
	}
	clear(w.batch)
	w.batch = w.batch[:0]
}

func (w *frameWriter) encryptBytes(data []byte) {
	for record := range slices.Chunk(data, recordBytes) {
		if w.bufferedBytes > maxBatchBytes {
			w.sendOutput(w.takeOutput(), 0)
		}
		if w.err != nil {
			return
		}
		_, w.err = w.stream.Write(record)
		w.bufferedBytes += len(record) + recordOverheadBytes
	}
}

func (w *frameWriter) takeOutput() *buffer.Buffer {
	w.bufferedBytes = 0
	return w.socket.takeOutput()
}

func (w *frameWriter) sendOutput(output *buffer.Buffer, offset int) {
	if w.err == nil {
		w.err = w.socket.send(output.Bytes()[offset:])
	}
	output.Release()
}

// attach sets the destination of the frames, and ends the initial ownership.
func (w *frameWriter) attach(stream io.Writer, socket *socket) {
	w.stream, w.socket = stream, socket
	w.mutex.Lock()
	w.sendBatchAndUnlock()
}

// run performs the writes that may block. It returns after a write error or when ctx ends, but not before attach.
func (w *frameWriter) run(ctx context.Context) error {
	for {
		select {
		case <-w.handoff:
			if err := w.drainQueue(); err != nil {
				return err
			}
		case <-ctx.Done():
			return w.discardBatch(context.Cause(ctx))
		}
	}
}

// discardBatch takes the ownership for good, releases the frames that have left the queue, and returns cause.
func (w *frameWriter) discardBatch(cause error) error {
	w.mutex.Lock()
	hasOwner := w.hasOwner
	w.hasOwner, w.isEnding = true, true
	w.mutex.Unlock()
	if hasOwner {
		<-w.handoff // No other owner waits for the network.
	}
	w.err = cause
	return w.drainQueue()
}

// drainQueue keeps the ownership after an error, so that no later frame is written.
func (w *frameWriter) drainQueue() error {
	w.sendOutput(w.remainder, w.remainderOffset)
	w.remainder, w.remainderOffset = nil, 0
	for hasMore := true; hasMore; {
		w.encryptBatch()
		w.sendOutput(w.takeOutput(), 0)
		if w.err != nil {
			return w.err
		}
		w.mutex.Lock()
		hasMore = w.takeBatchLocked() > 0
		w.hasOwner = hasMore
		w.mutex.Unlock()
	}
	return nil
}

func (w *frameWriter) isWriting() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasOwner
}
