package kvserver

import (
	"bytes"
	"context"
	"slices"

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
	var deletions []*wire.Operation
	for _, registration := range expired {
		deletions = append(deletions, kvclient.Delete(registration.Group, []byte(registration.Key)).WithGuards(isKeyOf(registration.ClientID)))
	}
	r.endRegistrations(deletions, term)
}

// suspendOverdueRegistrations starts to replicate the end of the grants of those clientIDs that have probably failed.
// If this leader fails too, its successor then continues the wait of their writers instead of restarting it.
func (r *rangeServer) suspendOverdueRegistrations(group uint64, clientIDs []uint64) {
	if len(clientIDs) == 0 || !r.isRemovingRegistrations.CompareAndSwap(false, true) {
		return
	}
	overdue, term := r.registry.BeginSuspension(group, clientIDs[:min(len(clientIDs), maxRemovalCount)])
	var updates []*wire.Operation
	for _, suspension := range overdue {
		suspend := kvclient.SetField(wire.SubscriberFieldRemainingDuration, int64(suspension.RemainingDuration))
		updates = append(updates, kvclient.Update(group, []byte(suspension.Key), suspend).WithGuards(isKeyOf(suspension.ClientID)))
	}
	r.endRegistrations(updates, term)
}

// isKeyOf is needed because a request can name the key of another client.
func isKeyOf(clientID uint64) *wire.Condition {
	return kvclient.FieldEquals(wire.SubscriberFieldClientID, int64(clientID))
}

func isSuspension(operation *wire.Operation) bool {
	return operation.GetUpdate() != nil && bytes.HasPrefix(operation.Key, wire.SubscriberPrefix())
}

// coversGrant reports whether the stored registration, which may be nil, tells the next leader of a grant with the extension of request.
func coversGrant(stored *wire.Value, request *wire.Subscribe) bool {
	isSuspended := stored.GetField(wire.SubscriberFieldRemainingDuration) != 0
	return stored != nil && !isSuspended && stored.GetField(wire.SubscriberFieldExtension) >= request.ExtensionNanoseconds
}

// endRegistrations commits operations in the background, and then clears isRemovingRegistrations.
func (r *rangeServer) endRegistrations(operations []*wire.Operation, term uint64) {
	endRemoval := func() {
		r.registry.EndRemoval()
		r.isRemovingRegistrations.Store(false)
	}
	operations = slices.DeleteFunc(operations, func(operation *wire.Operation) bool { return !r.replica.GetDescriptor().ContainsGroup(operation.Group) })
	if len(operations) == 0 {
		endRemoval()
		return
	}
	r.store.startTask(func(ctx context.Context) {
		defer endRemoval()
		command := &wire.Command{Group: operations[0].Group, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{Operations: operations}}}
		// The leader of a later term may have renewed the subscriptions.
		_, _ = r.tryCommand(replication.WithRequiredTerm(ctx, term), command)
	})
}
