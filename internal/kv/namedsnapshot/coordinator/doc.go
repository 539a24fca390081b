// Package coordinator creates and deletes the named snapshots that the catalog asks for. It runs on the leader of the catalog's range.
//
// The rules are pure functions of the catalog (plan.go, schedule.go) and of the nodes' responses (coverage.go, cut.go).
// run.go, attempt.go and broadcast.go supply the time and the calls. A coordinator remembers nothing that safety depends on.
//
// # Creation
//
// Creations take turns. One attempt has these steps:
//
//  1. Store a new attempt ID in the catalog, which ends any earlier attempt.
//  2. Acquire. Each metadata range takes a hold, revokes its delegations, and waits for its older locks.
//  3. Begin the barrier. Each of their leaders stops assigning timestamps to metadata commands, and returns its clock.
//  4. Choose the timestamp, above all clocks and acquisitions.
//  5. End the barrier. Each node raises its clock to the timestamp and resumes. It fails if its timeout has resumed it.
//  6. Persist. Each range replaces its hold with the timestamp, and returns its proposers since step 2.
//  7. If each of those proposers held the barrier, mark the snapshot ready, unless the attempt has ended.
//
// A hold alone gives a serializable cut, but clock offsets can put a commit below it that began after one above it had
// finished. With the barrier, a command above the timestamp follows step 4, when all nodes had paused. Any command that begins later
// gets its timestamp after step 5 at its own node, and so is above the timestamp too.
//
// # Reconciliation
//
// The coordinator sends every range the attempts that the catalog keeps, with the catalog's version. A range drops the others,
// unless it has seen a later version. This one step deletes snapshots, removes what failed attempts and deposed coordinators have
// left, finds the damage of a recovery, and measures the retained space. It is repeated periodically, and a range that agrees proposes nothing.
package coordinator
