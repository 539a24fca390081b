# T184: the rewrite of coded chunks as copies filled the disks

An unlisted lead of earlier tests, which the developers confirmed on real processes.

**Symptom.** One of six nodes was lost, with 400 MiB of files. Four survivors had disks of 200 MiB, and one of 900 MiB. The rewrite filled the small ones again and again, 4 of 16 writes of 2 MiB gave `ENOSPC`, and `status` said that the repair needed no action. Equal disks on which the copies just fitted also became full for seconds.

**Causes.**

1. Placement compared the copies with the sum of the available space. That ignores unequal disks and failure domains, and counts a shared disk once for each node.
2. It decided once, when it sealed the ranges.
3. The recoder wrote until `ENOSPC`, although the fragments are freed only seconds later.
4. `status` took every sealed range for a running repair.

**Fix.** One estimate (`gossip/copy_space.go`) places all files on the disks, less a margin on each. It decides the seal and the refusal of a decommission. Before each stripe, the recoder checks it again and asks the three target nodes whether they have that margin. `status` reports a rewrite that waits.

| One run each, with a margin of 32 MiB on all disks | Result |
|---|---|
| The case above | No range was sealed, and none of 6 writes failed. |
| Disks of 300 MiB with 340 MiB of files | The rewrite ended within 50 s of the loss. None of 20 writes failed, though one node twice had under 16 MiB. |
| The same with 320 MiB, and another program takes 80 MiB of each disk after the seal | The rewrite waited, `status` said so, and none of 7 writes failed. |

**A failed attempt.** That margin of at least 32 MiB refused the decommission of `TestDecommissionMovesReplicasOffANodeThatFills`, on disks of 96 MiB. Below 256 MiB it now shrinks with the reserve, to 16 MiB.

**Cost.** The margin was 16 MiB, and is now half of the reserve on disks from 512 MiB. Chunks whose copies would fit only without it stay coded, with a fragment missing. Each stripe takes three more requests, which was not measured.

**Limits.** Nodes check concurrently, so together they can exceed the margin of a small disk for seconds. An open transaction rewrites its own chunks without the check.

**Tests.** `TestOneLargeDiskDoesNotStartTheRewriteAsCopies`, `TestRewriteAsCopiesWaitsForSpaceAndIsReported`.
