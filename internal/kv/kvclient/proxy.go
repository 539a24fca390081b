package kvclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxProxyCount bounds the nodes that serve as lease proxies, and so the requests to the leader of a hot key.
	maxProxyCount = 32
	// proxySelectionInterval follows each attempt to select a proxy.
	proxySelectionInterval = 100 * time.Millisecond
)

// proxyTimeout is the wait for a proxy that answers pings, but may not reach the leader. It exceeds a failover.
var proxyTimeout = detector.Timeout{Base: time.Second, RoundTripCount: 4}

// proxySelection holds the node through which a client reads hot keys. See package leaseproxy.
type proxySelection struct {
	// nodeID is 0 until a node has answered, and after it has failed.
	nodeID      atomic.Uint64
	isSelecting atomic.Bool
}

// findProxy returns the node ID of the client's proxy. If there is none, it returns 0 and
// tests a candidate with probe in the background, so that no call waits for several failed nodes.
func (c *Client) findProxy(probe *wire.Read) uint64 {
	nodeID := c.proxy.nodeID.Load()
	if nodeID == 0 && c.proxy.isSelecting.CompareAndSwap(false, true) {
		reads := []*wire.Read{probe.CloneVT()}
		c.startBackground(func() {
			defer c.proxy.isSelecting.Store(false)
			if candidateID := c.drawProxy(); candidateID != 0 {
				if _, err := c.callProxy(c.lifetime, candidateID, reads, 0); err == nil {
					c.proxy.nodeID.Store(candidateID)
				}
			}
			clock.Sleep(c.lifetime, proxySelectionInterval)
		})
	}
	return nodeID
}

// drawProxy returns one of the reachable nodes with the lowest IDs, or 0.
func (c *Client) drawProxy() uint64 {
	var nodeIDs []uint64
	for nodeID := range c.addresses.Range {
		nodeIDs = append(nodeIDs, nodeID.(uint64))
	}
	slices.Sort(nodeIDs)
	var candidateIDs []uint64
	for _, nodeID := range nodeIDs {
		if address, _ := c.getAddress(nodeID); len(candidateIDs) < maxProxyCount && c.rpc.IsReachable(address) {
			candidateIDs = append(candidateIDs, nodeID)
		}
	}
	if len(candidateIDs) == 0 {
		return 0
	}
	return candidateIDs[rand.IntN(len(candidateIDs))]
}

// callProxy sends reads to the proxy at nodeID once. A failure of that node ends its use as the proxy.
func (c *Client) callProxy(ctx context.Context, nodeID uint64, reads []*wire.Read, optionalCount int) ([]*wire.ReadResult, error) {
	address, _ := c.getAddress(nodeID)
	attemptContext, cancel := context.WithTimeout(ctx, proxyTimeout.Scale(c.rpc.GetDelay(address)))
	defer cancel()
	c.pollRecalls(nil, nodeID)
	request := &wire.ReadRequest{Reads: reads, LeaseClientId: c.senderID, ProxyHop: wire.ReadRequest_TO_PROXY, OptionalReadCount: uint32(optionalCount)}
	response, _, err := c.sendAttempt(attemptContext, nodeID, &wire.RangeRequest{Group: reads[0].Group, Body: &wire.RangeRequest_Read{Read: request}})
	if err == nil && len(response.ReadResults) != len(reads) {
		err = fmt.Errorf("%w: the response has %d results, expected %d", ErrUnavailable, len(response.ReadResults), len(reads))
	}
	if err != nil {
		c.proxy.nodeID.CompareAndSwap(nodeID, 0)
		return nil, err
	}
	for index, result := range response.ReadResults {
		if !result.IsOmitted && reads[index].GetSubscribe() == nil && !c.restoreDetector.admitProxiedCommand(reads[index].Group, result.LastCommand) {
			response.ReadResults[index] = &wire.ReadResult{IsOmitted: true}
		}
	}
	return response.ReadResults, nil
}

// GetProxyNodeID returns the node that serves as the client's lease proxy, or 0.
func (r Router) GetProxyNodeID() uint64 { return r.client.proxy.nodeID.Load() }
