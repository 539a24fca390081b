package gossip

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// idleInterval is the period of the exchanges on a link without changes, and of probes.
	idleInterval = time.Second
	// coalescingInterval follows each exchange, so that a stream of changes is sent in batches.
	coalescingInterval = 50 * time.Millisecond
)

// callTimeout bounds a call whose request or response was lost on a working connection.
var callTimeout = detector.Timeout{Base: 5 * time.Second, RoundTripCount: 6}

var methodGossip = rpc.Method{ID: 48, Name: "gossip", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

// link is the state of the exchanges that this node starts with one partner.
type link struct {
	nodeID uint64
	// changeSignal fires when the local log grows.
	changeSignal chan struct{}
	// ownership is a semaphore for the fields below. A canceled goroutine may
	// still be in a call when the next one for the same partner starts.
	ownership chan struct{}

	// pushedSequence is the end of the local changes that the session in pullCursor has received.
	pushedSequence uint64
	pullCursor     *wire.GossipCursor
	// nextExchangeTime limits the rate of exchanges, and with it the rate at which a broken link renews a suspicion.
	nextExchangeTime time.Time
}

func newLink(nodeID uint64) *link {
	return &link{
		nodeID:       nodeID,
		changeSignal: make(chan struct{}, 1),
		ownership:    make(chan struct{}, 1),
		pullCursor:   &wire.GossipCursor{},
	}
}

func (d *Cache) runLink(ctx context.Context, partner *link) {
	partner.ownership <- struct{}{}
	defer func() { <-partner.ownership }()
	for clock.Sleep(ctx, time.Until(partner.nextExchangeTime)) {
		node, _ := d.FindNode(partner.nodeID)
		hasMore, err := d.exchangeChanges(ctx, partner, node.Record)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			d.config.Logger.Debug("gossip failed", "address", node.Record.Address, "error", err)
			// A record of version 0 may belong to a node that is still starting.
			if node.Record.Version > 0 {
				partner.nextExchangeTime = time.Now().Add(idleInterval)
			} else {
				partner.nextExchangeTime = time.Now().Add(coalescingInterval)
			}
			d.suspectNode(node.Record)
		case !hasMore:
			partner.nextExchangeTime = time.Now().Add(coalescingInterval)
			d.waitForChange(ctx, partner)
		}
	}
}

// waitForChange returns when the log has an entry for partner, or after idleInterval.
func (d *Cache) waitForChange(ctx context.Context, partner *link) {
	timer := time.NewTimer(idleInterval)
	defer timer.Stop()
	for {
		page, endSequence, _ := d.readPage(partner.pushedSequence, partner.pullCursor.SessionId)
		if countEntries(page) > 0 {
			return
		}
		partner.pushedSequence = endSequence
		select {
		case <-partner.changeSignal:
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// exchangeChanges pushes one page and pulls one page. It reports whether either side has another.
func (d *Cache) exchangeChanges(ctx context.Context, partner *link, target *wire.NodeRecord) (hasMore bool, err error) {
	page, endSequence, hasMore := d.readPage(partner.pushedSequence, partner.pullCursor.SessionId)
	response, err := d.callGossip(ctx, target, &wire.GossipRequest{ReceiverNodeId: partner.nodeID, Changes: page, PullCursor: partner.pullCursor})
	if err != nil {
		return false, err
	}
	if previousSessionID := partner.pullCursor.SessionId; previousSessionID != 0 && previousSessionID != response.Cursor.SessionId {
		// The partner has restarted with an empty cache.
		endSequence, hasMore = 0, true
	}
	partner.pushedSequence, partner.pullCursor = endSequence, response.Cursor
	return hasMore || response.HasMore, nil
}

// probeNode sends target its own record, which it refutes in the response.
func (d *Cache) probeNode(ctx context.Context, target *wire.NodeRecord) {
	self, _ := d.FindNode(d.nodeID)
	changes := &wire.GossipChanges{Nodes: []*wire.NodeRecord{self.Record, target}}
	if _, err := d.callGossip(ctx, target, &wire.GossipRequest{Changes: changes}); err != nil {
		d.config.Logger.Debug("probe failed", "address", target.Address, "error", err)
	}
}

// callGossip completes and sends request, and merges the response.
func (d *Cache) callGossip(ctx context.Context, target *wire.NodeRecord, request *wire.GossipRequest) (*wire.GossipResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout.Scale(d.config.Client.GetDelay(target.Address)))
	defer cancel()
	request.ClusterId, request.SenderSessionId = d.config.ClusterID, d.sessionID
	response := &wire.GossipResponse{}
	if _, err := d.config.Client.Call(ctx, target.Address, methodGossip, request, response, nil); err != nil {
		return nil, err
	}
	if response.Cursor == nil {
		return nil, fmt.Errorf("the gossip response of %s has no cursor", target.Address)
	}
	d.mergeChanges(response.Changes, response.Cursor.SessionId)
	return response, nil
}

func (d *Cache) handleGossip(_ context.Context, request *wire.GossipRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if request.ClusterId != d.config.ClusterID {
		return nil, nil, fmt.Errorf("this node belongs to cluster %016x, not to cluster %016x", d.config.ClusterID, request.ClusterId)
	}
	if request.ReceiverNodeId != 0 && request.ReceiverNodeId != d.nodeID {
		return nil, nil, fmt.Errorf("this is node %016x, not node %016x", d.nodeID, request.ReceiverNodeId)
	}
	d.mergeChanges(request.Changes, request.SenderSessionId)
	return d.buildResponse(request), nil, nil
}

func (d *Cache) buildResponse(request *wire.GossipRequest) *wire.GossipResponse {
	response := &wire.GossipResponse{Cursor: &wire.GossipCursor{SessionId: d.sessionID}}
	if request.PullCursor == nil {
		self, _ := d.FindNode(d.nodeID)
		response.Changes = &wire.GossipChanges{Nodes: []*wire.NodeRecord{self.Record}}
		return response
	}
	var sequence uint64
	if request.PullCursor.SessionId == d.sessionID {
		sequence = request.PullCursor.Sequence
	}
	response.Changes, response.Cursor.Sequence, response.HasMore = d.readPage(sequence, request.SenderSessionId)
	return response
}

func (d *Cache) readPage(sequence, peerSessionID uint64) (page *wire.GossipChanges, endSequence uint64, hasMore bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	page, endSequence = d.log.readPage(sequence, peerSessionID)
	return page, endSequence, endSequence < d.log.lastSequence
}
