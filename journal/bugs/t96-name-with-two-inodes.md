# T96: a racing `stat` gave one name two kernel inodes

**Found by** an independent test of the mount. In about a fifth of 600 rounds, two mappings of a replaced name on one mount were not shared memory.

**Cause.** A revalidation holds no directory lock. It read the former inode, and bound the name to that after a rename or a create had bound the new node. The next lookup then made a second node for the current inode.

**Fix** (`nodeTable.lookUp`). A lookup replaces only the binding that it saw before it read the store, and none that a rename in progress is moving. Otherwise it reads again. The same covers two lookups around a remote replacement, and an exchange.

**Cost.** That second read, and the wait for the rename.

**Test.** `TestOutdatedLookupKeepsTheNodeOfItsName`.
