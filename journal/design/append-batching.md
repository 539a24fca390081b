# Appends that share a commit

## Problem

64 processes on four mounts appended 17,000 to 20,000 short records per second to one file, and the goal was 28,000. Each append spent 2.6 of its 3.3 ms in the leader, although a sync took 0.37 ms. It passes the range's worker three times (leader, follower, leader), and that worker spent about 32 µs on every append.

Each appender waits for its reply, so the rate is 64 over the latency. An idle cluster commits in 1.25 ms ([small-write-latency.md](small-write-latency.md)), which limits 64 appenders to **51,000/s**. The goal needs 2.3 ms.

## Design

A client joins the appends that wait for one file into one extent and one commit, and computes each offset from the returned length. An append that finds no commit in flight commits at once. Appends above 4 KiB never wait, because one commit at a time would limit their bytes. Appends with different conditions, such as the fence of a lock holder, use different queues.

A caller that gives up during the commit settles the batch's request ID, like any caller after a timeout. That may abort the batch, and the others then commit alone. My first design suspended the client's calls on the inode until the batch had ended, which would have suspended the batch itself.

## Measured

Six nodes and four mounts with TLS on one 32-core machine, in alternating runs. Thousands of appends per second:

| | Idle machine | Shared machine |
|---|---|---|
| No sharing | 15.3, 17.6, 17.4 | 12.7, 12.1, 12.6, 13.3 |
| Four commits in flight | 19.2, 19.5 | |
| Two commits in flight | 19.1, 20.8, 20.6 | |
| One commit in flight | 19.9, 20.2, 18.5 | 11.3, 10.0, 10.8, 12.6 |
| **One, and a wait for the last batch's callers** | **23.1, 24.1, 25.3** | 14.1, 14.6, 13.4, 14.9 |

The last row's idle runs were a separate series, which alternated with 13.2, 18.1 and 18.8 without sharing. **The goal is missed by 14%.**

I expected 33,000 from two commits in flight. Without the wait, the callers of one batch return just after the next has left, so every append waits for two commits. And eight concurrent commits already keep the logs syncing 70% of the time, so each waits for the sync in progress and then for its own.

The wait ends when as many appends have arrived as the last batch had, after 1 ms without one, or once it has lasted as long as the commit. A fixed 1 ms gave batches of 10 to 13 of the 16 callers on a busy machine. In virtual time, eight callers that return over 2.1 ms needed 40 commits for 20 rounds with it, and need 21 now. Sharing halves the peak memory of a node under this load, from about 170 to 90 MiB.

## What remains

Answering 16 callers and reading their next requests takes 0.5 to 1.4 ms on the shared machine, probably because their threads wake one after another.
