package store

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/store/mvcc"
	"github.com/nereidfs/nereid/internal/wire"
)

// watchCheckInterval is how often a waiting watch confirms that this replica still leads.
const watchCheckInterval = time.Second

func (r *rangeServer) watchKey(ctx context.Context, group uint64, request *wire.WatchRequest) error {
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
	_, err = r.readSnapshot(ctx, snapshotRequest{spans: []mvcc.Span{newKeySpan(group, request.Key)}}, func(reader *mvcc.Reader) {
		isChanged = reader.Get(group, request.Key).GetTimestamp() != request.Timestamp
	})
	if isChanged || err != nil {
		return isChanged, err
	}
	select {
	case <-changed:
	case <-time.After(watchCheckInterval):
	case <-r.store.lifetime.Done():
		return false, errClosed
	case <-ctx.Done():
	}
	return false, ctx.Err()
}
