// Package liveness is the failure detector and the lease clock of one pair of
// nodes. It performs no I/O and reads no clock.
//
// A node supports a peer for Duration after each heartbeat from it. An unbroken
// period of support is an epoch. A follower that accepts a message from a leader
// binds itself to that leader for the current epoch: it neither votes nor
// campaigns until the epoch ends. Its responses name the epoch.
//
// Each heartbeat echoes the send time of the last heartbeat in the opposite
// direction, so the supported node learns, on its own clock, a time before which
// the epoch cannot end. That is a Grant. A leader holds a lease while a quorum
// of its followers are bound in epochs whose grants have not expired. One
// heartbeat therefore extends the leases of all ranges that two nodes share.
//
// A restart forgets every promise, so a node that restarts withholds its votes
// for Duration.
package liveness
