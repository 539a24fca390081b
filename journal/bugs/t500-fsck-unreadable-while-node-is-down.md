# T500: `fsck` called a file unreadable while its last copy's node was only down

Found by reading, and then shown by a test.

**Symptom.** Two copies of a chunk are corrupt, and the node with the third is stopped. `fsck` reported `unreadable bytes`, for which the manual says to delete the file. It was intact once that node had started.

**Cause.** The answers of a majority counted as proof of the loss. They prove only that the bytes are damaged somewhere. The node that is down need not even be a member, because a repair replaces it without the parts that only it has.

**Fix.** The search of [T454](t454-moves-leave-chunk-unreadable.md) knows which nodes have not answered. If one of them may return, the problem is `unavailable bytes`, and names it. A node that is decommissioned, replaced or declared lost does not count.

**Cost.** While such a node is down, each damaged chunk takes a whole timeout, as it did for a member.

**Test.** `TestFileIsNotUnreadableWhileItsLastCopyIsOnAStoppedNode`.
