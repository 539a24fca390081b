package kvserver

import (
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// PrepareMerge implements replication.StateMachine. The successor needs none of the state that is not
// replicated, because its first leader treats the leases and subscriptions as after any failover.
func (r *rangeServer) PrepareMerge(batch *engine.Batch, right replication.StateMachine) ([]byte, error) {
	return r.MergeWith(batch, right.(*rangeServer).Machine)
}
