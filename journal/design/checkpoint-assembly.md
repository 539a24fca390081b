# The nodes of a log compute their fragments (built and removed)

## Problem

[On 60 nodes](handoff-on-separate-machines.md), the nodes' network traffic limits small writes. A handoff in writes of 128 KiB moves 5.2 bytes for each verified byte: 2.4 of records, 1.76 of fragments and the read. With 4 MiB it moves 2.7. The rewrite and the truncation account for a factor of 1.17 in the writes, and no byte is staged twice.

## Options

Bytes per byte written. The rate is calculated for 128 KiB, with [a call that costs as much as 28 KiB](coalesced-records.md). Passing MooseFS needs 1.52.

| Design | Bytes | Calls per write | Rate | Verdict |
|---|---|---|---|---|
| Two records and six fragments | 3.5 | 2 | 1 | Today |
| **The log's two nodes compute their own fragments** | 3 | 2 | 1.12 | Built |
| A record as two halves and their parity | 3 | 3 | 1.06 | [A prototype](small-write-floors.md#each-missed-target) gained nothing on one machine |
| A record goes to its data fragment's node and one parity node | 2.25 | 2 | 1.35 | Two lost disks can lose it while every range keeps its majority |
| A record as 4+2 fragments, which the nodes join | 1.5 | 6 | 1.31 | It needs a new fence and format, and waits for the slowest of six nodes |

`write-floor` measured the records of these shapes alone, with 32 writers, six servers on four cores of a busy machine, and an MTU of 60,000:

| Record | 128 KiB: server CPU s/GB | Packets per MiB | 16 KiB: server CPU s/GB | Packets per MiB |
|---|---|---|---|---|
| Two copies | 4.6, 4.5, 4.7 | 82 | 19.5, 21.7, 21.5 | 258 |
| 2+1 | 4.9, 4.5, 4.7 | 97 | 28.1, 27.9, 30.0 | 388 |
| 4+2 | 7.8, 7.5, 7.6 | 99 | 56.7, 57.7, 55.6 | 785 |

Coded records thus add packets, although they have fewer bytes.

## What was built

The code is in ceabfcc2.

- A node keeps up to 96 MiB of records in memory until their checkpoint.
- The writer sends a node of the log only the numbers of the records. The node computes its fragment or copy, and verifies it against the writer's checksums. After any refusal the writer sends the bytes, so durability does not depend on it.
- A busy client relocates the stripe to a range that has both nodes, and then changes its log after 64 MiB. Two nodes would otherwise serve a third of the reads of a whole file.

Its Spin model has 4,741 states and no violation, and each of its two switches gives a counterexample.

## Measured

Six nodes and two mounts with 32 workers, at a load average of 77 to 315. The builds did not alternate, and only the new one was confined to four cores, so only the bytes are comparable.

| Per verified byte | 128 KiB, before | After | 16 KiB, before | After |
|---|---|---|---|---|
| Network bytes | 5.22, 5.19, 5.19 | 4.62 | 5.33, 5.38 | 4.85 |
| Fragment bytes received | 1.76 | 1.17 | 1.79 | 1.20 |
| Packets per MiB | 226, 232, 232 | 234 | 425, 444 | 553 |
| Nodes' CPU s/GB | 28.9, 31.8, 31.1 | 30.3 | 77, 84 | 109 |

On an idle machine, 64 streams of 16 KiB reached 1.03 times c351041, and one of 128 KiB 1.09. An earlier commit had 1.15 and 1.33 on another machine. The parent was not in that run, so a loss is not excluded.

## Decision

It was removed. Its gain exists only where bytes are expensive, and it has not run on separate machines. Its verification is also incomplete: the whole suite of package `fs` and the simulation seeds timed out on the overloaded machine. To continue, revert the removal, run both and the soak, and compare it with its parent on 60 nodes. The relocation narrows the choice of [placement by credit waits](credit-wait-placement.md), which may cost more than the bytes save.
