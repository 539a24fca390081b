package kvserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxRemovalCount limits the registrations that one sweep removes from a range.
const maxRemovalCount = 1024

var _ replication.HandoverParticipant = (*rangeServer)(nil)

// BuildHandover implements replication.HandoverParticipant.
func (r *rangeServer) BuildHandover(term uint64, endsTerm bool) *wire.LeaderHandover {
	return r.registry.BuildHandover(term, endsTerm)
}

// AcceptHandover implements replication.HandoverParticipant.
func (r *rangeServer) AcceptHandover(term uint64, handover *wire.LeaderHandover) {
	r.registry.AcceptHandover(term, handover)
}

// removeExpiredRegistrations starts to delete the keys for which the leader after a failover would wait in vain.
// After a failure, they last until their client closes the file or its session ends.
func (r *rangeServer) removeExpiredRegistrations() {
	if !r.isRemovingRegistrations.CompareAndSwap(false, true) {
		return
	}
	expired, term := r.registry.BeginRemoval(maxRemovalCount)
	endRemoval := func() {
		r.registry.EndRemoval()
		r.isRemovingRegistrations.Store(false)
	}
	var deletions []*wire.Operation
	for _, registration := range expired {
		if r.replica.GetDescriptor().ContainsGroup(registration.Group) {
			// A request can name the key of another client.
			isOwnKey := kvclient.FieldEquals(wire.SubscriberFieldClientID, int64(registration.ClientID))
			deletions = append(deletions, kvclient.Delete(registration.Group, []byte(registration.Key)).WithGuards(isOwnKey))
		}
	}
	if len(deletions) == 0 {
		endRemoval()
		return
	}
	r.store.startTask(func(ctx context.Context) {
		defer endRemoval()
		command := &wire.Command{Group: deletions[0].Group, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{Operations: deletions}}}
		// The leader of a later term may have renewed the subscriptions.
		_, _ = r.tryCommand(replication.WithRequiredTerm(ctx, term), command)
	})
}
