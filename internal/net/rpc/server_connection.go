package rpc

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// serverConnection reads the frames of one client and dispatches them.
type serverConnection struct {
	server *Server
	ctx    context.Context // ends when the connection must close
	cancel context.CancelCauseFunc
	socket socket
	writer *frameWriter
	// responseBytes is acquired before the budget of the server.
	responseBytes *semaphore.Weighted

	// peer is set once, in the handshake. It stays nil without TLS.
	peer atomic.Pointer[certificate.Peer]

	// These fields are final after the handshake. quota is nil for an unrestricted client.
	budgets      *[classCount]*classBudget
	quota        *clientQuota
	releaseQuota func()
	// These fields belong to the server's anonymousSet.
	acceptTime       time.Time
	anonymousElement *list.Element

	// These fields belong to the reading goroutine.
	reader           frameReader
	hasLoggedDiscard bool
	// refusals is for reportLimiterProgress.
	refusals map[*callLimiter]refusalState

	serverLiveness
	traffic trafficMeter

	mutex sync.Mutex
	calls map[uint64]runningCall
	// progressReportTime is the time of the last report for all calls.
	progressReportTime time.Time
}

// runningCall is a call whose handler has not returned.
type runningCall struct {
	cancel   context.CancelFunc
	progress *clock.CallProgress
}

func newServerConnection(server *Server, networkConnection net.Conn) *serverConnection {
	connection := &serverConnection{
		server:        server,
		socket:        socket{Conn: networkConnection, transferredBytes: &server.transferredBytes},
		writer:        newFrameWriter(),
		responseBytes: semaphore.NewWeighted(connectionResponseBytes),
		budgets:       &server.budgets,
		releaseQuota:  func() {},
		calls:         map[uint64]runningCall{},
	}
	connection.progressReportTime = time.Now()
	connection.ctx, connection.cancel = context.WithCancelCause(server.ctx)
	return connection
}

func (c *serverConnection) run() {
	context.AfterFunc(c.ctx, func() { _ = c.socket.Close() })
	err := c.serveFrames()
	if errors.Is(err, errMalformedFrame) {
		c.sendFrame(encodeErrorFrame(kindAbort, 0, err))
	}
	c.writer.stop()
	c.cancel(err)
	_ = c.socket.Close()
	c.mutex.Lock()
	for _, call := range c.calls {
		call.cancel()
	}
	c.mutex.Unlock()
	if cause := context.Cause(c.ctx); !errors.Is(cause, errTransport) && c.server.ctx.Err() == nil {
		c.server.logger.Warn("closed a client connection", "client", c.socket.RemoteAddr().String(), "error", cause)
	}
}

func (c *serverConnection) serveFrames() error {
	stream, err := c.performHandshake()
	if err != nil {
		return err
	}
	c.reader = frameReader{stream: stream, socket: &c.socket}
	c.server.goroutines.Go(func() { c.cancel(c.writer.run(c.ctx)) })
	c.writer.attach(stream, &c.socket)
	c.socket.onReceive = c.acknowledgeProgress
	c.isEstablished.Store(true)
	c.server.handshakeCount.Add(1)
	for err == nil {
		err = c.receiveFrame()
	}
	return err
}

func (c *serverConnection) receiveFrame() error {
	// This wait depends only on the client reading its responses, never on a handler.
	for c.writer.isFull() {
		select {
		case <-c.writer.drained:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
	header, err := c.reader.readHeader()
	if err != nil {
		return err
	}
	if c.server.isStalled != nil && c.server.isStalled() {
		return fmt.Errorf("%w: the server is stalled", errTransport)
	}
	if err := c.checkFrameSize(header); err != nil {
		return err
	}
	c.isReadingBody.Store(true)
	defer c.isReadingBody.Store(false)
	switch header.kind {
	case kindRequest:
		return c.receiveRequest(header)
	case kindOneWay:
		return c.receiveOneWay(header)
	case kindClientName:
		return c.receiveClientName(header)
	case kindCancel:
		c.writer.withdraw(header.callID) // On a slow link, a response that nobody awaits would delay the others.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if call, isRunning := c.calls[header.callID]; isRunning {
			call.cancel()
		}
		return nil
	case kindPing:
		c.answerPing(header.callID)
		return nil
	case kindLargePing:
		return c.answerLargePing(header)
	case kindTunnel:
		return c.serveTunnel(header)
	default:
		return fmt.Errorf("%w: a client cannot send kind %d", errMalformedFrame, header.kind)
	}
}

func (c *serverConnection) receiveOneWay(header frameHeader) error {
	handler, err := c.server.findHandler(header, c.peer.Load())
	if err != nil {
		c.logDiscard(err)
		return c.reader.discardBody(header)
	}
	body, err := c.reader.readBody(header)
	if err != nil {
		return err
	}
	if err := handler.handleOneWay(body.message); err != nil {
		c.logDiscard(err)
	}
	return nil
}

// logDiscard logs only once for each connection, because the sender gets no error and will repeat the message.
func (c *serverConnection) logDiscard(cause error) {
	if !c.hasLoggedDiscard {
		c.hasLoggedDiscard = true
		c.server.logger.Warn("discarded a one-way message", "client", c.socket.RemoteAddr().String(), "error", cause)
	}
}

func (c *serverConnection) receiveRequest(header frameHeader) error {
	handler, err := c.server.findHandler(header, c.peer.Load())
	if err == nil {
		err = c.checkRequestSize(header, handler.method)
	}
	if err != nil {
		c.sendFrame(encodeErrorFrame(kindError, header.callID, err))
		return c.reader.discardBody(header)
	}
	budget := c.budgets[handler.method.Class]
	call := &serverCall{connection: c, handler: handler, budget: budget, header: header}
	if !call.admit() {
		c.sendFrame(allocateFrame(frameHeader{kind: kindOverloaded, callID: header.callID}))
		return c.reader.discardBody(header)
	}
	if err := c.reserveAttachment(budget, int64(header.attachmentBytes)); err != nil {
		budget.getLimiter(handler.method).release(1, header)
		call.releaseQuota()
		return err
	}
	c.arrivingCallID.Store(header.callID)
	defer c.arrivingCallID.Store(0)
	if call.body, err = c.reader.readBody(header); err == nil {
		call.Context, err = c.registerCall(header.callID)
	}
	if err != nil {
		call.body.message.Release()
		call.releaseReservations()
		call.releaseQuota()
		return err
	}
	if call.arrivalTime = time.Now(); handler.batcher != nil {
		handler.batcher.addCall(call)
	} else {
		c.server.startTask(call.execute)
	}
	return nil
}

// reserveAttachment waits for attachment memory. The client's pings are unread meanwhile, so it sends pongs itself.
func (c *serverConnection) reserveAttachment(budget *classBudget, attachmentBytes int64) error {
	if attachmentBytes == 0 || budget.attachmentBytes.TryAcquire(attachmentBytes) {
		return nil
	}
	waitContext, endWait := context.WithCancel(c.ctx)
	defer endWait()
	c.sendPong()
	c.server.goroutines.Go(func() {
		for clock.Sleep(waitContext, tickInterval) {
			c.sendPong()
		}
	})
	return budget.attachmentBytes.Acquire(c.ctx, attachmentBytes)
}

// registerCall returns a context that is not derived from c.ctx. The handlers
// are canceled only after the writer stops, so that a client never receives the
// cancellation of a closing server as the result of its call.
func (c *serverConnection) registerCall(callID uint64) (context.Context, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isRunning := c.calls[callID]; isRunning {
		return nil, fmt.Errorf("%w: call ID %d is already in progress", errMalformedFrame, callID)
	}
	ctx, cancelCall := context.WithCancel(context.Background())
	ctx, progress := clock.WithCallProgress(ctx)
	c.calls[callID] = runningCall{cancelCall, progress}
	return ctx, nil
}

func (c *serverConnection) unregisterCall(callID uint64) {
	c.mutex.Lock()
	call, reportTime := c.calls[callID], c.progressReportTime
	delete(c.calls, callID)
	c.mutex.Unlock()
	call.cancel()
	// The caller's next request may continue the same wait, so it must learn of each advance.
	c.reportCallProgress(callID, call.progress, reportTime)
}

func (c *serverConnection) sendFrame(frame outgoingFrame) {
	c.writer.enqueue(frame)
	c.writer.flush()
}
