# Write delegations

## Problem

Most programs write 8 to 256 KiB at a time. Each such write made two round trips through the one leader of its directory, and [tuning did not shorten that](small-write-latency.md). On the small rig (6 storage and 6 worker machines of 4 cores), 96 writers handed off 0.04 to 0.05 GB/s.

## Design

`internal/fs/delegation/doc.go` gives the protocol. These choices differ from the first plan, or were open in it.

| Choice | Reason |
|---|---|
| A delegation is a row of the lock table, not a key | Splits, snapshots and restarts already carry those rows, and apply tests one map in memory. |
| Its ID is a request ID | `Settle` then already means "end it and tell me the outcome", and the outcome table already refuses a late grant and expires. |
| A return commits every record sent, from the holder's buffer, and does not drain the log | A log without a quorum then stalls its writer for 1 s, not until it recovers. |
| The grant is an operation of an ordinary write | It costs no round trip. The log opens in the background during the previous writes. |
| The inode's leader asks the log for `stat` | Read-only clients need no access to logs. The cost is a second round trip. |
| The version of a delegated file is its last record's timestamp | I first chose the negated timestamp, which cannot collide with a stored one. Subscriptions order versions, and a checkpoint's own timestamp can exceed those of later records, so neither works. |
| Checkpoints and revocations fall back to inline extents | Staging fails on a full disk, and the reserve serves log entries. |
| `st_blocks` of a sparse file is an upper estimate until the next checkpoint | The holder would otherwise have to read the whole extent map at the grant. |

## Model

`modelcheck/testdata/delegation.pml` has two records, three log nodes, checkpoints, returns, revocations, stat, the holder's lease, the pin, a lost disk, a missed split and a move. With everything enabled at once it has 36.4 million states and no violation (281 s). The test runs five scenarios separately: 375,000 states in 3 s. Each of 18 switches removes one mechanism and gives a counterexample. The model has no time and no subscriptions, and a split or a move of the inode's range is only the loss of its leader's state.
