package leaseproxy

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// groupRead is the reads of a request that must share a snapshot.
type groupRead struct {
	keys []readlease.Key
	// prefixes holds the prefixes of the keys with wire.Read.UsesPrefixLease.
	prefixes []readlease.Key
	// results is a part of the request's results.
	results    []*wire.ReadResult
	isOptional bool
	bounds     rangeBounds
	// awaited is nil unless the results depend on that fetch.
	awaited *fetch
}

// ServeReads answers a request with wire.ReadRequest_TO_PROXY.
func (p *Proxy) ServeReads(ctx context.Context, request *wire.ReadRequest) ([]*wire.ReadResult, error) {
	p.requestCount.Add(1)
	if len(request.Reads) > 0 && request.Reads[0].GetSubscribe() != nil {
		return p.serveSubscriptions(request), nil
	}
	results := wire.NewOmittedResults(len(request.Reads))
	groups, err := p.splitRequest(ctx, request, results)
	if err != nil {
		return nil, err
	}
	p.beginReads(request.LeaseClientId, groups)
	for _, group := range groups {
		if group.awaited == nil {
			continue
		}
		select {
		case <-group.awaited.finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if group.awaited.err != nil {
			return nil, group.awaited.err
		}
		p.finishRead(request.LeaseClientId, group)
	}
	for _, result := range results[:len(results)-int(request.OptionalReadCount)] {
		if result.IsOmitted {
			p.omittedCount.Add(1)
		}
	}
	return results, nil
}

func (p *Proxy) splitRequest(ctx context.Context, request *wire.ReadRequest, results []*wire.ReadResult) (groups []*groupRead, err error) {
	var route *wire.Route
	for index, read := range request.Reads {
		isOptional := index >= len(request.Reads)-int(request.OptionalReadCount)
		if index == 0 || isOptional || read.Group != request.Reads[index-1].Group {
			if route == nil || !route.Range.ContainsGroup(read.Group) {
				if route, err = p.upstream.FindRoute(ctx, read.Group); err != nil {
					return nil, err
				}
			}
			groups = append(groups, &groupRead{results: results[index:], isOptional: isOptional, bounds: rangeBounds{route.Range.FirstGroup, route.Range.LastGroup}})
		}
		group := groups[len(groups)-1]
		group.keys = append(group.keys, getKey(read))
		if read.UsesPrefixLease && len(read.Key) > wire.HashedPrefixLength {
			group.prefixes = append(group.prefixes, getPrefixKey(getKey(read)))
		}
	}
	return groups, nil
}

// beginReads answers the groups that are leased, and queues the others. The mutex keeps a fetch from starting before all are queued.
func (p *Proxy) beginReads(clientID uint64, groups []*groupRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.clock.ReadMonotonic()
	for _, group := range groups {
		keys := slices.Concat(group.keys, group.prefixes)
		isKnown := !slices.ContainsFunc(keys, func(key readlease.Key) bool { return p.entries[key] == nil })
		if !isKnown && len(p.entries) >= maxEntryCount {
			continue
		}
		queue, needsRenewal := p.getQueue(group.bounds), false
		for _, key := range keys {
			e := p.getEntry(key, now)
			if e.isIdle(now) {
				e.useCount = 0
			}
			e.useTime, e.useCount, queue.keys[key] = now, e.useCount+1, struct{}{}
			needsRenewal = needsRenewal || e.result == nil || now-e.fetchTime >= renewalInterval && e.getCoveredDuration(now) < minGrantDuration
		}
		switch {
		case !p.grantLeases(clientID, group, minGrantDuration) && !group.isOptional:
			group.awaited = p.queueFetch(queue, keys)
		case needsRenewal && (!queue.isFetching || queue.next != nil):
			p.queueFetch(queue, keys)
		}
	}
}

func (p *Proxy) finishRead(clientID uint64, group *groupRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.grantLeases(clientID, group, time.Nanosecond) {
		return
	}
	for index, key := range group.keys {
		if result := group.awaited.results[key]; !result.IsOmitted {
			copyResult(group.results[index], result)
		}
	}
}

// getEntry needs the mutex.
func (p *Proxy) getEntry(key readlease.Key, now time.Duration) *entry {
	if p.entries[key] == nil {
		p.entries[key] = &entry{useTime: now, fetchTime: now}
	}
	return p.entries[key]
}

// grantLeases answers group if the lease on each of its keys lasts for minDuration. It needs
// the mutex, so a recall either has removed an entry before or finds the grant afterwards.
func (p *Proxy) grantLeases(clientID uint64, group *groupRead, minDuration time.Duration) bool {
	now := p.clock.ReadMonotonic()
	if slices.ContainsFunc(group.keys, func(key readlease.Key) bool { return p.entries[key].getRemainingDuration(now) < minDuration }) {
		return false
	}
	for index, key := range group.keys {
		e := p.entries[key]
		copyResult(group.results[index], e.result)
		if duration := e.getRemainingDuration(now); p.table.Grant(clientID, key, now+duration) {
			group.results[index].LeaseNanoseconds = int64(duration)
			if e.getCoveredDuration(now) > e.getOwnDuration(now) {
				p.dependents.recordGrant(key, now+duration)
			}
		}
	}
	return true
}

// copyResult omits the lease.
func copyResult(target, source *wire.ReadResult) {
	target.Value, target.Timestamp, target.LastCommand, target.IsOmitted = source.Value, source.Timestamp, source.LastCommand, false
}
