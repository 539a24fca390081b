package kvserver

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// leadershipCheckInterval is how soon a wait for subscribers notices that they now answer to another leader.
const leadershipCheckInterval = 50 * time.Millisecond

// observeTenure returns the current tenure, which is zero if the replica does not lead, and the grants of the earlier ones.
func (r *rangeServer) observeTenure() (tenure readlease.Tenure, inherited readlease.Inheritance) {
	if inherited = r.registry.GetInheritance(); inherited.Term != 0 {
		tenure = readlease.Tenure{RangeID: r.replica.GetDescriptor().RangeId, Term: inherited.Term}
	}
	return tenure, inherited
}

// addSubscriber returns the duration of the subscription, or 0. It must precede the snapshot.
// Only a registered subscription lasts longer than leaseDuration, because the next leader can find it.
func (r *rangeServer) addSubscriber(read *wire.ReadRequest, key readlease.Key, request *wire.Subscribe, leaseDuration time.Duration) time.Duration {
	tenure, _ := r.observeTenure()
	if !isLeasable(key.Group) || tenure == (readlease.Tenure{}) {
		return 0
	}
	registration := readlease.Registration{ClientID: read.LeaseClientId, Group: key.Group, Key: string(request.RegistrationKey)}
	extension := time.Duration(request.ExtensionNanoseconds)
	switch {
	case request.IsCanceled:
		r.registry.ForgetRegistration(read.LeaseClientId, key.Group)
	case read.IsFromReader && (extension > wire.MaxSubscriptionExtension || r.store.leases.IsOverdue(key, request)):
		leaseDuration = 0
	case registration.Key != "" && r.registry.RecordGrant(registration, extension):
		leaseDuration = min(leaseDuration+wire.SubscriptionGracePeriod, wire.SubscriptionDuration) + extension
	}
	request.IsWritable = request.IsWritable && !read.IsFromReader
	r.store.leases.Subscribe(read.LeaseClientId, key, request, tenure, leaseDuration)
	return leaseDuration
}

// inheritSubscribers enters the subscribers of change that only an earlier leader may know. It fails if another replica leads.
func (r *rangeServer) inheritSubscribers(ctx context.Context, change *wire.Change) error {
	tenure, inherited := r.observeTenure()
	if tenure == (readlease.Tenure{}) || !r.replica.GetDescriptor().ContainsGroup(change.Group) {
		return replication.ErrNotLeader
	}
	now := r.store.clock.source.ReadMonotonic()
	if max(inherited.LatestExpiry, inherited.GetExpiry(0, wire.MaxLongSubscriptionExtension)) <= now {
		return nil
	}
	key := readlease.Key{Group: change.Group, Key: string(change.Key)}
	span := mvcc.NewSpan(change.Group, wire.SubscriberPrefix(), wire.GetPrefixEnd(wire.SubscriberPrefix()))
	_, err := r.readSnapshot(ctx, readSnapshotRequest{spans: []mvcc.Span{span}}, func(reader *mvcc.Reader) {
		for row := range reader.Scan(span) {
			clientID := uint64(row.Value.GetField(wire.SubscriberFieldClientID))
			expiry := inherited.GetExpiry(clientID, time.Duration(row.Value.GetField(wire.SubscriberFieldExtension)))
			if max(inherited.LatestExpiry, expiry) <= now {
				continue // The key may be new, and must then not be removed before its first renewal.
			}
			if remaining := time.Duration(row.Value.GetField(wire.SubscriberFieldRemainingDuration)); remaining != 0 {
				expiry = min(expiry, r.applyTimeline.GetApplyTime(row.Value.Timestamp, r.store.clock.source.ReadMonotonic())+remaining)
			}
			r.store.leases.InheritSubscriber(clientID, key, tenure, expiry)
			r.registry.TrackRegistration(readlease.Registration{ClientID: clientID, Group: row.Group, Key: string(row.Key)}, expiry)
		}
	})
	return err
}

// publishChanges notifies the subscribers of a committed transaction, and returns the changes that its sender must wait for.
func (r *rangeServer) publishChanges(ctx context.Context, transaction *wire.Transaction, outcome *wire.Outcome) (pending []*wire.Change) {
	for _, change := range transaction.ListChanges(outcome) {
		if !isLeasable(change.Group) {
			continue
		}
		if r.inheritSubscribers(ctx, change) != nil || len(r.store.leases.Publish(transaction.Id.GetSenderId(), change)) > 0 {
			pending = append(pending, change.CloneVT())
		}
	}
	return pending
}

func (r *rangeServer) waitForSubscribers(ctx context.Context, writerID uint64, change *wire.Change) error {
	wait := r.store.leases.WaitForSubscribers
	if change.CacheRequest != nil {
		change.CacheRequest.Id, wait = r.store.leases.IssueCacheRequestID(), r.store.leases.WaitForWritableCaches
	} else {
		defer r.store.leases.TrackChange(change, readlease.ReaderAcknowledgementTimeout)()
	}
	for {
		err := r.replica.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
			// Subscribers would ignore every real change up to this version.
			if descriptor.ContainsGroup(change.Group) && change.Timestamp > r.GetState().Timestamp {
				return fmt.Errorf("%w: the pending change has timestamp %d, and its range only %d", errInvalidRequest, change.Timestamp, r.GetState().Timestamp)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if err := r.inheritSubscribers(ctx, change); err != nil {
			return err
		}
		interval, cancel := context.WithTimeout(ctx, leadershipCheckInterval)
		err = wait(interval, writerID, change)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		if change.CacheRequest == nil {
			r.suspendOverdueRegistrations(change.Group, r.store.leases.Publish(writerID, change))
		}
	}
}
