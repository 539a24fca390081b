package rpc

// A response is slow if its attachment or its large message arrives over more than one tick of the monitor. That tells
// a call that waits for its share of a link from one that waits for its handler, whose response then comes at once.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// slowLinkMemory is how long a slow response counts as evidence of a slow link.
	slowLinkMemory = 30 * time.Second
	// A response of at least minFastResponseBytes that has arrived at minFastBytesPerSecond refutes that for fastLinkMemory.
	minFastResponseBytes  = 256 << 10
	minFastBytesPerSecond = 20 << 20
	fastLinkMemory        = 5 * time.Second
	// maxObservedCallCount keeps the responses to other calls from prolonging a retry loop forever.
	maxObservedCallCount = 16
)

// Progress records when the calls of one context last received, or waited behind, bytes of a slow response,
// or last advanced in the queue of a server. It is safe for concurrent use.
type Progress struct {
	callCount atomic.Int64
	lastTime  atomic.Pointer[time.Time]
}

type progressKey struct{}

// WithProgress observes the first bulk calls of the returned context that have to wait.
func WithProgress(ctx context.Context) (context.Context, *Progress) {
	progress := &Progress{}
	return context.WithValue(ctx, progressKey{}, progress), progress
}

// GetLastTime returns the zero time if there has been no progress.
func (p *Progress) GetLastTime() time.Time {
	if lastTime := p.lastTime.Load(); lastTime != nil {
		return *lastTime
	}
	return time.Time{}
}

// findProgress returns what observes a call that begins now, or nil.
func findProgress(ctx context.Context, method Method) *Progress {
	if method.Class != ClassBulk {
		return nil
	}
	progress, _ := ctx.Value(progressKey{}).(*Progress)
	return progress
}

// recordProgress requires c.progress. Calls that end without progress, such as those to a suspected peer, use none of maxObservedCallCount.
func (c *outstandingCall) recordProgress(now *time.Time) {
	if c.hasProgressed = c.hasProgressed || c.progress.callCount.Add(1) <= maxObservedCallCount; c.hasProgressed {
		c.progress.lastTime.Store(now)
	}
}

// GetLastProgressTime returns when the client last received bytes of a slow response, or a report that a queued read advances.
func (c *Client) GetLastProgressTime() time.Time {
	return c.progress.GetLastTime()
}

// responseProgress is the part of a clientConnection that finds slow responses.
type responseProgress struct {
	// arrivingCallID is that of the response whose attachment or large message is being read, or 0.
	arrivingCallID atomic.Uint64
	// checkedCallID is its value at the last tick. peer.mutex guards it.
	checkedCallID uint64
}

func (c *clientConnection) readResponseBody(reader *frameReader, header frameHeader) (frameBody, error) {
	if header.attachmentBytes == 0 && header.messageBytes < readAheadThresholdBytes {
		return reader.readBody(header)
	}
	c.arrivingCallID.Store(header.callID)
	defer c.arrivingCallID.Store(0)
	startTime := time.Now()
	body, err := reader.readBody(header)
	if length := float64(header.attachmentBytes); err == nil && length >= max(minFastResponseBytes, time.Since(startTime).Seconds()*minFastBytesPerSecond) {
		c.peer.client.fastResponseTime.Store(new(time.Now()))
	}
	return body, err
}

func (c *clientConnection) checkProgressLocked(now time.Time, hasReceived bool) {
	previousCallID := c.checkedCallID
	if c.checkedCallID = c.arrivingCallID.Load(); !hasReceived || c.checkedCallID == 0 {
		return
	}
	c.renewQueuedCallsLocked(now)
	if c.checkedCallID != previousCallID {
		return
	}
	lastTime := new(now)
	c.peer.progress.lastTime.Store(lastTime)
	c.peer.client.progress.lastTime.Store(lastTime)
	if arriving, isOutstanding := c.calls[c.checkedCallID]; isOutstanding && arriving.progress == nil {
		clock.RecordProgress(arriving.ctx)
	}
	for callID, call := range c.calls {
		if call.progress != nil {
			call.recordProgress(lastTime)
			c.calls[callID] = call
		}
	}
}

// renewQueuedCallsLocked replaces the server's reports, which end when a response enters the queue of its connection.
func (c *clientConnection) renewQueuedCallsLocked(now time.Time) {
	for callID, call := range c.calls {
		if !call.queueAdvanceTime.IsZero() {
			call.queueAdvanceTime = now
			c.calls[callID] = call
		}
	}
}

// HasSlowLink reports whether the responses of several peers have been slow and none fast, so that the client's own link is the probable cause.
func (c *Client) HasSlowLink() bool {
	if fastTime := c.fastResponseTime.Load(); fastTime != nil && time.Since(*fastTime) < fastLinkMemory {
		return false
	}
	slowPeerCount := 0
	for _, value := range c.peers.Range {
		if time.Since(value.(*peer).progress.GetLastTime()) < slowLinkMemory {
			slowPeerCount++
		}
	}
	return slowPeerCount > 1
}

// IsDelayedByOwnLink reports whether a response from address is arriving over a slow link. Asking another peer would only add to its load.
func (c *Client) IsDelayedByOwnLink(address string) bool {
	value, exists := c.peers.Load(address)
	return exists && value.(*peer).isResponseArriving() && c.HasSlowLink()
}

func (p *peer) isResponseArriving() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.slots {
		if connection != nil && connection.arrivingCallID.Load() != 0 {
			return true
		}
	}
	return false
}
