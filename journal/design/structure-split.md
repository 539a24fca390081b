# Splitting large types and removing copies

## Problem

No handwritten file exceeded 432 lines, but types spanned dozens of files: `replication.Replica` had 124 methods in 29. Six terms had several meanings, and five helpers existed several times.

## Result

| Type | Methods before | After | New owners of state |
|---|---|---|---|
| `replication.Replica` | 124 | 74 | `leaderState`, `follower`, `applier`, `appendGate`, `spaceGuard`, `lostRowState`, `mailbox`, `roundTimer` |
| `replication.Host` | 77 | 63 | `diskVerifier`, `logFloorTracker`, `linkProber` |
| `simulation.simulation` | 111 | Under 50 | `faultInjector`, with 65 |

Most parts keep a pointer to their parent and run under its mutex. They are not pure cores: that would change the order of effects within a round, and was not tried.

Still large: `mount.server` (117), `kvserver.rangeServer` (99), `kvclient.Client` (99), `fs.FileSystem` (96), `sizecache.Cache` (94), `payload.Store` (87) and `payloadserver.Server` (77).

## Checking a move

The simulation is deterministic across builds, so a pure move keeps the digest of every seed. Seeds 1 to 24 had equal digests before and after the split of `Replica`, and equal totals before and after that of `simulation`. The split of `Host` was not compared; those seeds pass with it.

## Copies

| Helper | Outcome |
|---|---|
| Random IDs | Package `randomid`. It has two generators, so that frequent IDs need no system call. |
| Backoff | Seven more loops use `backoff.Exponential`, with the same delays. |
| `callNode` | Three copies became `rpc.Client.CallNode`. |
| `callAnyNode` | Not merged. One rotates through the nodes once, one stops at a certain failure, and one prefers a random node and backs off. They shared only their name. |
| File replacement | Configurations and credentials share package `atomicfile`. `engine.ReplaceFile` stays, because it writes through the simulated disk. |

A search for runs of six equal lines found mostly import blocks, flag definitions and test setup among its 70 largest pairs. `deadcode -test` found nothing outside the simulation, whose entry point needs a build tag.

## What failed

- A rename of all local variables of one name in a package also renamed two that held a real directory. Such a rename must select by type.
- Moving a method to `leaderState` turns `r.leader == nil` into `l == nil`, which compiles and is never true after a step-down. Each such test needs a review.
- A script that replaced pronouns in comments garbled two sentences, which a sample of the output showed.
