package fusedev

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// maxReaderCount and maxSpareCount bound the idle workers.
	// The kernel wakes an idle reader under the lock of its queue, so a request is cheaper if it finds none.
	maxReaderCount = 4
	maxSpareCount  = 20
	// sequentialRequestCount is the number of consecutive requests that make their thread the sole caller.
	sequentialRequestCount = 64
	// A sole caller is polled for pollCount requests after slowReadCount consecutive
	// reads that slept for over slowReadDuration. Faster reads mean that both threads
	// share a processor, or that wakeups are cheap, and polling is then slower.
	slowReadDuration = 50 * time.Microsecond
	slowReadCount    = 4
	pollCount        = 128
	// pollDuration exceeds the time in which a caller on another processor wakes and makes its next request.
	pollDuration = 100 * time.Microsecond
	// watchdogInterval is half of the time after which a blocked worker is replaced as a reader.
	watchdogInterval = 500 * time.Microsecond
	// maxWatchdogCheckCount outlasts a commit. A worker that blocks for longer is replaced without a queued request.
	maxWatchdogCheckCount = 16
	// allocationRetryInterval separates the attempts of a reader that has got no buffer.
	allocationRetryInterval = 10 * time.Millisecond

	opcodeForget      = 2
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeInit        = 26
	opcodeReadDir     = 28
	opcodeNotifyReply = 41
	opcodeBatchForget = 42
	opcodeReadDirPlus = 44
)

// transport moves messages between the FUSE device and go-fuse's decoder.
//
// A worker reads a request, serves it and writes the reply. The last reader to
// get a request normally starts another, because its request may block. While
// one thread makes all requests, one worker serves them without a second reader,
// which saves a thread switch per request, and polls if its wakeups are slow.
// The watchdog adds a reader if that worker blocks. See journal/design/fuse-transport.md.
//
// The number of workers follows the number of blocked callers, so a request that
// waits delays no other. Their memory is bounded instead: see requestBuffers and readBudget.
// A handler bounds the data of blocked WRITE requests itself, with DiscardPages.
//
// The buffers of a request are reused or unmapped once its handler has returned.
type transport struct {
	connection *Connection
	descriptor int
	protocol   *fuse.ProtocolServer
	logger     *slog.Logger
	// cancelRequests makes the requests in progress return. It is called when the connection has ended.
	cancelRequests func()

	workers sync.WaitGroup
	// readerCount is the number of workers that wait for a request, or are about to.
	readerCount atomic.Int32
	// handlerCount is the number of requests in progress.
	handlerCount      atomic.Int32
	spareCount        atomic.Int32
	buffers           *requestBuffers
	allocationWarning sync.Once
	readBudget        readBudget
	// promotions turns a spare worker into a reader.
	promotions chan struct{}

	// The last runLength requests were from lastThreadID and did not overlap.
	// Both are hints, so their updates may race.
	lastThreadID atomic.Uint32
	runLength    atomic.Int64
	// unattendedCount rises whenever a worker leaves no reader, and unattended is then signaled.
	unattendedCount atomic.Uint64
	unattended      chan struct{}

	ended   chan struct{}
	endOnce sync.Once
}

func newTransport(c *Connection, handler fuse.RawFileSystem, protocol fuse.MountOptions, cancelRequests func()) *transport {
	protocol.MaxWrite, protocol.Logger = c.options.MaxRequestLength, slog.NewLogLogger(c.options.Logger.Handler(), slog.LevelWarn)
	return &transport{
		connection:     c,
		descriptor:     c.descriptor,
		protocol:       fuse.NewProtocolServer(handler, &protocol),
		logger:         c.options.Logger,
		cancelRequests: cancelRequests,
		buffers:        c.buffers,
		readBudget:     readBudget{freeBytes: semaphore.NewWeighted(max(MinReadBudget, minAdmittedCount*int64(c.options.MaxRequestLength)))},
		promotions:     make(chan struct{}),
		unattended:     make(chan struct{}, 1),
		ended:          c.ended,
	}
}

// serve returns once the connection has ended and no request is in progress.
func (t *transport) serve() {
	defer t.buffers.close()
	t.addReader()
	if t.connection.handover != nil {
		t.workers.Go(t.runHandover)
	}
	t.runWatchdog()
	t.workers.Wait()
}

func (t *transport) addReader() {
	t.readerCount.Add(1)
	select {
	case t.promotions <- struct{}{}:
	default:
		t.workers.Go(t.runWorker)
	}
}

func (t *transport) end(cause error) {
	t.endOnce.Do(func() {
		if !errors.Is(cause, unix.ENODEV) && !errors.Is(cause, unix.ECONNABORTED) {
			t.logger.Error("cannot read FUSE requests", "error", cause)
		}
		close(t.ended)
		t.connection.handover.end()
		t.cancelRequests()
	})
}

func (t *transport) hasEnded() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

// runWatchdog adds a reader when one request has left none for watchdogInterval, and another
// request is queued. A needless reader would take the sole caller from the worker that polls for it.
func (t *transport) runWatchdog() {
	for {
		select {
		case <-t.ended:
			return
		case <-t.unattended:
		}
		unattendedCount := t.unattendedCount.Load()
		for checkCount := 1; ; checkCount++ {
			time.Sleep(watchdogInterval)
			// A later request has signaled t.unattended again.
			if t.unattendedCount.Load() != unattendedCount || t.readerCount.Load() > 0 {
				break
			}
			if checkCount == maxWatchdogCheckCount || t.hasQueuedRequest() {
				t.addReader()
				break
			}
		}
	}
}

func (t *transport) runWorker() {
	var reader requestReader
	for {
		buffer := t.waitForBuffer()
		if buffer == nil {
			t.end(unix.ENODEV)
			return
		}
		slot := t.connection.handover.acquireSlot()
		buffer.beginRead()
		length, err := reader.readRequest(t, buffer.memory, slot)
		if buffer.endRead(); err == nil {
			if !t.serveRequest(t.buffers.shrinkBuffer(buffer, length), length, slot) {
				return
			}
			continue
		}
		t.connection.handover.endRequest(slot, getHeader(buffer.memory))
		if buffer.release(0); hasConnectionEnded(err) {
			t.end(err)
			return
		}
	}
}

// waitForBuffer returns a buffer for any request, or nil if the connection has ended. Meanwhile the requests stay in the kernel's queue.
func (t *transport) waitForBuffer() *messageBuffer {
	for {
		buffer, err := t.buffers.large.acquireBuffer()
		if err == nil {
			return buffer
		}
		t.allocationWarning.Do(func() { t.logger.Warn("FUSE requests wait for memory", "error", err) })
		if !t.connection.IsConnected() {
			return nil
		}
		time.Sleep(allocationRetryInterval)
	}
}

// serveAtOnce reports whether it has served request, because that never blocks.
func (t *transport) serveAtOnce(request []byte) bool {
	switch header := getHeader(request); {
	case header.Opcode == opcodeForget || header.Opcode == opcodeBatchForget:
		t.protocol.HandleRequest([][]byte{request}, nil)
	case header.Opcode == opcodeNotifyReply:
		t.connection.retrievals.deliverReply(request)
	case t.connection.isRefusing.Load():
		t.connection.refuseRequest(header)
	default:
		return false
	}
	return true
}

// serveRequest is called by a reader, and reports whether the worker is a reader again. It frees buffer and slot.
func (t *transport) serveRequest(buffer *messageBuffer, requestLength int, slot *requestSlot) bool {
	request, reply := buffer.memory[:requestLength:requestLength], buffer.memory[requestLength:]
	header, handover := *getHeader(request), t.connection.handover
	if t.serveAtOnce(request) {
		handover.endRequest(slot, &header)
		buffer.release(requestLength)
		return true
	}
	t.leaveReaders(header.Pid)
	handover.waitForEntries(header.Unique)
	t.handlerCount.Add(1)
	startTime := time.Now()
	limitListingLength(request)
	budgetedLength := getBudgetedLength(request)
	admittedBytes := t.readBudget.acquireBytes(budgetedLength)
	if admittedBytes < budgetedLength {
		getReadInput(request).ReadFlags |= ReadFlagStalled
	}
	length, _ := t.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if header.Opcode == opcodeInit {
		setRequestLimits(reply[:length], t.connection.options)
	}
	t.connection.metrics.recordRequest(startTime, header.Opcode, reply[:length])
	isOverlapped := t.handlerCount.Add(-1) > 0
	// With asynchronous I/O and readahead, one thread has several requests outstanding.
	isTransfer := header.Opcode == opcodeRead || header.Opcode == opcodeWrite
	if isTransfer && (isOverlapped || t.hasSoleCaller() && t.hasQueuedRequest()) {
		t.runLength.Store(0)
	}
	t.connection.writeReply(&header, reply[:length])
	handover.endRequest(slot, &header)
	buffer.release(requestLength + length)
	t.readBudget.releaseBytes(admittedBytes)
	if readerCount := t.readerCount.Load(); readerCount >= maxReaderCount || readerCount > 0 && t.hasSoleCaller() {
		return t.waitForPromotion()
	}
	t.readerCount.Add(1)
	return true
}

// setRequestLimits edits the reply to INIT, because go-fuse clamps the request length and derives the page count from it.
func setRequestLimits(reply []byte, options Options) {
	const headerLength = int(unsafe.Sizeof(fuse.OutHeader{}))
	if len(reply) < headerLength+int(unsafe.Sizeof(fuse.InitOut{})) {
		return // INIT has failed.
	}
	out := (*fuse.InitOut)(unsafe.Pointer(&reply[headerLength]))
	out.MaxWrite = uint32(options.MaxRequestLength)
	out.MaxReadAhead = cmp.Or(uint32(options.ReadaheadLength), out.MaxReadAhead)
	out.MaxPages = uint16(cmp.Or(options.MaxPageCount, (options.MaxRequestLength-1)/os.Getpagesize()+1))
}

// requestReader decides whether one worker polls before it reads.
type requestReader struct {
	slowReadCount, remainingPollCount int
}

func (r *requestReader) readRequest(t *transport, buffer []byte, slot *requestSlot) (int, error) {
	switch {
	case !t.hasSoleCaller():
		*r = requestReader{}
		return readRequest(t.descriptor, buffer, slot)
	case r.remainingPollCount > 0:
		r.remainingPollCount--
		t.pollForRequest()
		return readRequest(t.descriptor, buffer, slot)
	}
	startTime := time.Now()
	length, err := readRequest(t.descriptor, buffer, slot)
	if r.slowReadCount++; time.Since(startTime) < slowReadDuration {
		r.slowReadCount = 0
	} else if r.slowReadCount == slowReadCount {
		*r = requestReader{remainingPollCount: pollCount}
	}
	return length, err
}

// pollForRequest waits for a request without sleeping, for at most pollDuration.
func (t *transport) pollForRequest() {
	for startTime := time.Now(); !t.hasQueuedRequest() && time.Since(startTime) < pollDuration; {
		// The caller may be waiting for this processor.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
}

// leaveReaders makes sure that some worker will read while this one serves a
// request of threadID, which is 0 if the kernel itself made the request.
func (t *transport) leaveReaders(threadID uint32) {
	if threadID == 0 || t.lastThreadID.Swap(threadID) == threadID {
		t.runLength.Add(1)
	} else {
		t.runLength.Store(0)
	}
	if t.readerCount.Add(-1) > 0 {
		return
	}
	if !t.hasSoleCaller() {
		t.addReader()
		return
	}
	t.unattendedCount.Add(1)
	select {
	case t.unattended <- struct{}{}:
	default:
	}
}

func (t *transport) hasSoleCaller() bool { return t.runLength.Load() >= sequentialRequestCount }

func (t *transport) hasQueuedRequest() bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLIN}}, 0)
	return count != 0
}

// waitForPromotion reports whether the worker has become a reader. Otherwise it must end.
func (t *transport) waitForPromotion() bool {
	defer t.spareCount.Add(-1)
	if t.spareCount.Add(1) > maxSpareCount {
		return false
	}
	select {
	case <-t.promotions:
		return true
	case <-t.ended:
		return false
	}
}
