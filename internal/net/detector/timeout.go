package detector

import "time"

// Timeout is a duration that grows with the delay of a peer.
type Timeout struct {
	// Base is the timeout for a fast peer.
	Base time.Duration
	// RoundTripCount is the number of sequential round trips that must fit in the timeout.
	RoundTripCount int
}

// Scale returns the timeout for a peer with the given delay.
func (t Timeout) Scale(delay time.Duration) time.Duration {
	return t.Base + time.Duration(t.RoundTripCount)*delay
}
