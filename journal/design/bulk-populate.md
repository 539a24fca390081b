# Creating 80 million files

`bench populate` made 12,000 files/s on 60 nodes of two cores. Each file was a commit, and all workers created their directories in one parent at a time.

`cp -r` also commits each file alone, so its import was extended to many entries. A directory of the tree is now two transactions, and concurrent directories have different parents. The two changes were not measured separately, and `cp -r` does not yet batch.

| Six nodes on a busy machine, one run each | The first 400,000 files | The next 1.2 million |
|---|---|---|
| Files/s | 23,000 | 16,400 |
| CPU time of all nodes per file | 290 µs | 390 µs |
| CPU time of the clients per file | 50 µs | 53 µs |

The tables of three replicas take 220 bytes per file. Applying commands is 56% of a node's time. A file is eight operations; building its inode once, and updating the parent once for all, would leave five.
