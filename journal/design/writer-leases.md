# Leases for a writer

## Problem

The kernel looks up each name before it creates or renames it. A client dropped its leases on the keys that it wrote, and had none on names that it had never asked for. A small file therefore needed two round trips for reads besides its three commits.

## Design

**A commit returns leases.** The request lists the keys that the client wants back: those that it held, a new inode and a new entry. After the commit the leader grants and reads them as for any leased read, mostly from the cache of apply, and omits what would have to wait. Taking the values from the command's result would be wrong: a prepared increment of another transaction commutes with the commit, and is later resolved without a recall.

**A lease on a prefix proves names absent.** After one absent name, the next read in that directory also asks for the hashes of its entries, if there are at most 1,024. Another client's write of any entry recalls that lease. The client adds a name's hash before it sends its own write and never removes one, so the set always includes every existing name, in whatever order its writes apply. A name outside the set is absent, and any other is read. Commits renew the lease, but only while it has not expired, because another client may have written in a gap.

A directory that several mounts change gets no such lease: the first recall stops grants on the prefix until it has been unwritten for a second. The cost to other clients is that one recall, or a wait of one lease if the holder has stopped.

## Measured

Six nodes and four mounts on an idle 32-core machine, at d12d2b3, with both mechanisms switched off and on in three alternating runs. One process creates, writes, closes and renames.

| | Off | On |
|---|---|---|
| `open` with `O_CREAT`, ms | 2.04, 1.96, 2.00 | 1.52, 1.61, 1.62 |
| `rename`, ms | 2.10, 2.03, 2.06 | 1.51, 1.61, 1.61 |
| Files/s | 174, 181, 178 | 220, 210, 208 |

With 32 processes, 6,700 files needed 600 reads, against two per file before. Together with the end of `FSYNC` requests (6e76977), that took them from 2,377 and 2,751 files/s to 2,655 and 3,143. I had expected half as much again: under load a commit takes 2.4 ms, and the reads were only a tenth of a file's time ([small-write-latency.md](small-write-latency.md#under-load)). One directory did not gain, because its reads already preceded the kernel's lock.

## What went wrong

- The lease on a prefix first shared its key with the key of the same bytes. The prefix of a released extent is the stat key, so freeing one recalled the file's attributes, and its readers got no lease for a second.
- The leader first read the returned values from the engine, which took 45 to 57 µs of each commit.
