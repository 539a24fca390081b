# The simulation runs the production code on a patched Go runtime

**Problem.** A failing seed must replay, and CI must run thousands. `testing/synctest` virtualizes time, but not the
order of goroutines, of select cases or of maps.

**Options.** Rewriting the nodes as single-threaded state machines would exclude Pebble, and test other code than what
ships. It was not tried. The choice is `go test -overlay` over the runtime (`internal/verify/simulation/runner`), one seed per
process. Beyond one seeded generator, the patch does the following. These were reasoned from the runtime's source and
added together, so there is no measurement of each alone.

- The bubble has its own run queue. With the normal one, the runtime's background goroutines would shift the order.
- Keys that hold an address hash to one slot. Otherwise the children of a context are canceled in address order.
- The collector runs only while every goroutine is blocked, and does not empty pools. Turning it off was rejected,
  because first use of memory is slow.
- A wait for a mutex lets virtual time advance. Without that a sync cannot take time, since Pebble holds mutexes across
  it, and then a crash almost never finds an unsynced write.
- `Mutex.Lock` may yield or sleep, which gives preemption, slow goroutines and SIGSTOP.

**Replay.** 150 of 150 seeds gave the same digest in a second process that also printed its log, on a loaded machine.
The digest covers every call, its virtual time, every fault and the last value of the generator. Replay on another
machine was not measured.

**Cost.** A seed takes 0.72 s of CPU time (mean of 2,977 on a shared machine), which extrapolates to 8,000 seeds in three
minutes on 32 cores. The profile is flat: 19% copies and clears memory, the in-memory disk takes 11%, and
the scans of the work index 6%. Nothing was worth changing.

**Unknown outcomes were the expensive part.** Each may have happened or not, and porcupine's power-set model explodes with
about ten that overlap: one of the first 40 seeds ran for five minutes.

| Change | Undecided histories |
|---|---|
| A client reads after an unknown outcome, which ends it; the search has a step limit | 9 of 1,220 seeds |
| Also limit unknown outcomes across clients, and take those of appends from the final read | 1 of 2,966 seeds |

**Bugs found.**

1. A read from the lease cache did not wait for an unsettled write to another key of its group. A create failed with EIO,
   the client's lookup of another name succeeded, and then the create landed. It took a stalled disk and a 500 ms call
   timeout. Cached reads now wait like any other call.
2. Clock drift left one node too skewed to lead. Placement kept planning transfers to it, counted them as complete, and so
   moved another range's leader back and forth every 2 s for ever. A leader must see an orphan for two epochs, so that
   range reclaimed nothing, which the leak check noticed. The coordinator now backs off from a node that refuses. It is
   still true that a range whose leader changes every 2 s delays its reclamation for as long as that lasts.

Each appeared once in the first 1,800 seeds after the changes in `planted-bugs.md`; some 2,100 seeds before those had
found nothing. After both fixes, 2,966 seeds had no violation.

## Later findings

Runs of 5,000 and 10,000 seeds after the speed work found two more bugs.

- Seed 2442: a failed candidate's route hid the leader from placement (`directory-gossip.md`).
- Seed 3518: a call that overlapped `kv.Client.Close` added to the wait group that `Close` was waiting on, which panics. Additions are now ordered before the cancellation.

## The timeout of a seed

One minute of real time was meant to end a loop that does not advance virtual time. With coding and repairs of tables, about one seed in 2,000
reached it while still advancing: one passed in 31 s alone, and timed out beside 31 others. The minute now counts from the last 5 s of
virtual time, and a seed that never ends fails after four.
