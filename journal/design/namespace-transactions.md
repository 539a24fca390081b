# Namespace calls are optimistic transactions over guessed values

**Problem.** A rename or an unlink depends on values that the client has to read first: the parent's
permissions, the inode behind a name, a directory's ancestors. Reading and then committing costs two round
trips or more. Each call also has a dozen errors, and each must be true at one instant, or the mount is not
linearizable.

**Options.**

1. Hand-written conditions for each call, and a table from the index of a failed condition to an errno. Every
   rule then exists twice, as a condition and as a read, and a failed condition does not say which of several
   errors Linux would report first. Rejected by reasoning.
2. The mount passes what it has looked up as hints. Every signature grows, and the Go client needs the same
   logic again. Rejected by reasoning.
3. One mechanism (`attempt`): a plan reads through it, and each value that it uses becomes a condition. The first
   attempt takes its values from an LRU cache of guesses. Chosen.

An error from a guess is never returned; the plan runs again on fresh reads. An error from one snapshot is
returned as it is. An error from several snapshots, such as ENOTEMPTY, is confirmed by a commit of the
conditions alone. Without that step, `rmdir` reported ENOTEMPTY for a name that only ever belonged to empty
directories (`TestErrorIsTrueAtOneInstant`).

**Gain of the guesses.** Simulated cluster of three nodes, 2 ms round trip, virtual time (so no CPU or disk
time), median of 21 calls, each name looked up before as the kernel does, before read leases existed. The
second column is the same code with a cache that always misses.

| Call | With guesses | Without |
|---|---|---|
| create, chmod, rename, unlink in one directory | 4 ms (one commit) | 6 ms |
| mkdir (usually two ranges) | 6 ms | 10 ms |
| lookup | 2 ms | 4 ms |
| resolve a path of 7 components | 2 ms | 16 ms |

A wrong guess costs one failed commit more than no guess.

**What is not a condition.** A directory's counters and times change by commuting updates, and its permissions
are a key of their own, so calls on different names never retry. Unlink does not read the link count: it always
writes an orphan record, and maintenance discards the record if a link remains. A removed directory has parent 0
in its access key, so the condition on the permissions also proves that the directory exists.

**Known cost.** Renames onto *one* name conflict, because each must name the inode that it replaces. Clients
that did nothing but create a file and rename it onto one name, in the same simulation:

| Clients | Renames/s | Slowest rename |
|---|---|---|
| 1 | 111 | 6 ms |
| 8 | 183 | 0.4 s |
| 64 | 221 | 4.1 s |

Throughput does not collapse, but the retries are not fair, and a call gives up with EIO after 28 s. A store
mutation that moves the replaced entry to a marked key would remove the conflict. The replaced file's link count
would then lag behind the rename, so it was not built.

**Oracle.** The model test makes each call on a local ext4 directory too, as one of four users, and compares
errnos and trees. A model written from the same reading of POSIX would have shared its mistakes. In 80 seeds it
found one difference: Linux checks `O_NOATIME` before it refuses to open a socket.
