package wire

import "time"

// MaxReservationDuration limits ReserveRequest.DurationNanoseconds, and so the delay that a failed client causes.
const MaxReservationDuration = 4 * time.Second
