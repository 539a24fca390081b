package kvclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Flow control for followers. A commit needs only a majority, so the copy to
// the last replica may outlive it. Such copies share maxOverdueBytes. Beyond
// that the writer waits, which keeps a healthy replica close. A replica that
// makes it wait for followerTimeout is left to pull from its peers for slowPeriod.
const (
	maxOverdueBytes = 32 << 20
	followerTimeout = 500 * time.Millisecond
	slowPeriod      = 5 * time.Second
)

// followerCopy is one transfer of a payload to a follower.
type followerCopy struct {
	nodeID uint64
	cancel context.CancelFunc
	// err is valid once finished is closed.
	finished chan struct{}
	err      error
}

// CommitPayload applies operation, which must be an idempotent put, with data
// as its payload. It sends data to every replica directly, and borrows it.
func (c *Client) CommitPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	if operation.GetPut() == nil {
		return fmt.Errorf("%w: a payload needs a put operation", ErrInvalidRequest)
	}
	reference := wire.NewPayloadReference(data.Bytes())
	if err := reference.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	operation.GetPut().Payload = reference
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()

	copies := map[uint64]*followerCopy{}
	transaction := &wire.Transaction{AnchorGroup: operation.Group, Operations: []*wire.Operation{operation}}
	response, _, err := c.executeCall(ctx, rangeCall{
		request:    newTransactionRequest(transaction),
		attachment: data,
		beforeAttempt: func(route *wire.Route, leaderNodeID uint64) {
			transaction.PayloadNodeIds = transaction.PayloadNodeIds[:0]
			for _, replica := range route.Range.Replicas {
				transaction.PayloadNodeIds = append(transaction.PayloadNodeIds, replica.NodeId)
				if address, isKnown := c.getAddress(replica.NodeId); !isKnown {
					c.refreshRouteInBackground(operation.Group)
				} else if replica.NodeId != leaderNodeID && copies[replica.NodeId] == nil {
					copies[replica.NodeId] = c.startCopy(replica.NodeId, address, reference, data)
				}
			}
		},
	})
	if err == nil {
		err = getOutcomeError(response.Outcome)
	}
	for _, transfer := range copies {
		if err != nil {
			transfer.cancel()
		} else if errors.Is(c.finishCopy(transfer, int64(reference.Length)), payloadclient.ErrNoSpace) {
			err = fmt.Errorf("%w: the disk of node %016x is full", ErrNoSpace, transfer.nodeID)
		}
	}
	return err
}

func (c *Client) startCopy(nodeID uint64, address string, reference *wire.PayloadReference, data *buffer.Buffer) *followerCopy {
	ctx, cancel := context.WithTimeout(c.lifetime, c.timeout)
	transfer := &followerCopy{nodeID: nodeID, cancel: cancel, finished: make(chan struct{})}
	data.Retain()
	c.startBackground(func() {
		defer cancel()
		defer data.Release()
		transfer.err = payloadclient.Send(ctx, c.rpc, address, reference, data)
		close(transfer.finished)
	})
	return transfer
}

// finishCopy applies flow control to a copy whose payload is committed. It returns the copy's error if it has finished.
func (c *Client) finishCopy(transfer *followerCopy, length int64) error {
	select {
	case <-transfer.finished:
		return transfer.err
	default:
	}
	if c.overdueBytes.TryAcquire(length) {
		c.startBackground(func() {
			<-transfer.finished
			c.overdueBytes.Release(length)
		})
		return nil
	}
	defer transfer.cancel()
	if c.isSlow(transfer.nodeID) {
		return nil
	}
	select {
	case <-transfer.finished:
		return transfer.err
	case <-time.After(followerTimeout):
		c.markSlow(transfer.nodeID)
		return nil
	}
}

// ReadBytes returns [offset, offset+length) of the byte stream under prefix,
// from any replica. The caller releases the buffer.
func (c *Client) ReadBytes(ctx context.Context, group uint64, prefix []byte, offset int64, length int) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	body := &wire.RangeRequest_ReadBytes{ReadBytes: &wire.ReadBytesRequest{Prefix: prefix, Offset: offset, Length: uint32(length)}}
	_, data, err := c.executeCall(ctx, rangeCall{request: &wire.RangeRequest{Group: group, Body: body}, acceptsFollower: true})
	if err == nil && len(data.Bytes()) != length {
		defer data.Release()
		return nil, fmt.Errorf("%w: the response has %d bytes, expected %d", ErrUnavailable, len(data.Bytes()), length)
	}
	return data, err
}
