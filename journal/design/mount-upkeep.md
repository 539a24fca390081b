# The upkeep of 2,000 mounts

**Target.** 2,000 mounts hold the same ten files open and resolve paths, for under 10% of a core on any node. **It is missed by a factor of 20.**

**Method.** Three nodes, and all sessions in one process, on a shared machine with a load of 30 to 80 on 32 cores. Each process had `GOMAXPROCS=4` unless stated. A figure is the percentage of a core, for the least and the most busy node, from one run.

| 2,000 sessions | Before | After | After, with 32 threads each |
|---|---|---|---|
| Idle | 57 to 77 | 20 to 32 | 33 to 39 |
| Opening the files | 21 s, and in a second run 173 s | 32 s, with half as many openers | 29 s |
| Subscriptions that expired meanwhile | 12,745 and 342,550 | 4,355 | 138 |
| Ten files open | Not measured: the second run timed out | 41 to 129 | 47 to 175 |
| Also one `stat` a second | | 75 to 176 | 70 to 197 |
| Four writes to one of the files, s | 25, 2.3, 1.5, 1.9 | 0.16, 29, 33, 8 | 0.10 to 0.12 |

With four threads, a write can still start a collapse. Whether the node or the one client process was short of threads was not separated. By reading, an expired subscription renews alone instead of in its client's batch, and must store its registration again, so an overload multiplies the requests.

An idle mount has 43 to 45 MiB resident, of which 9 to 12 MiB are anonymous.

## Changes

| Change | Gain |
|---|---|
| The poll for recalls is a long poll | It had counted as an ordinary call, so each client pinged each polled node five times a second. The pongs were 10% of the nodes' CPU time with 1,000 sessions. An idle subscriber sends 475 bytes/s instead of 718. Idle load of 1,000 sessions: 43 to 54, then 36 to 40. |
| Pin rounds, and so heartbeats, are aligned to 50 ms of the wall clock | Each heartbeat had its own sync on each replica. That load then fell to 16 to 23. The gain shrinks as clocks differ, and is gone at 50 ms. |
| [Reads use the range's value cache](one-directory.md) | A renewal of ten files read 20 keys from the engine, and now reads none. Not timed alone. |
| `readlease.Table.Grant` searches sorted holders | Not timed. |

## The floor

A renewal of ten files costs the leader 140 to 230 µs. About 30 µs of that is the `write` of the response, and the `read`, `epoll` and the wakeups add more. A mount must renew 2.7 times a second, so that a subscription of 1.7 s outlasts a failover. At 30 µs, the responses alone are 16% of a core. The target therefore needs fewer messages at the leader. None of these was built:

| Option | Reasoning |
|---|---|
| Renew every 1.3 s | A factor of 3.5, but each failover would expire every subscription, and drop the mapped pages of all mounts. |
| Let the subscription of an unused file lapse | The read gate closes for a whole mount, and a mapping is used without a request. |
| Each mount renews through one of 60 nodes, which forwards a batch every 100 ms | 600 requests/s at the leader. It also needs a renewal that names no file, because 53,000 entries a second cost about 6 µs each. This is the next step. |
