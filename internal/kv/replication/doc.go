// Package replication runs one Raft group per range, for all ranges of a node.
//
// # Types
//
// A Host has the peers, the scheduler, the log writer, and the sender and the receiver of Raft
// snapshots. A Replica has the Raft node and the log, and these parts, which own their state:
//
//	mailbox, roundTimer   the input of the next round
//	leaderState           proposals, reads, members and transfers, for one term
//	follower, election    the promise to a leader, and campaigns
//	appendGate            appends that wait for admission
//	spaceGuard            appends that a full disk refuses
//	applier               the applied index and state
//	lostRowState          rows that the disk has lost
//
// # Rounds
//
// A Replica is driven by its mailbox. Messages, proposals, completed writes and
// timers are posted there, and a worker of the node's scheduler handles all of
// them in one round (round.go). Proposals that arrive together therefore share an
// append, a sync and an apply batch. A write takes this path:
//
//	caller -> leader's worker -> followers' workers -> their logWriters -> leader's worker -> caller
//	                  \-> leader's logWriter -------------------------------/
//
// The followers learn of the commit with the next append or tick, unless the entry
// is urgent or changes the descriptor (commit_index.go).
//
// Logs and state share one engine and so one write-ahead log. Only appends, terms
// and votes are synced. Whatever a crash leaves is a prefix of what was written,
// so applies, truncations, splits and removals need no sync of their own.
// The data of a large entry stays in that log and never enters a memtable, unless
// a slow member makes it outlive its segment (retention.go).
//
// # Admission
//
// A large proposal waits for storage.Engine.Admit at the leader, and a large append
// in the follower's gate. Entries that are already committed, and snapshots, have
// the lower priority. No worker waits, so other ranges continue.
//
// # Failure detection and leases
//
// Raft is never ticked. Nodes that share ranges exchange heartbeats (peer.go,
// package liveness), and a follower is bound to its leader for as long as its node
// extends its liveness grant to the leader's node (follower.go). The leader serves reads while a quorum
// is certainly bound (lease.go), and may lend the rest of that lease to its callers.
// Whatever the lease depends on exists only in the published leadership, which one
// function replaces. When the grants end, the followers campaign in the
// order of the descriptor (election.go). A range with nothing to do has no
// goroutine, and its only message is one probe per follower in idleProbeInterval.
//
// A node whose clock is skewed, or whose disk, link or processor is far slower than those of its
// peers, transfers its leadership away and campaigns last (transfer.go).
//
// No range stays without a leader, because a replica that lacks one keeps asking:
// it campaigns or probes, a bound replica that hears this probes its leader, and a
// leader that has stepped down answers with a STEP_DOWN.
//
// # Slots
//
// Raft orders only keys: no entry or snapshot waits for a payload (see package payloadserver).
// The descriptor tells writers which member has which slot, and which learner is about to vote (slots.go).
//
// # Raft snapshots, splits and members
//
// A receiver pulls a snapshot page by page into staging rows, and installs it
// with one batch that a restart rolls forward (raft_snapshot_*.go). Replicas of one
// node never overlap (table.go). A split or a membership change is an entry that
// carries the next descriptor, and applies only to the generation before it.
// Replica IDs are never reused, and a removed replica leaves a tombstone.
//
// # Merges
//
// A merge replaces two adjacent ranges, whose voters are on the same nodes, with a successor
// that has a new ID and a new log. No range ever grows, and no row moves. The leader of both (merge.go)
//
//   - freezes the right range, with a descriptor that names the generation of the left one,
//   - waits until every member has durably applied the freeze, and
//   - commits the last descriptor of the left range, which is frozen too and names the successor.
//
// A node that has both frozen replicas then replaces them in one batch (merge_successor.go).
// Any other waits for a snapshot of the successor. The invariants are:
//
//  1. A frozen range applies no command and answers no read, and the leases that it lent
//     have ended. Its rows and its state are therefore final, and equal on every member.
//  2. The change that follows the named generation of the left range decides the merge. Its
//     leader aborts a merge that it does not run, with a change of only the generation.
//  3. The right range is unfrozen only after a later descriptor of its left neighbor has no successor.
//  4. A node creates a replica of the successor, by either way, in the batch that replaces its replicas of the
//     former ranges by tombstones. Once the successor has committed an entry, the former ranges have no majority.
//  5. A former replica otherwise loses its rows only if a later range has its first group and excludes the node.
//
// # Restored disks
//
// Each synced write advances the node's write counter, which every message
// carries and every peer stores (counter.go). A node that is told of a counter
// that its disk never had stops with ErrStaleDisk. Counters miss the last writes
// before a crash, so a starting node also asks its peers where their logs end, and
// votes for no log that is behind those (log_floor.go).
//
// Both need a peer that saw the lost writes. A node waits for every peer only if it
// knows that its disk is a copy, because any live majority must serve after a power loss.
//
// # Lost rows
//
// A replica whose rows the disk has lost still has its vote and its log, so it remains a
// full member of every quorum (lost_rows.go). It skips commands and serves nothing until
// its leader has sent it a snapshot. It may have to win an election, when its log is the
// longest, and then hands that log and the leadership to a member that has the rows.
//
// # Lock order
//
//	Replica.mutex (in group order, and then an uninitialized replica)
//	Replica.stateMutex (in the same order)
//	replicaTable.mutex
//	Host.peerMutex, peer.mutex
//	mailbox.mutex, scheduler.mutex
package replication
