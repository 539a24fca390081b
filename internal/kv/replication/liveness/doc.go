// Package liveness is the failure detector and the lease clock of one pair of
// nodes. It performs no I/O and reads no clock.
//
// A node issues a liveness grant to a peer, and extends it by Duration at each heartbeat
// from the peer. After an expiry, the next grant has a new ID. A follower that accepts a
// message from a leader binds itself to that leader under the current grant: it neither
// votes nor campaigns until the grant ends. Its responses name the grant's ID.
//
// Each heartbeat echoes the send time of the last heartbeat in the opposite
// direction, so the holder of a Grant learns, on its own clock, a time before which
// the grant cannot end. A leader holds a lease while a quorum
// of its followers are bound under grants that have not expired. One
// heartbeat therefore extends the leases of all ranges that two nodes share.
//
// A restart forgets every promise, so a node that restarts withholds its votes
// for Duration.
package liveness
