package quota

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// collectionTimeout ends a call to a node that does not answer.
const collectionTimeout = 5 * time.Second

// Nodes reaches the nodes of the cluster.
type Nodes struct {
	ListLiveAddresses func() []string
	CollectUsage      func(ctx context.Context, address string, request *wire.CollectUsageRequest) (*wire.CollectUsageResponse, error)
}

// collector keeps the last report of each range, so that an unavailable range or a slow node delays no other.
type collector struct {
	nodes Nodes
	calls sync.WaitGroup

	mutex   sync.Mutex
	reports reportSet
	// isCalled holds the addresses with a call in progress.
	isCalled map[string]bool
}

// startRound asks each node for the reports that have changed, and tells it inodeCount. It does not wait.
func (c *collector) startRound(ctx context.Context, inodeCount int64) {
	addresses := c.nodes.ListLiveAddresses()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests := map[string]*wire.CollectUsageRequest{}
	for _, address := range addresses {
		if !c.isCalled[address] {
			requests[address] = &wire.CollectUsageRequest{KnownTimestamps: map[uint64]int64{}, InodeCount: uint64(max(inodeCount, 0))}
		}
	}
	for _, report := range c.reports {
		if request := requests[report.address]; request != nil {
			request.KnownTimestamps[report.FirstGroup] = report.Timestamp
		}
	}
	for _, address := range addresses {
		if request := requests[address]; request != nil {
			c.isCalled[address] = true
			c.calls.Go(func() { c.collectNodeUsage(ctx, address, request) })
		}
	}
}

func (c *collector) collectNodeUsage(ctx context.Context, address string, request *wire.CollectUsageRequest) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	response, _ := c.nodes.CollectUsage(ctx, address, request) // The next round repeats a failed call.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.isCalled, address)
	for _, report := range response.GetReports() {
		c.reports.addReport(report, address)
	}
}

// sumReports returns nil unless every range has reported.
func (c *collector) sumReports() wire.UsageTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, _, hasGap := c.reports.findGap(); hasGap {
		return nil
	}
	return c.reports.sumCounters()
}

func (c *collector) listReports() reportSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.reports)
}
