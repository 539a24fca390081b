# N47: one client's idle waits or open listings fail others' calls

Found by an independent test of the store.

**Symptoms.** 33,000 calls of `Wait` made a node refuse every request. 4,096 open descriptors of a large directory failed other listings and `fsck`.

**Causes.** Long polls counted toward a node's 32,768 calls in progress. Each listing had its own hold, of which a range has 4,096.

**Fix.** Long polls have their own limit, and a watch for which there is no room reads its key at intervals of up to 2 s. A client has at most two holds on one directory. Each listing still has its own timestamp, and new ones join only the newer hold, so the older one ends.

**Limit.** A range is still full with open listings of 2,048 to 4,096 different pairs of a client and a directory of over 2,048 entries.

**Tests.** `TestIdleWatchesOfOneClientStopNoOther`, `TestListingsOfOneDirectoryShareHoldsAndKeepTheirSnapshots`.
