package kvclient

import (
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

const (
	// outageAttemptCount is the number of failed attempts of one call that takes about as long as a failover.
	outageAttemptCount = 28
	// outageMemory is the time after such an attempt for which HasBlockedCall is true.
	outageMemory = time.Second
)

// HasBlockedCall reports whether a call keeps failing and retrying, as in an outage of its range. A slow call does not count.
func (c *Client) HasBlockedCall() bool {
	return time.Since(c.startTime) < time.Duration(c.outageEndTime.Load())
}

func (c *Client) observeAttempt(retry *retryState) {
	if retry.attemptCount >= outageAttemptCount {
		c.outageEndTime.Store(int64(time.Since(c.startTime) + outageMemory))
	}
}

// IsOutage reports an ErrUnavailable that a later call may not get.
func IsOutage(err error) bool {
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, rpc.ErrRevoked)
}
