// Package statemachine is the replicated state machine of one range. Every replica
// evaluates each command at apply, in log order, so a deposed leader can do no
// harm and commands on one key need no latch. Each command has its own file.
//
// A command with a field or an enum value of a later version stops the node, because
// a replica that skipped it would differ from one that knows it. A leader refuses
// such a request, so only a node of a later version can propose one.
//
// Besides its keys, a range stores:
//
//   - Outcomes (storage.TableRecord), by anchor group and request ID. They make
//     retries exactly-once, and an ABORTED one fences a request for good. An outcome
//     is deleted only below the range's floor, which refuses the request instead.
//   - Its earlier proposers (storage.TableProposer), for good. See proposer_table.go.
//   - Locks (storage.TableLock): the prepared operations of transactions whose
//     anchor is elsewhere.
//   - Continuations, which are locks of committed transactions that write more
//     than one command may. See continuation.go.
//   - Commit records (also storage.TableLock) of the multi-range transactions
//     anchored here. One is deleted only when every participant has applied it.
//   - Write delegations (also storage.TableLock). A command that conflicts with one
//     has no effect. The ID of a delegation gets an outcome when it ends.
//   - The keys of delegations' logs (also storage.TableLock). See package recordlog.
//   - Holds and named snapshots, in wire.RangeState, which keep superseded versions.
//   - Counters of usage, in wire.RangeState and storage.TableUsage. See usage.go.
//
// Every row belongs to a group, and both halves of a split start from the same
// wire.RangeState, so they inherit every fence.
//
// The replica's lock guards a Machine. Load and Apply run under the write lock,
// and the caller of any other method holds the read lock.
package statemachine
