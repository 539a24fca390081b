package fs

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// reservationDelay is the age from which a call reserves a key after fewer than immediateAttemptCount
// attempts, each of which may have waited behind the reservations of others.
const reservationDelay = 100 * time.Millisecond

// reservationDurations doubles for each further reservation of a call, whose round trips must be long.
var reservationDurations = backoff.Exponential{Initial: time.Second, Max: wire.MaxReservationDuration}

// contention paces the attempts of one call. Without a reservation, a client with
// a longer round trip would lose to the others for as long as they continue.
type contention struct {
	startTime time.Time
	// contested is the check whose key the last attempt lost, or nil.
	contested        *wire.Operation
	reservation      *kvclient.Reservation
	reservationCount int
}

// prepareAttempt waits until the attempt at attemptIndex may begin.
func (c *contention) prepareAttempt(ctx context.Context, client *kvclient.Client, attemptIndex int) error {
	if c.reservation.IsValid() {
		return nil
	}
	if c.contested == nil || client.IsReadOnly() || attemptIndex < immediateAttemptCount && time.Since(c.startTime) < reservationDelay {
		return waitBeforeAttempt(ctx, attemptIndex)
	}
	duration := reservationDurations.GetDelay(c.reservationCount)
	c.reservationCount++
	var err error
	c.reservation, err = client.Reserve(ctx, c.contested.Group, c.contested.Key, duration)
	return err
}

// findContestedCheck returns the check whose key the next attempt should reserve after failure, or nil. Only a key of
// anchorGroup can be reserved. A failure elsewhere probably follows from the loss of one that the attempt replaces.
func (a *attempt) findContestedCheck(anchorGroup uint64, failure *kvclient.ConditionError) *wire.Operation {
	if index := failure.OperationIndex; index < len(a.checks) && a.checks[index].Group == anchorGroup {
		return a.checks[index]
	}
	for _, check := range slices.Backward(a.checks) {
		if check.Group == anchorGroup && slices.ContainsFunc(a.mutations, func(mutation *wire.Operation) bool {
			return mutation.Group == check.Group && mutation.GetUpdate() == nil && bytes.Equal(mutation.Key, check.Key)
		}) {
			return check
		}
	}
	return nil
}
