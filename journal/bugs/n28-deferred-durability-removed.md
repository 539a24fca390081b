# N28, N29, N39, K11: `--defer-durability` is removed

N28, N29 and N39 were found by independent tests of delegations and of the mount's calls. K11 was a documented limit.

**Symptoms.** After a revocation the writer saw a stale size, and its replayed writes undid later ones of other mounts (N28). Another process's `close` discarded the error of a loss, and `O_SYNC` writes were deferred (N29). Replays deadlocked or stalled, and a loss could block a file for good (N39). A marker file could become visible before the writes that it announced (K11).

**Cause.** A write returned before any node knew of it.

**Why it is not repaired.** A lease that a revocation recalls or outwaits would end the replays for a holder that is reachable. It does not help one that is cut off: its last writes have returned, the revocation cannot have them, and they are either lost or applied after the writes of others. K11 also remains for every signal that does not pass through the writing mount, such as a job scheduler's. Both contradict the first two promises, that a call which has returned is durable and visible. What is left once those hold is the default behaviour.

**Fix.** The option and its code are gone. A mount that is given the flag refuses to start.

**Cost.** One stream makes one write per round trip. [Measured earlier](../design/write-delegations.md) across machines, `dd bs=16K` had 3.5 MB/s without the option and 52 MB/s with it. Larger writes or more streams recover that.

**Tests.** `TestWritesAfterARevocationAreVisibleInOrder` and `TestDelegatedWriteOfAnIsolatedClientFailsItself` replace the two tests of the option, with the same scenarios.
