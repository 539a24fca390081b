// Package kvserver serves the ranges of one node. It turns requests into reads and
// log entries, and runs the parts of the commit protocol that are not replicated.
// Package statemachine holds the replicated parts, and package mvcc the keys.
//
// A transaction within one range is one log entry. Any other is coordinated by
// the leader of its anchor group, in attempts:
//
//  1. It prepares each group of another range, which tests conditions and takes locks.
//  2. One entry at the anchor checks that the attempt is not aborted, applies the
//     anchor range's operations and writes the commit record. The client is answered.
//  3. It resolves the prepared groups, and then deletes the commit record.
//
// Appends of many clients to one extent map share a log entry (shared_append.go).
//
// A transaction that writes more than CostLimit continues in further entries (continuation.go).
//
// A command that meets a lock fails at apply, and its proposer waits outside the
// log. A waiter asks the lock's anchor for the outcome. The anchor's leader aborts
// the attempt through its log if it is not running it, or if the waiter is an
// older request, which prevents deadlock. The waiter then resolves the lock itself.
// Meanwhile younger transactions take no lock in its group, so no waiter starves.
// A prepare whose own attempt has ended aborts no other, and the copies of one
// request run their attempts in turn. Otherwise retries would cause more retries.
//
// Timeouts affect only progress: aborting a live attempt is always safe. Each wait announces
// its own progress to the client (package clock). journal/design/progress.md lists them.
//
// Lock order: the replica's lock, then any mutex of this package. No mutex is
// held across a wait.
package kvserver
