package kvclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Reservation makes other transactions wait before they change one key, so that
// an optimistic transaction that keeps losing to faster clients can commit.
type Reservation struct {
	client  *Client
	group   uint64
	key     []byte
	id      uint64
	endTime time.Time
}

// Reserve waits behind the earlier reservations of key, and returns one that lasts for duration, which is at most
// wire.MaxReservationDuration. It delays the transactions that are anchored in the key's range and lack a ReservationId.
// Nothing may depend on it for safety, because a new leader knows no reservation.
func (c *Client) Reserve(ctx context.Context, group uint64, key []byte, duration time.Duration) (*Reservation, error) {
	r := &Reservation{client: c, group: group, key: key, id: c.NewID()}
	if err := r.sendRequest(ctx, duration); err != nil {
		return nil, err
	}
	r.endTime = time.Now().Add(duration)
	return r, nil
}

func (r *Reservation) sendRequest(ctx context.Context, duration time.Duration) error {
	reserve := &wire.ReserveRequest{Key: r.key, ReservationId: r.id, DurationNanoseconds: int64(duration)}
	_, err := r.client.executeRequest(ctx, &wire.RangeRequest{Group: r.group, Body: &wire.RangeRequest_Reserve{Reserve: reserve}})
	return err
}

// IsValid reports whether the reservation has not expired. It accepts nil.
func (r *Reservation) IsValid() bool {
	return r != nil && time.Now().Before(r.endTime)
}

// GetID returns the ReservationId of a transaction, which is 0 unless the reservation is valid.
func (r *Reservation) GetID() uint64 {
	if !r.IsValid() {
		return 0
	}
	return r.id
}

// Release ends the reservation in the background. It accepts nil.
func (r *Reservation) Release() {
	if r.IsValid() {
		r.client.startBackground(func() {
			ctx, cancel := context.WithDeadline(r.client.lifetime, r.endTime)
			defer cancel()
			_ = r.sendRequest(ctx, 0) // Otherwise it expires.
		})
	}
}
