package rpc

// A TLS handshake costs a server as much processor time as about a hundred small calls. If thousands ran at once, all would
// end late, time out and be repeated, and the heartbeats of the nodes would wait behind them. A server therefore answers
// ClientHellos in the order of their arrival. To each client that waits, it sends queueNoticeByte below TLS (handshake_wait.go).

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// queueNoticeByte is no type of a TLS record.
	queueNoticeByte = 'Q'
	// The first notice follows a wait of tickInterval, and each further one a wait of queueNoticeInterval.
	queueNoticeInterval = 2 * time.Second

	// maxQueuedHandshakeCount and maxQueuedHelloBytes bound the memory of the queue. Further clients wait in the anonymousSet.
	maxQueuedHandshakeCount = 8192
	maxQueuedHelloBytes     = 4 << 10
	// processorsPerHandshake leaves most processors to the established connections.
	processorsPerHandshake = 4

	recordHeaderBytes   = 5
	handshakeRecordType = 22
)

// handshakeQueue limits the connections of a server that compute their answer to a ClientHello.
type handshakeQueue struct {
	permits     *semaphore.Weighted
	waiterCount atomic.Int64
}

func newHandshakeQueue() *handshakeQueue {
	return &handshakeQueue{permits: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/processorsPerHandshake)))}
}

// admitHandshake reads the ClientHello and waits for a permit. That is held until the next
// transfer of c.socket or until release, so no permit depends on a client.
func (c *serverConnection) admitHandshake() (release func(), err error) {
	if err := c.socket.prefetchRecord(); err != nil {
		return nil, err
	}
	queue := c.server.handshakes
	if !queue.permits.TryAcquire(1) {
		if err := c.waitForHandshakePermit(); err != nil {
			return nil, err
		}
	}
	c.socket.beforeTransfer = sync.OnceFunc(func() { queue.permits.Release(1) })
	return c.socket.beforeTransfer, nil
}

func (c *serverConnection) waitForHandshakePermit() error {
	queue, anonymous := c.server.handshakes, &c.server.anonymous
	defer queue.waiterCount.Add(-1)
	leavesAnonymousSet := queue.waiterCount.Add(1) <= maxQueuedHandshakeCount
	if leavesAnonymousSet {
		anonymous.removeConnection(c)
	}
	stopNotices := c.startQueueNotices()
	defer stopNotices()
	if err := queue.permits.Acquire(c.ctx, 1); err != nil {
		return context.Cause(c.ctx)
	}
	if leavesAnonymousSet {
		anonymous.addConnection(c.ctx, c)
	}
	// The permit passes from goroutine to goroutine ahead of the run queue, which would starve the established connections.
	runtime.Gosched()
	return nil
}

// startQueueNotices sends notices until stop has returned. A notice fails once the client has left, which ends the connection.
func (c *serverConnection) startQueueNotices() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for delay := tickInterval; clock.Sleep(ctx, delay); delay = queueNoticeInterval {
			if err := c.socket.send([]byte{queueNoticeByte}); err != nil {
				c.cancel(err)
			}
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}

// prefetchRecord receives the first TLS record for Read, or only its header if it is no ClientHello of an ordinary length.
func (s *socket) prefetchRecord() error {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(s, header[:]); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint16(header[3:]))
	if header[0] != handshakeRecordType || length > maxQueuedHelloBytes {
		length = 0
	}
	record := buffer.AllocateOnHeap(recordHeaderBytes + length)
	copy(record.Bytes(), header[:])
	if _, err := io.ReadFull(s, record.Bytes()[recordHeaderBytes:]); err != nil {
		record.Release()
		return err
	}
	s.input, s.inputOffset = record, 0
	return nil
}
