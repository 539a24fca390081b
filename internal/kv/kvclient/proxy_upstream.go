package kvclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RecallFunc returns nil once nothing depends on the leases on keys.
type RecallFunc func(ctx context.Context, keys []*wire.Read) error

// Upstream is the client with which a lease proxy calls the leaders. It keeps no leases itself.
type Upstream struct {
	Router
}

// NewUpstream returns an Upstream that has the connections of client and an ID of its own. forwardRecall precedes the acknowledgement of each recall.
func NewUpstream(client *Client, forwardRecall RecallFunc) Upstream {
	upstream := New(Config{RPC: client.rpc, SeedAddresses: client.seedAddresses, Logger: client.logger})
	upstream.forwardRecall = forwardRecall
	return Upstream{NewRouter(upstream)}
}

// Close stops the background work.
func (u Upstream) Close() { u.client.Close() }

// LeaseKeys reads keys of one range, which are sorted by group, from one snapshot. It
// omits those for which the leader would wait, and all of them if the range has split.
func (u Upstream) LeaseKeys(ctx context.Context, reads []*wire.Read) ([]*wire.ReadResult, error) {
	request := &wire.ReadRequest{Reads: reads, LeaseClientId: u.client.senderID, ProxyHop: wire.ReadRequest_FROM_PROXY}
	response, _, err := u.client.executeCall(ctx, rangeCall{
		request:       &wire.RangeRequest{Group: reads[0].Group, Body: &wire.RangeRequest_Read{Read: request}},
		lastGroup:     reads[len(reads)-1].Group,
		beforeAttempt: u.client.pollRecalls,
	})
	switch {
	case errors.Is(err, errRangeSplit):
		return wire.NewOmittedResults(len(reads)), nil
	case err != nil:
		return nil, err
	case len(response.ReadResults) != len(reads):
		return nil, fmt.Errorf("%w: the response has %d results, expected %d", ErrUnavailable, len(response.ReadResults), len(reads))
	}
	for _, result := range response.ReadResults {
		result.LastCommand = response.LastCommand
	}
	return response.ReadResults, nil
}

// Subscribe starts a subscription that gets every change, registers at once, and takes no extension.
func (u Upstream) Subscribe(group uint64, key []byte, subscriber Subscriber) *Subscription {
	return u.client.Subscribe(group, key, subscriber)
}

// CommitIdempotent is that of Client.
func (u Upstream) CommitIdempotent(ctx context.Context, operations ...*wire.Operation) (*wire.Outcome, error) {
	return u.client.CommitIdempotent(ctx, operations...)
}

func (c *Client) isUpstream() bool { return c.forwardRecall != nil }

// DescribeGrant returns the newest known version, and a lower bound of the rest of the grant on the leader's clock.
func (s *Subscription) DescribeGrant() *wire.ReadResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &wire.ReadResult{
		Value:            &wire.Value{Timestamp: s.latest.Timestamp, Fields: []int64{wire.ExtentFieldLength: s.latest.Length}},
		Timestamp:        s.latest.Timestamp,
		LastCommand:      s.lastCommand,
		LeaseNanoseconds: int64(float64(max(s.expiry.Sub(clock.Now()), 0)) / wire.LeaseSafetyFactor),
	}
}
