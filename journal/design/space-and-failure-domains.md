# Reported space and failure domains

## Problems

- With 3.5 GiB "available" in `df`, writes got ENOSPC after 1.07 GiB. `statfs` returned the sum over the disks.
- Nine nodes on three addresses were healthy, and the loss of one address stopped 30 ranges. Each node was its own domain.
- A cluster that refused every large write was healthy. A node refuses a chunk that does not fit, so it never reaches the zero bytes that counted as full.

## Available space

The options were compared by calculation. The example has three nodes of 1 TB and three of 8 TB.

| Option | Reports | Can store | Outcome |
|---|---|---|---|
| The sum divided by three | 9 TB | 2 TB | Placement gave each node equal bytes, so the small ones fill first. It is also wrong for three nodes of which one is small. |
| The most that any placement could store | 9 TB | 2 TB | The first plan. It describes a placement that did not exist. |
| The minimum over the disks of available bytes per share, with equal shares | 2 TB | 2 TB | True, and wastes 21 of 27 TB. |
| The same, with shares by capacity in the report and in placement | 9 TB | 9 TB | Chosen. `gossip.ComputeShares` serves both, so they cannot disagree. |

A large disk now also gets more traffic. Metadata and system ranges stay divided equally, because they cost CPU. The weight is the capacity and not the free space, which would move replicas whenever another program writes to the disk.

The figure assumes that new bytes follow the shares. It does not count on moves that have not happened, so it is low after a node is added, and rises as that fills.

The first version counted live nodes only. With two of three local nodes down, the page then offered the whole shared disk, three times too much. An unreachable node now counts until it is lost.

`TestReportedSpaceIsWhatFilesCanFill` requires the initial figure to be within 5% of what files then take.

### Its error on small disks

On four nodes of 300 MiB, `df` once offered 349 MiB and ENOSPC came at 260 MiB. The figure assumes exact shares, while 16 MiB stripes reach the nodes at random and the fullest node decides. A model of only that predicts the measurements, so no correction was added. The error is one-sided, and falls with the square root of the capacity.

| Nodes | Share of the offer that was written | Model's mean |
|---|---|---|
| 4 of 300 MiB | 74% to 93%, mean 85% (12 runs) | 88% |
| 4 of 1 GiB | 95%, 95% | 93% |
| 7 of 800 MiB, 4+2 | 96%, 97% | 96% |
| 7 of 400 MiB, 4+2, in writes of 16 KiB | 94% | |
| 4 of 1 TiB | Not measured | 99.8% |

Files of 64 KiB on seven nodes of 500 MiB were offered 2,037 MiB, which is 1,018 MiB in three copies. Over 500 directories the first ENOSPC came at 836 MiB, and retries reached 948 MiB. **In one directory it came at 412 and 428 MiB, with two nodes empty**, and 30 s of retries added 8 MiB. Those files share a few metadata ranges. An empty metadata replica weighs 32 MiB, so placement evens out such small disks mostly by moving empty replicas. This is open; larger disks were not tried.

## The default domain

It is derived from the address wherever a record is read. Writing it into the record at start would leave the nodes that are down, and those in a stored manifest, without it. The host name was rejected: containers on one server have different ones, and cloned machines often the same.

The new default exposed a second fault. Placement asked only whether a domain was used, so the five voters of a system range could stay three, one and one on three hosts. It now counts voters per domain, which also gives two, two and two for six.

A cluster that d97b26b had created, with nine nodes on three loopback addresses and 300 MiB of data, had 69 of 181 ranges with a majority on one host 3 s after the upgrade, and none after 5 s (one run). With one address killed, every range then stayed available and the file was intact.

A shared domain is an error only if three domains exist. A cluster on one or two hosts would otherwise be degraded for good, and `status --check` would hide its real faults.

## Errors during an outage

A survivor answers "not the leader", which counted as a redirection. Counting every answer without a known leader would show errors at each split. It counts as an error only while gossip shows no live majority. Requests that reach no replica remain invisible to the nodes, so the plots also shade the outage.

## A repair reported as blocked

In joint consensus the new member is already a voter. With four nodes, every live node was then a voter of an under-replicated range, which was the test for "blocked". The opposite error existed too: a node with one free byte counted as a target. The report now uses placement's own test of space.
