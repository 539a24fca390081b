# 300 writes of 4 GB on separate machines

## The question

On one machine, `overload_fails_large_writes.py` now passes with saturated links and with CPU quotas, and the overload soak has no failed call. Those have at most 12 nodes and 2 GB. The failure that they imitate (215 of 266 writers with `EIO`, and 558 ranges without a leader) needed 114 machines, thousands of splits and 1.8 TB, which one machine cannot hold.

Do credits, per-peer timeouts and stripe relocation keep 300 writes of 4 GB free of errors there, while a node is killed or paused for 8 s every 20 s? And with no fault, do 480 streams into one directory stay below 2 s per call, with no node taken for failed?

The smallest cluster that answers the first has 115 storage machines of 2 cores, because each holds about 24 GB, and 30 workers of 4 cores.

## The answer

One run of each at c258fad, with default settings and 4+2 coding. The machines are virtual, with a round trip of at least 3 ms, and one worker showed 40% of steal time. It cost 192 core-hours. Later changes to the credits, the failure detector and coded writes have not run at this size.

| `bench atomic-writes --writers 10 --commit-window 30s` on 30 workers | Version 3 | c258fad |
|---|---|---|
| Writers with `EIO` | 215 of 266 | 0 |
| Ranges without a leader | Up to 558 | 0 in each of six samples |
| Files | None partial | 200 acknowledged and whole, 100 killed and absent |
| Staging | | 1.09 TB in 568 s; about 2.8 GB/s in the first two minutes |
| Longest commit | | 17.9 s |
| Abandoned bytes | | 292 GB; the final excess was 1.0 GB |

There were 39 faults: 29 during the staging and the first commits, none for the next 110 s, in which most commits fell, and 10 during the verification. The nodes received 1.52 TB from writers and 0.08 TB by backfill; restarts reset some of those counters. Exactly 100 sessions expired, which is the number of killed writers. `fsck` was clean, but ran after the benchmark had deleted its files, so it checked no chunk.

| `bench handoff --workers 16 --write-size 128KiB --file-size 48MiB`, one directory | Version 3, 60 nodes | c258fad, 115 nodes |
|---|---|---|
| Longest call | 34.6 s | 4.4 s |
| Verified GB/s | 0.38 | 0.38 |
| Delegations | Most streams had none | 480 of 480, with no refusal or revocation |

**The bound of 2 s is missed.** The mounts logged seven requests over 2 s. Six were on one worker, which also had 30 of the 53 over 1 s, so that machine is the likely bottleneck; its processor was not measured. There was no failover campaign, but there were three brief suspicions during the run and three just after it.

## Leads

- `status` twice said that the worst chunk "survives 0 more failures" with only one node down, and once more beside four nodes that did not answer. Up to 53,000 chunks were degraded, and none four minutes after the staging. Abandoned attempts were counted: one such key and one node down reproduce the message, and bae34e7a omits them. A coded write needs all six members, so no lag of repair can degrade an acknowledged one. A chunk in three copies is acknowledged by two, so it can truly have no spare until its backfill. The samples cannot tell the two cases apart.
- None of the 50 writers that were killed within 300 ms of the end of their input had committed. With commits of seconds, that kill never lands after the commit.
- The planner ran 6,700 actions, of which about 1,900 can be splits.
- `status` reported queues of up to 12.6 s.

## The second question

The first run had no fault during most commits, and its `fsck` saw no file. Credits, the failure detector and the placement of stripes have changed since. Are the 300 writes still free of errors with faults from the first byte to the last commit, and is `fsck` clean with the files in place? The same 145 machines are the smallest cluster that holds the data.

## The second answer

Yes, in one run at f47d000, which cost 107 core-hours. A node was killed or paused for 8 s about every 20 s, from the start to beyond the end of the run.

| | f47d000 |
|---|---|
| Errors and mismatches | 0 |
| Files | 219 acknowledged and whole, 81 killed and absent |
| Staging | 213 s; about 5.5 GB/s in the first two minutes |
| Longest commit | 7.2 s |
| Abandoned bytes | 219 GB; the final excess was 0.8 GB |
| The worst chunk, in 19 samples | Survived at least one more failure |
| `fsck --metadata-only`, with the files in place | No problem, and none of 209,583 chunks lacked a fragment |

The benchmark verified every byte. The `fsck` that reads them again was ended after 20 s: at its 344 MB/s, it would have held the machines for 42 minutes.
