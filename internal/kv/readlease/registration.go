package readlease

import (
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minRenewalMargin is the lateness at which the renewal of a client that has been punctual is overdue.
const minRenewalMargin = 50 * time.Millisecond

// Registry is one replica's knowledge of the registered subscriptions in its range, which can outlast their leader.
//
// A new leader must assume that its predecessor has just renewed all of them, unless it has that leader's handover.
// A leader that fails hands nothing over, so each leader removes the registrations of clients that have expired.
// While a writer waits, it also suspends those whose renewal is overdue, which replicates the end of their grants.
// It is safe for concurrent use.
type Registry struct {
	clock clock.Clock
	// getLeaderTerm returns 0 unless the replica leads.
	getLeaderTerm func() uint64

	mutex sync.Mutex
	// inherited covers the grants before the current term, and offered those before a later one.
	inherited, offered Inheritance
	// finalTerm is the last term that has been handed over. It grants nothing more.
	finalTerm uint64
	// expiries holds the end of this replica's grants by client ID. It outlasts a term,
	// because a request can be entered in one term and confirmed in a later one.
	expiries      map[uint64]time.Duration
	registrations map[registrationID]*registrationState
	// removedClientIDs holds the clients between BeginRemoval or BeginSuspension and EndRemoval.
	removedClientIDs map[uint64]bool
}

// Registration is a client's key under wire.SubscriberPrefix.
type Registration struct {
	ClientID, Group uint64
	Key             string
}

type registrationID struct{ clientID, group uint64 }

type registrationState struct {
	key    string
	expiry time.Duration
	// If isRenewed, this replica has granted a renewal at renewalTime, and expects the next one before overdueTime.
	isRenewed                bool
	renewalTime, overdueTime time.Duration
}

// recordRenewal allows a slow client more time, because a suspension costs that client a commit.
func (s *registrationState) recordRenewal(now, extension time.Duration) {
	margin := minRenewalMargin + extension
	if s.renewalTime != 0 {
		margin += 4 * max(now-s.renewalTime-wire.SubscriptionRenewalInterval, 0)
	}
	s.isRenewed, s.renewalTime, s.overdueTime = true, now, now+wire.SubscriptionRenewalInterval+margin
}

// Inheritance bounds the registered subscriptions that the leaders before Term have granted. It is immutable.
type Inheritance struct {
	// Term is 0 if the replica does not lead.
	Term uint64
	// LatestExpiry is the maximum of GetExpiry without an extension.
	LatestExpiry time.Duration
	minExpiry    time.Duration
	expiries     map[uint64]time.Duration
}

// GetExpiry returns the time by which the inherited subscriptions of clientID have ended, if its key has extension.
func (i Inheritance) GetExpiry(clientID uint64, extension time.Duration) time.Duration {
	return max(i.minExpiry+min(max(extension, 0), wire.MaxLongSubscriptionExtension), i.expiries[clientID])
}

// NewRegistry returns an empty registry. Its times are those of source.ReadMonotonic. getLeaderTerm must not block.
func NewRegistry(source clock.Clock, getLeaderTerm func() uint64) *Registry {
	return &Registry{
		clock: source, getLeaderTerm: getLeaderTerm,
		expiries: map[uint64]time.Duration{}, registrations: map[registrationID]*registrationState{}, removedClientIDs: map[uint64]bool{},
	}
}

// lockAndObserveTerm locks the mutex, updates r.inherited, and returns the time.
func (r *Registry) lockAndObserveTerm() time.Duration {
	r.mutex.Lock()
	// The clock is read second, so all earlier terms and the leases that they lent have ended by now.
	term, now := r.getLeaderTerm(), r.clock.ReadMonotonic()
	switch term {
	case r.inherited.Term:
	case 0:
		r.inherited = Inheritance{}
	case r.offered.Term:
		r.inherited, r.offered = r.offered, Inheritance{}
	default:
		expiry := now + wire.SubscriptionGracePeriod
		r.inherited = Inheritance{Term: term, LatestExpiry: expiry, minExpiry: expiry}
	}
	return now
}

// GetInheritance returns that of the current term.
func (r *Registry) GetInheritance() Inheritance {
	r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	return r.inherited
}

// RecordGrant reports whether registration may get up to wire.SubscriptionDuration plus extension.
// The caller must then find its key, with at least that extension, in a snapshot.
func (r *Registry) RecordGrant(registration Registration, extension time.Duration) bool {
	now := r.lockAndObserveTerm()
	expiry := now + wire.SubscriptionDuration + extension
	defer r.mutex.Unlock()
	if r.inherited.Term <= r.finalTerm || r.removedClientIDs[registration.ClientID] {
		return false
	}
	r.expiries[registration.ClientID] = max(expiry, r.expiries[registration.ClientID])
	r.extendRegistration(registration, expiry).recordRenewal(now, extension)
	return true
}

// TrackRegistration makes an inherited registration a candidate for removal from expiry on.
func (r *Registry) TrackRegistration(registration Registration, expiry time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.extendRegistration(registration, expiry)
}

// AdoptRegistration makes a registration that the registry does not know a candidate for removal, once every inherited grant has ended.
func (r *Registry) AdoptRegistration(registration Registration) {
	now := r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	if r.registrations[registrationID{registration.ClientID, registration.Group}] == nil {
		r.extendRegistration(registration, now+wire.SubscriptionDuration+wire.MaxLongSubscriptionExtension)
	}
}

func (r *Registry) extendRegistration(registration Registration, expiry time.Duration) *registrationState {
	id := registrationID{registration.ClientID, registration.Group}
	if r.registrations[id] == nil {
		r.registrations[id] = &registrationState{}
	}
	state := r.registrations[id]
	state.key, state.expiry = registration.Key, max(expiry, state.expiry)
	return state
}

// ForgetRegistration follows a cancellation, after which the client deletes its key.
func (r *Registry) ForgetRegistration(clientID, group uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.registrations, registrationID{clientID, group})
}

// BeginRemoval returns at most maxCount registrations of clients that have no registered subscription in the range, and
// get none in term until EndRemoval. It also frees expired entries. After a result that is not empty, EndRemoval precedes the next call.
func (r *Registry) BeginRemoval(maxCount int) (expired []Registration, term uint64) {
	now := r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.expiries, func(_ uint64, expiry time.Duration) bool { return expiry <= now })
	maps.DeleteFunc(r.registrations, func(id registrationID, state *registrationState) bool {
		switch {
		case now < state.expiry:
			return false
		case r.inherited.Term == 0 || now < max(r.expiries[id.clientID], r.inherited.GetExpiry(id.clientID, 0)):
			return state.expiry+wire.SubscriptionDuration <= now
		case len(expired) == maxCount:
			return false
		}
		expired, r.removedClientIDs[id.clientID] = append(expired, Registration{id.clientID, id.group, state.key}), true
		return true
	})
	return expired, r.inherited.Term
}

// Suspension is a registration whose grants all end within RemainingDuration.
type Suspension struct {
	Registration
	RemainingDuration time.Duration
}

// BeginSuspension is BeginRemoval for the registrations in group of those clientIDs whose renewal is overdue.
func (r *Registry) BeginSuspension(group uint64, clientIDs []uint64) (overdue []Suspension, term uint64) {
	now := r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	for _, clientID := range clientIDs {
		state := r.registrations[registrationID{clientID, group}]
		if r.inherited.Term == 0 || state == nil || !state.isRenewed || now < state.overdueTime {
			continue
		}
		expiry := max(state.expiry, r.expiries[clientID], r.inherited.GetExpiry(clientID, 0))
		overdue = append(overdue, Suspension{Registration{clientID, group, state.key}, max(expiry-now, time.Nanosecond)})
		state.isRenewed, r.removedClientIDs[clientID] = false, true
	}
	return overdue, r.inherited.Term
}

// EndRemoval is called once the command for the result of BeginRemoval or BeginSuspension has applied, or its term has ended.
func (r *Registry) EndRemoval() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.removedClientIDs)
}

// BuildHandover describes the grants up to now. With endsTerm, there are no further ones in term.
func (r *Registry) BuildHandover(term uint64, endsTerm bool) *wire.LeaderHandover {
	now := r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	if r.inherited.Term != term {
		return nil
	}
	if endsTerm {
		r.finalTerm = term
	}
	minRemaining := max(r.inherited.minExpiry-now, -wire.MaxLongSubscriptionExtension)
	handover := &wire.LeaderHandover{MinRemainingNanoseconds: int64(minRemaining), RemainingNanoseconds: map[uint64]int64{}}
	for _, expiries := range []map[uint64]time.Duration{r.inherited.expiries, r.expiries} {
		for clientID, expiry := range expiries {
			if remaining := int64(expiry - now); remaining > handover.RemainingNanoseconds[clientID] {
				handover.RemainingNanoseconds[clientID] = remaining
			}
		}
	}
	return handover
}

// AcceptHandover takes the result of BuildHandover from the last leader before term. Its delay only lengthens the subscriptions.
func (r *Registry) AcceptHandover(term uint64, handover *wire.LeaderHandover) {
	now := r.lockAndObserveTerm()
	defer r.mutex.Unlock()
	minExpiry := now + time.Duration(handover.MinRemainingNanoseconds)
	r.offered = Inheritance{Term: term, LatestExpiry: minExpiry, minExpiry: minExpiry, expiries: map[uint64]time.Duration{}}
	for clientID, remaining := range handover.RemainingNanoseconds {
		expiry := now + time.Duration(remaining)
		r.offered.expiries[clientID], r.offered.LatestExpiry = expiry, max(expiry, r.offered.LatestExpiry)
	}
}
