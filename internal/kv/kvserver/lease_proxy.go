package kvserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// DefaultHotHolderCount is the number of holders from which a key is hot. Fewer cause no more requests than the proxies would.
const DefaultHotHolderCount = 32

func validateProxyHop(request *wire.ReadRequest) error {
	if request.ProxyHop == wire.ReadRequest_DIRECT {
		return nil
	}
	if _, isKnown := wire.ReadRequest_ProxyHop_name[int32(request.ProxyHop)]; !isKnown || request.LeaseClientId == 0 || request.Timestamp != 0 {
		return fmt.Errorf("proxy_hop %v must be known, and needs a lease_client_id and timestamp 0", request.ProxyHop)
	}
	isToProxy := request.ProxyHop == wire.ReadRequest_TO_PROXY
	if isToProxy && len(request.Reads) > wire.MaxProxiedReadCount || int(request.OptionalReadCount) > len(request.Reads) {
		return fmt.Errorf("the request has %d reads, of which %d are optional, and the limit is %d", len(request.Reads), request.OptionalReadCount, wire.MaxProxiedReadCount)
	}
	for index, read := range request.Reads {
		isPrefix := !isToProxy && read.GetKeyHashScan() != nil && read.GetKeyHashScan().KeyLimit == 0
		isSubscription := isToProxy && read.GetSubscribe() != nil
		if isSubscription != (request.Reads[0].GetSubscribe() != nil) {
			return fmt.Errorf("read %d: only a request to a lease proxy can have subscriptions, and then no other reads", index)
		}
		if read.Selection != nil && !isPrefix && !isSubscription || !isLeasable(read.Group) || len(read.Key) > maxLeasedKeyLength {
			return fmt.Errorf("read %d: a lease proxy serves only single keys of metadata groups, with at most %d bytes", index, maxLeasedKeyLength)
		}
	}
	return nil
}

// serveAsProxy answers a request with wire.ReadRequest_TO_PROXY.
func (s *Store) serveAsProxy(ctx context.Context, request *wire.ReadRequest, response *wire.RangeResponse) (err error) {
	if !s.clock.wall.IsKnown() {
		return errTimeUnknown
	}
	if response.ReadResults, err = s.leaseProxy.ServeReads(ctx, request); err != nil {
		return err
	}
	for _, result := range response.ReadResults {
		response.Timestamp = max(response.Timestamp, result.Timestamp)
	}
	if byteCount := response.SizeVT(); byteCount > unreservedResponseBytes {
		return rpc.ReserveResponse(ctx, 2*byteCount)
	}
	return nil
}

// labelHotKeys tells the sender of request which of its keys to read through a proxy from now on.
func (s *Store) labelHotKeys(request *wire.ReadRequest, results []*wire.ReadResult) {
	for index, read := range request.Reads {
		if read.GetSubscribe() != nil {
			results[index].IsHot = s.leases.CountSubscribers(readlease.Key{Group: read.Group, Key: string(read.Key)}) >= s.hotHolderCount
		} else if results[index].LeaseNanoseconds > 0 && (read.Selection == nil || read.GetExtentScan() != nil) {
			results[index].IsHot = s.leases.CountHolders(readlease.Key{Group: read.Group, Key: string(read.Key)}) >= s.hotHolderCount
		}
	}
}

// adoptProxyRegistration takes a marked key. If that is the registration of a failed proxy, or of a failed client with a long extension, a later sweep removes it.
func (r *rangeServer) adoptProxyRegistration(group uint64, key []byte, value *wire.Value) {
	if value != nil && isLeasable(group) && bytes.HasPrefix(key, wire.SubscriberPrefix()) {
		r.registry.AdoptRegistration(readlease.Registration{ClientID: uint64(value.GetField(wire.SubscriberFieldClientID)), Group: group, Key: string(key)})
	}
}

// readForProxy answers a request with wire.ReadRequest_FROM_PROXY. It never waits for a
// lock or a delegation, because the proxy's other keys of the range would wait too.
func (r *rangeServer) readForProxy(ctx context.Context, request *wire.ReadRequest) ([]*wire.ReadResult, error) {
	results := wire.NewOmittedResults(len(request.Reads))
	unblocked := &wire.ReadRequest{LeaseClientId: request.LeaseClientId}
	var indexes []int
	var spans []mvcc.Span
	err := r.replica.View(func(*wire.RangeDescriptor) error {
		for index, read := range request.Reads {
			if span := getReadSpan(read); r.FindReadConflict(span, math.MaxInt64) == nil && len(r.FindDelegations(span)) == 0 {
				unblocked.Reads, indexes, spans = append(unblocked.Reads, read), append(indexes, index), append(spans, span)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	durations := r.grantLeases(unblocked)
	timestamp, conflict, err := r.tryReadSnapshot(ctx, readSnapshotRequest{spans: spans, reads: unblocked.Reads}, func(reader *mvcc.Reader) {
		builder := resultBuilder{ctx: ctx, reservedBytes: unreservedResponseBytes}
		for position, index := range indexes {
			if results[index] = (&wire.ReadResult{IsOmitted: true}); !builder.reserveMemory() {
				continue
			}
			if result := builder.buildResult(reader, unblocked.Reads[position], spans[position], durations[position]); result.Value.SizeVT() <= wire.MaxProxiedValueSize {
				results[index] = result
			}
		}
	})
	if _, isDelegated := errors.AsType[*statemachine.DelegatedError](err); isDelegated || conflict != nil {
		return wire.NewOmittedResults(len(request.Reads)), nil
	}
	for _, result := range results {
		result.Timestamp = timestamp
	}
	return results, err
}
