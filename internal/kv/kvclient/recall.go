package kvclient

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recallPollDuration is how long a node is polled after a leased read. It exceeds every
// lease. Polling only lets writers proceed sooner; without it, they wait for the expiry.
const recallPollDuration = 3 * time.Second

// recallPollers holds the time of the last leased read from each node that is being polled.
type recallPollers struct {
	mutex         sync.Mutex
	lastReadTimes map[uint64]time.Time
}

// pollRecalls makes sure that nodeID is polled for the next recallPollDuration.
func (c *Client) pollRecalls(_ *wire.Route, nodeID uint64) {
	c.pollers.mutex.Lock()
	defer c.pollers.mutex.Unlock()
	if _, isPolled := c.pollers.lastReadTimes[nodeID]; !isPolled {
		c.startBackground(func() { c.runRecallPoller(nodeID) })
	}
	c.pollers.lastReadTimes[nodeID] = time.Now()
}

// stopIfIdle reports whether the poller of nodeID must end.
func (p *recallPollers) stopIfIdle(nodeID uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isIdle := time.Since(p.lastReadTimes[nodeID]) > recallPollDuration
	if isIdle {
		delete(p.lastReadTimes, nodeID)
	}
	return isIdle
}

func (c *Client) runRecallPoller(nodeID uint64) {
	for request := (&wire.RecallRequest{ClientId: c.senderID}); !c.pollers.stopIfIdle(nodeID); {
		address, _ := c.getAddress(nodeID)
		response := &wire.RecallResponse{}
		if _, err := c.rpc.Call(c.lifetime, address, MethodPollRecalls, request, response, nil); err == nil {
			c.cache.recallKeys(response.Keys)
			c.replaceRecalledLeases(response.Keys)
			c.deliverChanges(nodeID, response.Changes)
			if c.forwardRecall != nil && c.forwardRecall(c.lifetime, response.Keys) != nil {
				return
			}
			request.AcknowledgedBatchId = response.BatchId
		} else if !clock.Sleep(c.lifetime, maxRetryDelay) {
			return
		}
	}
}
