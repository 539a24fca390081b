# T93: a second appender detached the bind mount on a file

**Found by** a review of the mount during the work on [K9](k9-bind-mounts.md). It needed no rename and no second mount. Later writes went to the file beneath.

**Cause.** A second thread that opens a name with `O_APPEND` gets its own node. The kernel takes that for a replaced name, and `d_invalidate` detaches the mounts on it.

**Fix** (`replacesMountPoint`). A name with a mount on it keeps its node.

**What remains.** The namespaces that the search of K9 misses.

**Cost.** Concurrent opens for appending cause that search, for at most a quarter of the time. In three alternating runs on a busy machine, such an open and close went from 3,300–3,900/s to 1,900–2,400/s.

**Test.** `TestBindMountOnFileSurvivesSeveralAppenders`.
