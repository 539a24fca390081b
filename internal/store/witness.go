package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/storage"
	"github.com/nereidfs/nereid/internal/wire"
)

// witnessTransaction is the node's part of the prototype in kv/witness.go. Each record overwrites the last.
func (r *rangeServer) witnessTransaction(ctx context.Context, transaction *wire.Transaction) error {
	if r.replica.IsLeader() {
		go r.commitTransaction(context.WithoutCancel(ctx), transaction, nil) //nolint:errcheck // The prototype assumes success.
	}
	encoded, err := transaction.MarshalVT()
	if err != nil {
		return err
	}
	return r.store.engine.Set([]byte{byte(storage.TableEngine), 'w'}, encoded, pebble.Sync)
}
