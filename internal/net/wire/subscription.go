package wire

import "time"

// One machine's failure may stall a call for at most 2 s, also if it ran both a leader and a subscriber.
const (
	// SubscriptionDuration limits a registered subscription, and so the wait of a writer for a dead subscriber.
	SubscriptionDuration = 1700 * time.Millisecond
	// SubscriptionGracePeriod limits the time by which it outlasts the lease of its leader, and so that wait after a failover.
	SubscriptionGracePeriod = 1150 * time.Millisecond
)

// SubscriptionRenewalInterval is the period of a subscriber's renewals. A registered subscription
// outlasts an outage of 0.9 times its duration, less this interval. That must exceed a failover.
const SubscriptionRenewalInterval = 375 * time.Millisecond

// MaxSubscriptionExtension limits what a subscriber with slow renewals or a slow expiry can add to both durations.
const MaxSubscriptionExtension = 5 * time.Second

// MaxLongSubscriptionExtension replaces that limit for a client with write access whose renewals are too slow to get a usable grant
// otherwise. Such a grant can outlast the client's session, so its key is marked, and only its client or the leader deletes it.
// A writer that waits for it stays within its timeout.
const MaxLongSubscriptionExtension = 20 * time.Second

// The fields of a key under SubscriberPrefix.
const (
	SubscriberFieldClientID = 0
	// SubscriberFieldExtension tells the leader after a failover the longest extension of a grant, in nanoseconds.
	SubscriberFieldExtension = 1
	// SubscriberFieldRemainingDuration, if not 0, suspends the registration: it gets no further grant until its client stores
	// it again. It tells the leader after a failover how many nanoseconds after the commit of the key its grants end.
	SubscriberFieldRemainingDuration = 2
)

// SubscriberPrefix returns the prefix of the keys that name the registered subscribers of a group's headers.
func SubscriberPrefix() []byte { return []byte{'u'} }

// HeaderVersion identifies a state of an extent map. Appends that share a command differ only in Length.
type HeaderVersion struct {
	Timestamp, Length int64
}

// IsAfter reports whether v is a later state than other.
func (v HeaderVersion) IsAfter(other HeaderVersion) bool {
	return v.Timestamp > other.Timestamp || v.Timestamp == other.Timestamp && v.Length > other.Length
}

// GetHeaderVersion returns the version of a header, which may be absent.
func (v *Value) GetHeaderVersion() HeaderVersion {
	return HeaderVersion{Timestamp: v.GetTimestamp(), Length: v.GetField(ExtentFieldLength)}
}

// GetVersion returns the version that the change has written.
func (c *Change) GetVersion() HeaderVersion {
	return HeaderVersion{Timestamp: c.Timestamp, Length: c.Length}
}

// ListChanges returns a change for each value in outcome that a mutation of the transaction has returned.
func (t *Transaction) ListChanges(outcome *Outcome) (changes []*Change) {
	values := outcome.GetValues()
	for _, operation := range t.Operations {
		if !operation.ReturnsValue || len(values) == 0 {
			continue
		}
		if version := values[0].GetHeaderVersion(); operation.IsMutation() {
			changes = append(changes, &Change{Group: operation.Group, Key: operation.Key, Timestamp: version.Timestamp, Length: version.Length})
		}
		values = values[1:]
	}
	return changes
}

// CoversCacheRequest reports whether laterID is id, or a later CacheRequest.Id of the same node. Each node starts at a random ID.
func CoversCacheRequest(laterID, id uint64) bool { return laterID-id < 1<<40 }
