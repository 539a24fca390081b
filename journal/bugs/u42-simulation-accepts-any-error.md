# U42, U43: the simulation accepted any `EIO`, and CI ran a varying number of seeds

Found by a review of the checks.

**Symptom.** Once a seed had any node, disk or network fault, every `EIO` and every expired session passed, and so did every `ENOSPC` in a seed that fills a disk at any time. CI stopped the seeds after three minutes, so a failing one could hide behind a slow machine.

**Fix.** Every 100 ms of virtual time, `availability.go` decides for each client whether it is paused, and whether each range has a possible leader with a majority of working nodes that the client reaches. An `EIO` is a violation unless that failed during the call or in the 5 s before it. An `ENOSPC` needs a full disk in that interval, and an expired session such an outage at any time. Slow nodes, wrong clocks, duplicates and delays up to 1 s justify nothing. CI runs 2,450 fixed seeds, which include slow nodes.

**What it still accepts.**

- Any `EIO` in the half of the seeds whose timeout is 0.5 or 2 s, which a failover can exceed. Those seeds exist to produce unknown outcomes.
- Any `EIO` under lost messages, longer delays and stalled goroutines, which can stop any link.
- An outage of a range that the call did not need, and a full disk that it did not need.
- The refusal of a snapshot for lack of space, in a seed with faults.
- For a sequence of calls outside the recorded histories, an outage in the last 50 s.

**Result.** The first 980 seeds of four classes had no violation. Three later ones showed mistakes of the check itself: it missed a disk that was full for 53 ms, counted a documented refusal of a snapshot, and took a crashed node for working while a stalled disk delayed its closing.

**Test.** With the planted bug `failover-fails-call`, seeds 5 and 12 failed by this check.
