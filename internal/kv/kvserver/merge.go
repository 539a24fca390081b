package kvserver

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// maxMergedRequestAge leaves time for the merge to freeze both ranges, before the floor of either can pass a request of the other.
const maxMergedRequestAge = wire.OutcomeRetention / 2

// CheckMerge implements replication.StateMachine. The successor has the higher of two floors, which would expire a request that has waited for long.
func (r *rangeServer) CheckMerge() error {
	if r.maintenance.requests.hasRequestBefore(r.store.clock.getPastTimestamp(maxMergedRequestAge)) {
		return fmt.Errorf("range %016x is working on a request that is older than %v", r.replica.GetDescriptor().RangeId, maxMergedRequestAge)
	}
	return r.Machine.CheckMerge()
}

// PrepareMerge implements replication.StateMachine. The successor needs none of the state that is not
// replicated, because its first leader treats the leases and subscriptions as after any failover.
func (r *rangeServer) PrepareMerge(batch *engine.Batch, right replication.StateMachine) ([]byte, error) {
	return r.MergeWith(batch, right.(*rangeServer).Machine)
}
