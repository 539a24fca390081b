package kvclient

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// watchPollBackoff paces a watch for which the leader has no room, and which reads its key instead.
var watchPollBackoff = backoff.Exponential{Initial: 10 * time.Millisecond, Max: 2 * time.Second}

// Watch returns once the timestamp of key differs from timestamp, which is 0 for
// an absent key. It outlasts any outage, and fails only when ctx ends.
func (c *Client) Watch(ctx context.Context, group uint64, key []byte, timestamp int64) error {
	request := &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Watch{Watch: &wire.WatchRequest{Key: key, Timestamp: timestamp}}}
	for pollCount := 0; ; pollCount++ {
		if isRefused, err := c.tryWatch(ctx, request); !isRefused || ctx.Err() != nil {
			return err
		}
		clock.Sleep(ctx, watchPollBackoff.DrawDelay(pollCount))
		if value, err := c.Get(ctx, group, key); err == nil && value.GetTimestamp() != timestamp {
			return nil
		}
	}
}

func (c *Client) tryWatch(ctx context.Context, request *wire.RangeRequest) (isRefused bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, _, err = c.executeCall(ctx, rangeCall{request: request, afterFailure: func(_ *wire.RangeError, err error) {
		if errors.Is(err, rpc.ErrOverloaded) {
			isRefused = true
			cancel()
		}
	}})
	return isRefused, err
}
