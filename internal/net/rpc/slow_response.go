package rpc

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// slowResponseDuration is the time since its header from which the bytes of a response show a saturated link.
	slowResponseDuration = 250 * time.Millisecond
	// saturationDuration is the time for which such bytes make IsLinkSaturated true.
	saturationDuration = 1200 * time.Millisecond
)

// IsLinkSaturated reports whether a large response has recently been arriving slowly.
// A late call then probably waits for bandwidth, and not for its server.
func (c *Client) IsLinkSaturated() bool {
	receiveTime := c.slowReceiveTime.Load()
	return receiveTime != nil && clock.Now().Sub(*receiveTime) < saturationDuration
}

// readResponseBody is reader.readBody, and records the bytes that arrive after slowResponseDuration.
func (c *Client) readResponseBody(reader *frameReader, header frameHeader) (frameBody, error) {
	if header.attachmentBytes >= readAheadThresholdBytes {
		startTime := clock.Now()
		reader.socket.onReceive = func() {
			if now := clock.Now(); now.Sub(startTime) >= slowResponseDuration {
				c.slowReceiveTime.Store(new(now))
			}
		}
		defer func() { reader.socket.onReceive = nil }()
	}
	return reader.readBody(header)
}
