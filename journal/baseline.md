# The baseline

Every later version is measured against **e316b22**. It runs the handoff end to end and has read leases, but precedes the tuning of the write, read and metadata paths. [faults.md](faults.md) records the checks of that commit, as "before": power loss, a failed node at peak load, separate machines, a killed write of 4 GiB, and the times of truncate and unlink.

## Method

The baseline and **a137822** ran alternately, three times each, with the baseline first and no warm-up. The machine was an otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one ext4 filesystem below all nodes. Both were built with `CGO_ENABLED=0`.

Each run started a fresh `nereid cluster start DIR --nodes 6 --mounts 4` with default settings. An external harness then ran its cases through the mounts, in this order: write latency, staleness, small files, `stat`, `ls -l`, torn reads, sequential read, the handoffs with 4 MiB writes, and appends. `nereid bench handoff --write-size 16KiB` followed. [docs/performance.md](../docs/performance.md) defines the cases.

## Figures

Each cell has the three runs in order, with the median in bold. The gain is the ratio of the medians, inverted for times. It counts only where the two ranges do not overlap.

| Case | e316b22 | a137822 | Gain |
|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.129, **0.159**, 0.170 | 0.211, 0.290, **0.276** | 1.7 |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.066, 0.039, **0.057** | **0.055**, 0.079, 0.049 | none (0.97) |
| Handoff, 64 workers, 16 KiB writes, MB/s | 52.5, 55.6, **55.5** | 63.6, **61.6**, 60.2 | 1.1 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 8.6, 7.9, **8.4** | **9.4**, 8.8, 9.7 | 1.1 |
| 4 KiB write, p50, ms | **1.29**, 1.22, 1.39 | 1.17, 1.40, **1.25** | none (1.03) |
| 4 KiB write, p99, ms | **2.45**, 2.23, 2.63 | 2.40, 2.90, **2.42** | none (1.01) |
| 128 KiB write, p50, ms | 5.96, 2.95, **3.40** | **2.90**, 3.34, 2.85 | none (1.18) |
| 128 KiB write, p99, ms | 17.3, **9.1**, 8.2 | 8.2, 10.6, **9.2** | none (0.99) |
| Appends/s, 64 appenders | **14,220**, 12,290, 15,360 | 27,670, 26,230, **26,440** | 1.9 |
| Small files/s, separate directories | 2,189, 2,560, **2,499** | 3,353, 2,851, **3,067** | 1.2 |
| Small files/s, one directory | 643, 740, **671** | **963**, 914, 982 | 1.4 |
| First `stat`, calls/s | 13,640, **13,320**, 12,710 | 44,250, **36,840**, 34,180 | 2.8 |
| `ls -l`, 10,000 entries, s | **9.13**, 8.74, 11.36 | **0.98**, 0.92, 1.01 | 9.3 |
| Sequential read, 32 KiB calls, MB/s | 308, **296**, 293 | **358**, 369, 327 | 1.2 |

The harness ends a worker's initial write after 20 s. That shortened the baseline's files in the handoff with 8 workers, the smallest to 331, 399 and 427 MiB. The rate counts the bytes that were handed off, so it stays comparable. All other files of the 4 MiB handoffs had their full 511 MiB.

**Both handoffs with 4 MiB writes are far below the earlier series** in [large-write-limits.md](large-write-limits.md), which gave 0.45 to 0.57 GB/s for 8 workers and 0.23 to 0.25 for one. The cause is not established. That entry shows this type of disk slowing by a factor of five under sustained writes, but the disk's rate was not measured here. The handoffs also followed the overwrite of about 1 GiB and the deletion of 512 MiB, whose reclamation may have interfered.

## Correctness

The counts are sums of the three runs. No call failed and no case timed out.

| Check | e316b22 | a137822 |
|---|---|---|
| Stale results of a `stat` or read on another mount after a write, close or rename | 0 of 2,096 | 0 of 2,100 |
| Torn reads of 16 MiB during overwrites | 0 of 237 | 0 of 217 |
| Lost, torn or duplicated records, of the acknowledged appends | 0 of 126,664 | 0 of 242,802 |
| Handed-off files that were not visible at once, or had an incorrect size or byte | 0 of 222 | 0 of 222 |
| Sequential reads of 512 MiB with an incorrect byte | 0 of 3 | 0 of 3 |
| Files missing in a first `stat` | 0 of 28,800 | 0 of 28,800 |
| Entries missing in `ls -l` | 0 of 30,000 | 0 of 30,000 |
