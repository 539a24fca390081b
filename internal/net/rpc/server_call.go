package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// serverCall is an admitted request. It is also the context of its handler.
type serverCall struct {
	context.Context
	connection  *serverConnection
	handler     *methodHandler
	budget      *classBudget
	header      frameHeader
	body        frameBody
	arrivalTime time.Time

	isAttachmentReleased atomic.Bool
	// responseBytes is the length that the handler has reserved for its response.
	responseBytes int64
}

type serverCallKey struct{}

// Value implements context.Context.
func (c *serverCall) Value(key any) any {
	if key == (serverCallKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// GetPeerIdentity returns the identity in the caller's certificate, given the ctx
// of a handler. It returns false if the caller has no certificate or the server has no TLS.
func GetPeerIdentity(ctx context.Context) (certificate.Identity, bool) {
	if call, isHandler := ctx.Value(serverCallKey{}).(*serverCall); isHandler {
		if peer := call.connection.peer.Load(); peer != nil {
			return peer.Identity, peer.Role != ""
		}
	}
	return certificate.Identity{}, false
}

// ReleaseAttachment ends the borrowing of the request's attachment before the
// handler of ctx returns, and frees its share of the server's memory budget. The
// handler must not use the attachment afterwards. It is idempotent, and does
// nothing if ctx is not derived from the context of a handler.
func ReleaseAttachment(ctx context.Context) {
	if call, isHandler := ctx.Value(serverCallKey{}).(*serverCall); isHandler {
		call.releaseAttachment()
	}
}

// admit reports whether the call is within the limits of its client and of its class.
func (c *serverCall) admit() bool {
	if !c.admitToQuota() {
		return false
	}
	if !c.budget.getLimiter(c.handler.method).acquire(1, c.header) {
		c.releaseQuota()
		c.connection.reportLimiterProgress(c.header.callID, c.budget.getLimiter(c.handler.method))
		return false
	}
	return true
}

func (c *serverCall) releaseAttachment() {
	if c.header.attachmentBytes > 0 && !c.isAttachmentReleased.Swap(true) {
		c.body.attachment.Release()
		c.budget.attachmentBytes.Release(int64(c.header.attachmentBytes))
	}
}

func (c *serverCall) releaseReservations() {
	c.releaseAttachment()
	c.budget.getLimiter(c.handler.method).release(1, c.header)
}

func (c *serverCall) execute() {
	c.enqueueResult(c.handler.handleCall(c, c.body.message, c.body.attachment))
	c.connection.writer.flush()
}

// enqueueResult ends the call, and takes the reference of attachment. The caller must flush the connection's writer.
func (c *serverCall) enqueueResult(response Message, attachment *buffer.Buffer, err error) {
	callID := c.header.callID
	var frame outgoingFrame
	if err == nil {
		frame, err = encodeFrame(frameHeader{kind: kindResponse, callID: callID}, response, attachment)
	}
	if err != nil {
		frame = encodeErrorFrame(kindError, callID, err)
	}
	frame.callID = callID
	c.handler.metrics.calls.RecordCall(c.arrivalTime, err != nil)
	c.recordBytes(frame)
	hasSucceeded := err == nil && c.Err() == nil
	if hasSucceeded {
		c.budget.getLimiter(c.handler.method).successCount.Add(1)
	}
	advancesQueue := c.responseBytes > 0 && hasSucceeded
	if advancesQueue {
		c.budget.responseActivity.beginWrite()
	}
	if c.responseBytes > 0 || c.connection.quota != nil {
		frame.onRelease = func() {
			if advancesQueue {
				c.budget.responseActivity.endWrite()
			}
			c.releaseResponse()
			c.releaseQuota()
		}
	}
	attachment.Release()
	c.releaseReservations()
	c.connection.unregisterCall(callID)
	c.connection.writer.enqueue(frame)
}
