# The outside check runs on many machines without a common clock

## Problem

The soak checks linearizability from the start and end of each call, on one monotonic clock. On 30 worker machines the
clocks differ by tens of milliseconds, which is longer than most calls. Histories merged by wall clock would show false violations.

## Options

1. Widen every call by the clock error, and merge all histories. It is sound, but almost all calls of a race then overlap.
   The search grows exponentially, and the check no longer sees the short stale reads that it exists for.
2. One coordinator that makes remote calls through agents. It has one clock, but adds a round trip to each interval and a service to each machine.
3. Keep each race on the mounts of one machine, and add loads between machines that need little or no clock. Chosen.

Options 1 and 2 were rejected by reasoning. Mounts share no state but the kernel, so ten mounts on one machine are ten clients to the cluster.

- A handoff is ordered by causality: the writer creates a name in another directory after its rename has returned.
- The shared log has a total order in its data, so widened intervals cost no search. The order of one client's failed appends now
  comes from their starts, which widening preserves. `CheckLog` was cubic, and had to become linear per read for 9,000 records.

## Planted bugs

Each run had 4 nodes, two participants with two mounts each, and 30 s of load.

| Bug | Faults | Result |
|---|---|---|
| `retry-applied-twice` | A node paused for 2 s, 8 times | 12 violations, in a file, both logs, a handoff and a listing |
| `skipped-recall` | None | Not caught: the recall still arrives before the commit returns |
| `skipped-recall` | A mount isolated for 1 s, 12 times | **Not caught** |
| `skipped-recall`, with the `watched-file` workload | The same | 1 violation, a stale read |
| None, before and after that workload was added | The same | No violation |

The miss was a gap in the soak too. Its clients all write, so an isolated one blocks in a write before it can read a stale lease, and
a contended key grants few leases. `watched-file` has one writer and four readers. One catch in 12 isolations is still a weak detector;
the simulation is the strong one.

## Wrong guesses

- The shared log first widened remote calls by a fixed `--clock-tolerance` of 100 ms, for clocks that were said to agree within tens of milliseconds.
  The long soak then reported three violations, by 0.5 to 3 ms, all involving the worker with the fastest clock. It had drifted 111 and 125 ms from the other two in 47 minutes.
  `history.TranslateLog` now derives the offset from the records that each machine has read, and the flag is gone.
- The first runs used the soak's rates on 2-core workers, and saturated them: 240 calls over 2 s without any fault. Listings and reference
  reads did not follow the rate flag at first.
- The final verification of all retained rounds at once caused a stall of 2.4 s by itself. It is now spread over up to a minute.
