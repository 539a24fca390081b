package leaseproxy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxEntryCount bounds the memory of a proxy. Further keys are omitted.
	maxEntryCount = 32768
	// minGrantDuration is the least rest of a lease that a request uses without waiting for a renewal.
	minGrantDuration = 150 * time.Millisecond
	// renewalInterval is the age of a lease from which a request starts its renewal.
	renewalInterval = 150 * time.Millisecond
	// idleTimeout without a request ends the renewals of a key. It exceeds a lease.
	idleTimeout = time.Second
)

// Proxy is the lease proxy of one node. It is safe for concurrent use.
type Proxy struct {
	clock    clock.Clock
	table    *readlease.Table
	upstream kvclient.Upstream

	requestCount, fetchCount, omittedCount atomic.Uint64

	mutex         sync.Mutex
	entries       map[readlease.Key]*entry
	dependents    dependentTable
	ranges        map[rangeBounds]*rangeQueue
	subscriptions map[readlease.Key]*sharedSubscription
}

// entry exists from before a fetch is sent. A recall removes it from Proxy.entries, so the result of a fetch that the recall has overtaken is never granted.
type entry struct {
	// result is valid for its LeaseNanoseconds after fetchTime, on the leader's clock. It is nil before the first fetch.
	result             *wire.ReadResult
	fetchTime, useTime time.Duration
	useCount           int
	prefixState
}

// getRemainingDuration returns a lower bound of the rest of the lease, on the leader's clock. e may be nil.
func (e *entry) getRemainingDuration(now time.Duration) time.Duration {
	return max(e.getOwnDuration(now), e.getCoveredDuration(now))
}

// getOwnDuration is getRemainingDuration without the lease on a prefix.
func (e *entry) getOwnDuration(now time.Duration) time.Duration {
	if e == nil {
		return 0
	}
	return time.Duration(e.result.GetLeaseNanoseconds()) - time.Duration(float64(now-e.fetchTime)/wire.LeaseSafetyFactor)
}

// isIdle is true for a nil entry.
func (e *entry) isIdle(now time.Duration) bool { return e == nil || now-e.useTime > idleTimeout }

// New returns a proxy that enters its grants in table, whose times are the times of source. It uses the connections of router.
func New(source clock.Clock, table *readlease.Table, router *kvclient.Client) *Proxy {
	p := &Proxy{
		clock: source, table: table, dependents: dependentTable{},
		entries: map[readlease.Key]*entry{}, ranges: map[rangeBounds]*rangeQueue{}, subscriptions: map[readlease.Key]*sharedSubscription{},
	}
	p.upstream = kvclient.NewUpstream(router, p.forwardRecall)
	return p
}

// Close stops the background work. The leases of the proxy are left to expire.
func (p *Proxy) Close() { p.upstream.Close() }

func getKey(read *wire.Read) readlease.Key {
	return readlease.Key{Group: read.Group, Key: string(read.Key), IsPrefix: read.GetKeyHashScan() != nil, IsProxied: true}
}

// forwardRecall implements kvclient.RecallFunc.
func (p *Proxy) forwardRecall(ctx context.Context, reads []*wire.Read) error {
	var keys []readlease.Key
	p.mutex.Lock()
	for _, read := range reads {
		key := getKey(read)
		keys = slices.AppendSeq(append(keys, key), maps.Keys(p.dependents[key]))
		if p.entries[key] != nil {
			p.removeEntry(key)
		}
	}
	p.mutex.Unlock()
	defer p.table.EndWrite(keys)
	return p.table.BeginWrite(ctx, 0, keys)
}

// removeEntry needs the mutex.
func (p *Proxy) removeEntry(key readlease.Key) {
	p.entries[key].gapCount++
	delete(p.entries, key)
}

// DropIdle frees the memory of the keys that no client reads any more.
func (p *Proxy) DropIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.clock.ReadMonotonic()
	p.closeIdleSubscriptions(now)
	p.dependents.dropExpiredGrants(now)
	for key, e := range p.entries {
		isKept := len(p.dependents[key]) > 0 || e.getCoveredDuration(now) > 0 && len(p.entries) < maxEntryCount*3/4
		if e.isIdle(now) && !isKept {
			p.removeEntry(key)
		}
	}
	maps.DeleteFunc(p.ranges, func(_ rangeBounds, queue *rangeQueue) bool {
		maps.DeleteFunc(queue.keys, func(key readlease.Key, _ struct{}) bool { return p.entries[key].isIdle(now) })
		return len(queue.keys) == 0 && !queue.isFetching
	})
}

// WriteMetrics writes the counters of the proxy.
func (p *Proxy) WriteMetrics(w metrics.Writer) {
	w.WriteCounter("lease_proxy_requests_total", "Requests for hot keys that the node has received as a lease proxy.", float64(p.requestCount.Load()))
	w.WriteCounter("lease_proxy_fetches_total", "Reads that the lease proxy has sent to leaders.", float64(p.fetchCount.Load()))
	w.WriteCounter("lease_proxy_omitted_keys_total", "Keys for which the lease proxy has referred a client to the leader.", float64(p.omittedCount.Load()))
}
