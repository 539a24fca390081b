# Stalls of over 2 s in the soak

**Problem.** The one-hour soak on machines with 8 cores (7 nodes, 4 mounts and the checker, with a run queue of
50 to 65) found calls of 2.0 to 3.7 s during a single node's fault, and some with no fault.

**Wrong guess.** A multi-range transaction passes through several nodes, so their failure timeouts might add up.
In virtual time, 12 seeds with an isolated node gave 1.01 to 1.30 s: heartbeats already make every node notice
at once. With a log of slow requests on a real cluster, no request took over 1.1 s during such a fault.

**Cause.** Most findings follow Pebble's "memtable count limit reached" within 2 s. That stall stops every
range of a node. The others are probably a failover of 1.0 to 1.3 s plus a queue behind the kernel's lock on
renames or on a directory, on a saturated machine; that was not shown.

**Attempts.** One run each, seed 9, on the same machine. A node logs at most one stall in 10 s.

| Variant | Minutes | Logged stalls | Calls over 2 s |
|---|---|---|---|
| Before | 6.1 | 24 | 0 |
| Snapshots wait while more than one memtable awaits its flush (kept) | 5.6 | 9 | 0 |
| Also: appends of 256 KiB or more of committed entries wait likewise | 4.6 | 7 | 2 |
| Instead of that: stop writes at 7 memtables, not 4 | 4.6 | 5 | 12 |

The last two gained nothing beyond the noise, and were dropped. Every remaining stall that was examined was on
a node that had just returned from a fault, and was catching up from its logs.

**Open.** Gating the appends does not bound what they cause: many ranges pass the gate at once, and each entry is
written again when it is applied. The next step is one byte budget per node for catch-up appends and their
applies, refilled by flushes, and the same pacing for inline writes at the leader.
