# Placing coded ranges

## Problem

A coded range needs six voters, and a cluster may have three nodes today, nine next month and four after that. Its space has to follow without an administrator's help, and a restart must not start a rewrite of all data.

## Decisions

**One path into the coded space.** A cluster that cannot code has no coded range: its system range covers those groups, as in disk format 1. The first design gave it one empty range. That would have made the upgrade a second path, which only one test exercises.

**Grow, split, then set the code.** Adding the sixth voter before the splits costs one copy instead of one for each range. All new ranges then begin on the same six nodes, and ordinary balancing spreads them while they are nearly empty.

**When to seal.** Sealing doubles the space of large files.

| Rule | Outcome |
|---|---|
| Whenever the serving nodes cannot hold the code | Rejected: a drain in a cluster of six would rewrite everything. |
| Whenever the nodes that are neither lost nor decommissioned cannot | The first plan. With three servers of twelve drives, a reboot of over a minute would rewrite everything, onto two thirds of the disks. |
| A lost node counts toward the number of domains until it is decommissioned, and ranges are sealed only if the copies fit | Chosen. A lost domain is repaired within the others, as with three copies. |

Nodes that are all in one domain code, because no layout survives its loss. Two domains do not: three copies leave one to recover from in each, and three fragments in each leave nothing.

**Separate balance.** Coded and replicated bytes are each divided by capacity, so their sum is too. One common weight would need shares that mix three and six members per range. With 48 drives of 4, 8 and 16 TiB, `TestUnequalDrivesReceiveFragmentsByCapacity` requires every utilization within 10% of the mean.

**Copysets.** Members at equal distances around a permutation give a node one copyset if six divides the number of nodes, and up to six otherwise. The four permutations of the replicated space would give 61 nodes 24 each, so the coded space uses only as many as give four to six.

**The default shape.** The table gives the probability that simultaneous disk losses among 60 nodes destroy any data. It is calculated, with independent copysets.

| Layout | Copysets | 3 disks | 4 disks | 5 disks |
|---|---|---|---|---|
| Three copies | 80 | 0.23% | 0.93% | 2.3% |
| 4+2 | 40 | 2.3% | 8.6% | 19% |
| 5+3 | 30 | 0 | 0.43% | 2.0% |

Metadata has three copies under every code, so the first row always applies too. 4+2 is the default because it starts at six nodes. The shape is in the immutable manifest, so that every coordinator agrees on it. It therefore cannot change, and an upgraded cluster has 4+2.

## Space

Each node gossips the size of its coded replicas, and `df` divides those bytes by 1.5 and the rest by 3. The decommission check compared one node's bytes with the others' free bytes, which accepts a step from six nodes to five that needs twice the space. It now places all files on the remaining disks.

## Caught up

A member's backlog alone was not enough: it learns what it lacks only as it applies keys, and the leader knows only what it has appended. A member therefore reports the applied index at which it had no backlog. Keys of the last 2 s count as writes in progress. The first version of `TestResumeAndDrainWaitForBytes` failed for that reason, because it resumed the node directly after the writes.

## A node that returns after a recovery

Its old ID is dead, so nobody can ask it for fragments. Letting the retired store answer surveys under that ID would also work only until the range had filled its slots. Instead the node pushes: it stages each needed fragment in its new store, decodes the voters' fragments with itself as one source, and stores them as a writer would. Sending only its own fragment fails in a cluster of six, where its slot may have no voter.

## The engine on another device

A fixed path would pair a replaced, empty drive with the old engine, which then has keys for bytes that do not exist. The store instead holds a symbolic link to a directory with a random name, so the engine follows the store through a replacement and a retirement. The price is an orphaned directory after a drive is replaced. It is not deleted automatically, because a drive that is merely unmounted looks the same.

## One run with real processes

A local cluster with a 400 MiB file grew from 3 nodes to 9 and shrank to 4, while one mount rewrote a 5 MiB file and another compared it. None of 999 rounds failed. The ranges held 3.28, 2.05 and 3.96 bytes per byte of the two files, which includes rewritten chunks that were not yet freed. The step from six nodes to five, which rewrites every chunk, took 16 s on a loaded machine, and each other step 3 to 5 s.
