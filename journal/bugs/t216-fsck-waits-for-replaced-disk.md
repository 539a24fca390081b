# T216: `fsck` waited for each range of a replaced disk

**Found by** an independent test of the operator's tools.

**Symptom.** One of three disks was replaced by one without space for its replicas. `fsck` of an empty filesystem had not ended after 100 s. With that node down, it took 2.1 s.

**Cause.** The ranges still named the former node ID, and the new node answered at its address that it had no replica. `CompareReplicas` retried for 2 s in each range, because it remembered only the nodes to which it could not send.

**Fix.** It also remembers a node that has lacked a replica for those 2 s. It still asks that node once for each range, retries any other failure, and warns of each replica that it did not compare. The same `fsck` takes 2.1 s.

**Cost.** A replica that such a node is about to receive gives that warning instead of being awaited.

**Tests.** `TestCompareReplicasWaitsOnceForAReplacedDisk`, and the script `fsck_waits_for_replaced_disk.py`.
