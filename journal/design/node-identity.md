# Creating a cluster, and disks that are empty, old or copied

## Problem

A node cannot tell a new cluster from a lost disk, or a current disk from a restored one. A wrong
guess creates a second cluster, or lets a replica vote again after forgetting what it acknowledged.

## Creation

An empty node waits. `node.Initialize` computes a manifest (cluster ID, nodes, initial ranges) from a hash of
the random node IDs and the layout, so concurrent or repeated calls agree without a coordinator or a
lock. Every member stores the manifest, and a call that finds one uses it.

Joining is the same operation. A node creates the initial replicas that the manifest assigns to its ID. A
wiped node has a new ID and so gets none, and a founder that missed the call gets its own from any peer.

## An old disk

Peers remember each node's write counter, and replication stops a node whose disk lacks it.

| Option | Verdict |
|---|---|
| Rebuild the replicas under the old ID | Not built. The old ID has voted and acknowledged; only a membership change cancels that. |
| Delete the store and join as a new node | Not built. If the other replicas are lost too, the old disk is the only copy. |
| Rename the store, join as a new node, and delete it once no range names the old ID | Chosen. The renamed store also supplies the membership, so a crash in between needs no join address. |

## An old disk with no witness

Three nodes: node 2 is down during a write, node 0 is restored from before it, and node 1 is down. Nodes 0 and 2 are
a majority that has never seen the write, and no reachable peer knows a newer counter.

Always waiting for all peers would prevent that, but then no cluster could restart with one node dead. Instead the node
stores the inode number and birth time of its store directory. A file copy changes them, and a reboot or a
rename does not. Only a node on a copy waits for all its peers, and only until they have confirmed it once.
With this check removed, `TestCopiedDirectoryWaitsForTheOnlyWitness` reads the old value.

The cost is that a copy stays unusable while one of its peers is down. `Config.TrustsCopiedDirectory` is the
operator's override. It is off by default, because it brings the stale read back if the copy is old.

A block-level snapshot, or a restore into the existing `store` directory, keeps the fingerprint. It is then detected
only if a witness is reachable. [Markers](restored-disks.md) have since replaced this fingerprint.

## What went wrong

- The first version of that test passed without the check. It restarted node 0 after the backup while node 2 was still up,
  which made node 2 a witness.
- The scenario passed in one process and failed with real ones. A node listens again under its new ID, and
  the socket that a local cluster passes to its nodes could be used only once.
- With the race detector, tests inside `testing/synctest` crashed in the Go runtime. A timer that is already due runs on its
  caller's thread, with one race context for the whole bubble. The crashes stopped when `clock.Sleep` no
  longer created a timer for a duration of zero or less.
