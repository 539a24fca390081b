// Package payloadserver keeps a node's payloads in step with the keys of its replicas.
//
// # Key first, bytes second
//
// Raft orders keys and never waits for bytes. A writer proposes a key and, at the same time,
// sends each member its part: a copy of the payload, or one fragment if the range has an
// erasure code. A member acknowledges once it has applied the key and synced its part
// (store.go). The write is done when wire.RangeDescriptor.HasWriteQuorum holds, so that
//
//	every majority of the range's voters holds enough to restore the payload.
//
// The application of the key needs no sync, because the member's log has its entry. A provisional
// holder keeps the part after a crash, until the replica has applied its whole log (key_wait.go).
//
// # Backfill
//
// Each key that arrives, by a command or in a snapshot, is recorded as missing until its part
// is stored, and so is a part that turns out corrupt. One loop asks the other members what they
// have, and copies or reconstructs the least protected payloads first (backfill.go). That loop
// is catch-up, repair and the transfer of a move. It never deletes a key: a payload that cannot
// be restored is reported and tried again.
//
// # Moves
//
// The entry that adds a learner raises the generation. A member reads its generation after it
// has stored a part, and a writer counts only acknowledgements of one generation. So either
// the writer knows of the learner, and also gets a quorum of the future voters, or its parts were
// stored before their members applied that entry. The learner is promoted once, for each key,
// it has synced its part, or a majority that has durably applied the entry cannot supply it.
// See testdata/payload.pml in package modelcheck.
//
// # Retention
//
// Only the deletion of a key or a completed move frees bytes. When a removal, a snapshot, a lost
// table or a recovery takes keys away, their parts are retained until a replica covers
// the group again, or a newer and complete descriptor excludes the node (retention.go).
// A move completes without a part that cannot be restored just then, so a former member
// frees a part only once a voter has it or its key is gone. Until then it offers the
// part to the voters' backfill (offer.go). A replica from which a range is recovered first restores
// the keys and holders that a lost table has taken (recovery.go).
//
// # Lock order
//
// A replica's state lock precedes the mutexes of this package, which are leaves.
package payloadserver
