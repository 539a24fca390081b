// Package detector distinguishes a slow peer from a failed one. It performs no I/O and reads no clock.
//
// # Delay
//
// The delay of a peer is a round-trip time that the peer reaches repeatedly. It is 0 for a fast
// peer. One pause or partition is one slow round trip, however long it lasts, and so causes no delay.
// A peer that has answered fast for a second is fast again, so separate outages cause no delay either.
// Each peer has its own delay: a slow peer never postpones the detection of a fast peer's failure.
//
// # Timeouts
//
// Every timeout that infers a failure is a Timeout: a constant plus a multiple of the delay of the
// peers that must answer. Connections, heartbeats, elections, leadership transfers and two-phase
// commits all use that form. Leases do not: a delay is only an estimate, and safety must not depend on it.
//
// # States
//
// A Detector counts the ticks in which bytes from a peer were expected and none arrived.
//
//	Responsive --SuspicionTimeout--> Suspected --FailureTimeout--> Failed
//
// Any received byte makes the peer Responsive again. The first long round trip of an overloaded
// peer is indistinguishable from a failure, so false suspicions are inevitable and must be cheap.
// The caller therefore only redirects work away from a Suspected peer, and discards
// connections and transfers only when the peer has Failed.
package detector
