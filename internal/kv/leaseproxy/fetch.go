package leaseproxy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// fetchTimeout exceeds the time after which a client turns to the leader.
const fetchTimeout = 5 * time.Second

type rangeBounds struct{ firstGroup, lastGroup uint64 }

// rangeQueue serializes the fetches from one range. Proxy.mutex guards it.
type rangeQueue struct {
	// keys holds the keys that clients have recently read.
	keys map[readlease.Key]struct{}
	// next is nil, or has yet to be sent.
	next       *fetch
	isFetching bool
	// scanTime is when a fetch last included all active keys.
	scanTime time.Duration
}

// fetch is one request to a leader. Its fields are immutable once finished is closed.
type fetch struct {
	// results has a nil element for each key until the response.
	results  map[readlease.Key]*wire.ReadResult
	err      error
	finished chan struct{}
}

// getQueue needs the mutex.
func (p *Proxy) getQueue(bounds rangeBounds) *rangeQueue {
	if p.ranges[bounds] == nil {
		p.ranges[bounds] = &rangeQueue{keys: map[readlease.Key]struct{}{}}
	}
	return p.ranges[bounds]
}

// queueFetch returns a fetch of keys that has yet to be sent, or nil if the fetch is full. It needs the mutex.
func (p *Proxy) queueFetch(queue *rangeQueue, keys []readlease.Key) *fetch {
	if queue.next == nil {
		queue.next = &fetch{results: map[readlease.Key]*wire.ReadResult{}, finished: make(chan struct{})}
	}
	if len(queue.next.results)+len(keys) > wire.MaxReadCount {
		return nil
	}
	for _, key := range keys {
		queue.next.results[key] = nil
	}
	if !queue.isFetching {
		queue.isFetching = true
		p.upstream.StartBackground(func() { p.runFetches(queue) })
	}
	return queue.next
}

func (p *Proxy) runFetches(queue *rangeQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for queue.next != nil {
		current := queue.next
		queue.next = nil
		p.addActiveKeys(queue, current)
		p.sendFetch(current)
		close(current.finished)
	}
	queue.isFetching = false
}

// addActiveKeys adds the keys of queue whose leases would soon need a fetch of their own.
func (p *Proxy) addActiveKeys(queue *rangeQueue, current *fetch) {
	now := p.clock.ReadMonotonic()
	if now-queue.scanTime < renewalInterval/2 {
		return
	}
	queue.scanTime = now
	for key := range queue.keys {
		if e := p.entries[key]; !e.isIdle(now) && e.useCount > 1 && len(current.results) < wire.MaxReadCount {
			current.results[key] = nil
		}
	}
}

// sendFetch needs the mutex, and releases it during the request.
func (p *Proxy) sendFetch(current *fetch) {
	keys := slices.SortedFunc(maps.Keys(current.results), func(a, b readlease.Key) int { return cmp.Compare(a.Group, b.Group) })
	reads, entries, sendTime := make([]*wire.Read, len(keys)), make(map[readlease.Key]*entry, len(keys)), p.clock.ReadMonotonic()
	for index, key := range keys {
		reads[index], entries[key] = kvclient.ReadKey(key.Group, []byte(key.Key)), p.getEntry(key, sendTime)
		if key.IsPrefix {
			reads[index].Selection = &wire.Read_KeyHashScan{KeyHashScan: &wire.KeyHashScan{}}
		}
	}
	p.fetchCount.Add(1)
	p.mutex.Unlock()
	ctx, cancel := context.WithTimeout(p.upstream.Lifetime, fetchTimeout)
	results, err := p.upstream.LeaseKeys(ctx, reads)
	cancel()
	p.mutex.Lock()
	if current.err = err; err != nil {
		return
	}
	now := p.clock.ReadMonotonic()
	for index, key := range keys {
		e := entries[key]
		if e.getOwnDuration(now) <= 0 {
			e.gapCount++
		}
		if current.results[key] = results[index]; p.entries[key] == e {
			e.result, e.fetchTime = results[index], sendTime
		} else {
			delete(entries, key)
		}
	}
	linkPrefixes(entries)
}
