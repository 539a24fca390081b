package kvserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (r *rangeServer) watchKey(ctx context.Context, group uint64, request *wire.WatchRequest) error {
	if request.GetPendingChange() != nil {
		return r.waitForSubscribers(ctx, request.WriterId, request.PendingChange.CloneVT())
	}
	for {
		if isChanged, err := r.waitForChange(ctx, group, request); isChanged || err != nil {
			return err
		}
	}
}

// waitForChange returns false when the key must be read again.
func (r *rangeServer) waitForChange(ctx context.Context, group uint64, request *wire.WatchRequest) (isChanged bool, err error) {
	changed, stop := r.Watch(group, request.Key)
	defer stop()
	// A former leader may never apply the change, so the next read must send the client elsewhere.
	leadershipChanged := r.replica.WatchLeadership()
	_, err = r.readSnapshot(ctx, readSnapshotRequest{spans: []mvcc.Span{newKeySpan(group, request.Key)}}, func(reader *mvcc.Reader) {
		isChanged = reader.Get(group, request.Key).GetTimestamp() != request.Timestamp
	})
	if isChanged || err != nil {
		return isChanged, err
	}
	select {
	case <-changed:
	case <-leadershipChanged:
	case <-r.store.lifetime.Done():
		return false, errClosed
	case <-ctx.Done():
	}
	return false, ctx.Err()
}
