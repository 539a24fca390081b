package kvclient

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetObservedTimestamp returns the highest timestamp that the client has seen.
func (c *Client) GetObservedTimestamp() int64 {
	return c.observedTimestamp.Load()
}

// clockFetchTimeout bounds the wait of a request for the timestamp of another node.
var clockFetchTimeout = detector.Timeout{Base: 500 * time.Millisecond, RoundTripCount: 2}

// FetchClock asks one random node, once, for its timestamp.
func (c *Client) FetchClock(ctx context.Context) (*wire.RangeResponse, error) {
	address, response := c.drawAddress(), &wire.RangeResponse{}
	ctx, cancel := context.WithTimeout(ctx, clockFetchTimeout.Scale(c.rpc.GetDelay(address)))
	defer cancel()
	if err := c.callAddress(ctx, address, MethodExecute, &wire.RangeRequest{}, response); err != nil {
		return nil, err
	}
	return response, nil
}

// refreshTimestamp observes the timestamp of any node that knows the time. One without a replica does not.
func (c *Client) refreshTimestamp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for retry := (retryState{}); ; {
		if err := retry.wait(ctx); err != nil {
			return err
		}
		response := &wire.RangeResponse{}
		if err := c.callPreferredNode(ctx, MethodExecute, &wire.RangeRequest{}, response); err != nil {
			return err
		}
		if response.Error == nil {
			c.observeResponse(response)
			return nil
		}
		retry.record(errors.New(response.Error.Message))
		// A route brings the addresses of other nodes.
		retry.record(c.refreshRoute(ctx, 0))
		c.preferredNode.Store(nil)
	}
}
