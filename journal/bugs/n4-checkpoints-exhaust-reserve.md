# N4: streams of small writes used up the reserve

Found by an independent test of write delegations.

**Symptom.** 96 writers of 64 KiB on three mounts filled three disks of 768 MiB to the last byte. No node answered, and a restart did not help.

**Causes.** At the reserve each node still owed up to 80 MiB per mount, and four mechanisms then multiplied that.

| Mechanism | Fix |
|---|---|
| Holders committed all records inline, and no checkpoint was ever refused. A holder with scattered writes never stages, so it did not even notice a full range. | Each replica of an inode withholds 36 MiB per delegation from its available bytes, and at most 240 MiB per client, whose holders share one buffer. A grant needs four times the withheld space on every replica, and the outcome of each checkpoint says whether the holder may continue. |
| Nothing bounded checkpoints once that space was gone. | On a full range they go one at a time, and wait while a majority has used half of its reserve. A leader that alone has done so hands over; at first it waited too, which an independent test found. |
| On a full disk, old records moved from the write-ahead log into rows: three times their size, with the parity of local rows. The log also kept 384 segments of dropped records until then. | Records move to the end of the log instead, and its excess is at most half of the available space. A long Raft log becomes rows only if they fit. |
| A compaction could take the last byte, and then wait for the manifest while it held its output. | It leaves half of the ballast's length, and pauses 1 s after a refusal. |

Inline writes now also count those in flight at their leader, and payloads those in flight to their disk. Both grew with the number of mounts.

**A cluster that is already dead.** Everything that frees space needs some first. The first attempt deleted parity files at the start, and one node in three had too few. A start on a full disk now punches out the blocks of the log that no row and no logged batch names, which freed about 210 MiB per node. Without the last two rows of the table, a node then filled up again within 3 s. With them, four clusters that e840ad4 had left dead (3 or 6 mounts) returned every acknowledged byte, and `fsck` was clean.

**Cost.** A delegation needs 144 MiB of available space, and all those of one client 960 MiB; further streams take the ordinary path. The first version had no limit per client, so `TestManyStreamsFitInTheMemoryOfOneMount` needed 36 GiB and failed. `df` is lower by the withheld space while they last. If another program takes half of the reserve of a majority, a file that was being written is unavailable until there is space. Nodes that share a disk each withhold only their own part.

**Tests.** `TestStreamsOfSmallWritesStopAtTheReserve`, `internal/fs/delegation_space_test.go`, `TestOldRecordsOnFullDiskTakeNoFurtherSpace`, `TestStartOnFullDiskFreesTheUnusedPartsOfTheLog`, `TestCompactionLeavesTheLastSpaceToTheLog`, `TestWritesInProgressCountAgainstTheFreeSpace`.

A simulation seed later hung: while an engine closed, a refused compaction was repeated without any pause (`TestRefusedCompactionDoesNotSpinDuringClose`).
